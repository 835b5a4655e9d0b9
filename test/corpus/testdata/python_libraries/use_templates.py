"""Renders with Jinja, parses with libyaml and computes dates with dateutil."""

import datetime
from typing import Any

import jinja2
import yaml
from dateutil import rrule

TEMPLATE = jinja2.Template("{% for date in dates %}- {show: {{ loop.index }}, on: '{{ date | e }}'}\n{% endfor %}")


def handler(step: int, _context: Any) -> Any:
    dates = rrule.rrule(rrule.MONTHLY, count=20, byweekday=rrule.FR(-1), dtstart=datetime.datetime(2020 + step, 1, 1))
    return yaml.load(TEMPLATE.render(dates=dates), yaml.CSafeLoader)
