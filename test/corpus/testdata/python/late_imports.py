"""Loads modules, shared libraries and data files only after the restore."""

from typing import Any


def handler(step: int, _context: Any) -> Any:
    import datetime
    import unicodedata
    import xml.etree.ElementTree
    import zoneinfo

    moment = datetime.datetime(2024, 2 * step + 1, 1, tzinfo=zoneinfo.ZoneInfo("Europe/Paris"))
    element = xml.etree.ElementTree.fromstring(f"<seat row='{step}'/>")
    return [moment.isoformat(), unicodedata.name(chr(0x3B1 + step)), element.attrib, "座席".encode("shift_jis").hex()]
