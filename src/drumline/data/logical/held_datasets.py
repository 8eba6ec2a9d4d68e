"""A dataset that a function holds counts by its objects' attributes, which saved runs of 0.7.0 have fixed."""

import enum
from typing import Any

# By class. Each follows from the reader's options or its files, which count already, or decides no row.
_OF_SOURCES = (
    "_conflicts",
    "_disputing",
    "_arguments",
    "_roots",
    "_is_partial",
    "_check_pin",
    "_window",
    "window_keys",
    "_ruling_keys",
    "window",
)
_ADDED = {
    "FileSource": _OF_SOURCES,
    "FixedFiles": _OF_SOURCES,
    "Listing": ("_large", "_earlier"),
    "TableListing": ("_large", "_earlier"),
    "DeltaTable": ("newest",),
    "HeaderOptions": ("wanted",),
    "ColumnRules": ("is_by_name",),
    "CsvColumnRules": ("is_by_name",),
}


class _Version(enum.Enum):
    V0_5 = 5


def as_in_0_7(kind: type, attributes: dict[str, Any]) -> dict[str, Any]:
    kept: dict[str, Any] = {}
    for name, value in attributes.items():
        if name not in _ADDED.get(kind.__name__, ()):
            kept[name] = value
        if (kind.__name__, name) == ("KeySplit", "seed"):
            kept |= {"version": _Version.V0_5, "by_value": True}
    return kept
