"""Edits and queries a libxml2 tree that was parsed before the snapshot."""

from typing import Any

from lxml import etree

VENUE = etree.fromstring("<venue>" + "".join(f"<seat price='{seat % 97}'/>" for seat in range(20_000)) + "</venue>")
TOTAL_PRICE = etree.XPath("sum(//seat/@price)")


def handler(step: int, _context: Any) -> Any:
    for seat in VENUE.xpath("seat[@price = $price]", price=step + 1):
        VENUE.remove(seat)
    return [TOTAL_PRICE(VENUE), len(etree.tostring(VENUE))]
