"""How CSV files write their numbers.

Only `1.200` and `1,200` have two readings. A file's first lines show how it writes the rest, but what these
mean is settled once for the dataset. A file that shows the other meaning may not hold them.
"""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import polars as pl

from drumline.data.formats.numbers import MISSING

TWO_WAYS = r"[+-]?[1-9][0-9]{0,2}%s[0-9]{3}"  # With the pattern of its mark.
_TYPOGRAPHY = {"\u2212": "-"} | {chr(ord(sign) + 0xFEE0): sign for sign in "0123456789+-."}  # Full width.
_GROUPED = r"-?[1-9]\d{0,2}(?P<thousands>[,.' \u00a0\u202f])\d{3}(?:(?P=thousands)\d{3})*(?!(?P=thousands))"
_NO_BREAK = "[\u00a0\u202f]"  # Between groups of digits, these spaces have no other meaning.
# One that cannot be thousands.
_FRACTION = r"-?(?![1-9]\d{0,2}%(mark)s\d{3}\b)\d+%(mark)s\d+(?:[eE][+-]?\d+)?"
_WORD = re.compile(r"[^\W\d]{2}")


@dataclass(frozen=True)
class Notation:
    decimal_comma: bool = False
    thousands: str = ""
    doubted: str = ""  # The mark that has two meanings in the dataset.
    is_borrowed: bool = False  # The file's own first lines show nothing.

    @property
    def is_plain(self) -> bool:
        return not (self.decimal_comma or self.thousands or self.doubted)

    def suits_polars(self, data: bytes) -> bool:
        """Polars takes `1.250` for a fraction even when it is told of the decimal comma."""
        return not self.doubted and not (self.decimal_comma and b"." in data)

    def is_doubted(self, text: str) -> bool:
        return bool(self.doubted and re.fullmatch(TWO_WAYS % re.escape(self.doubted), text.strip()))

    def plain(self, text: pl.Expr) -> pl.Expr:
        """Numbers as Python writes them. One that could be read in two ways gets a comma, so it is none."""
        text = text.str.strip_chars().str.replace_many(_TYPOGRAPHY)
        is_spaced = text.str.contains(f"^[+-]?[1-9][0-9]{{0,2}}({_NO_BREAK}[0-9]{{3}})+([.,][0-9]+)?$")
        number = text = pl.when(is_spaced).then(text.str.replace_all(_NO_BREAK, "")).otherwise(text)
        if self.thousands:
            point = "," if self.decimal_comma else r"\."
            grouped = rf"^[+-]?[1-9][0-9]{{0,2}}([{self.thousands}][0-9]{{3}})+({point}[0-9]+)?$"
            bare = text.str.replace_all(self.thousands, "", literal=True)
            number = pl.when(text.str.contains(grouped)).then(bare).otherwise(text)
        if self.decimal_comma:
            number = number.str.replace(r"^([+-]?[0-9]*),([0-9]+([eE][+-]?[0-9]+)?)$", "${1}.${2}")
        if not (marks := self.doubted + "." * (self.decimal_comma and self.thousands != ".")):
            return number
        is_doubted = text.str.contains("^" + TWO_WAYS % f"[{marks}]" + "$")
        return pl.when(is_doubted).then(text.str.replace(".", ",", literal=True)).otherwise(number)


class Head:
    """The first rows of a file, as evidence of its notation."""

    def __init__(self, text: str, separator: str) -> None:
        self._text, self.separator = "\n" + text, separator
        # Where commas separate fields, a number that holds one is quoted.
        self._edge = '"' if separator == "," else f'[{re.escape(separator)}"\r\n]'

    def _find(self, number: str) -> re.Match[str] | None:
        return re.search(f"{self._edge} *{number} *{self._edge}", self._text)

    def of_numbers(self, rows: Sequence[Sequence[str]], texts: Collection[int]) -> "Head":
        """Without the columns that have words, or that the user made `texts`."""
        worded = {
            at for row in rows for at, cell in enumerate(row) if _WORD.search(cell) and cell not in MISSING
        }
        left_out = worded.union(texts)
        kept = (f'"{cell}"\n' for row in rows for at, cell in enumerate(row) if at not in left_out)
        return Head("".join(kept), self.separator)

    def notation(self, decimal_comma: bool | None) -> Notation:
        """Only a number that can be read in no other way, such as `1.234,5`, shows a mark of thousands."""
        if (decimal_comma or self.separator != ",") and (grouped := self._find(_GROUPED + r",\d+")):
            return Notation(True, grouped["thousands"])
        if not decimal_comma and (grouped := self._find(_GROUPED + r"\.\d+")):
            return Notation(False, grouped["thousands"])
        if decimal_comma is None and self.separator == ";":
            decimal_comma = self.has_fraction(",") and not self._find(r"-?\d+\.\d+")
        return Notation(bool(decimal_comma))

    def has_fraction(self, mark: str) -> bool:
        return self._find(_FRACTION % {"mark": re.escape(mark)}) is not None

    def has_point_of_two_meanings(self) -> bool:
        return self.separator != "," and self._find(TWO_WAYS % r"\.") is not None


class Evidence(NamedTuple):
    """What one file's first lines show."""

    notation: Notation
    has_point: bool  # A decimal point is seen, or goes without saying where commas separate the fields.
    has_doubt: bool  # `1.200` is seen.


@dataclass(frozen=True)
class DatasetNotation:
    """What the sampled files show together."""

    thousands: str = ""  # All such marks.
    has_comma: bool = False
    has_point: bool = False
    has_doubt: bool = False

    @classmethod
    def of(cls, files: Sequence[Evidence]) -> "DatasetNotation":
        return cls(
            "".join(sorted({file.notation.thousands for file in files})),
            any(file.notation.decimal_comma for file in files),
            any(file.has_point for file in files),
            any(file.has_doubt for file in files),
        )

    @property
    def assumes_point(self) -> bool:
        """Whether `1.200` is read as it stands, with nothing to bear that out."""
        return self.has_doubt and not self.has_comma and not self.has_point

    def groups_by(self, mark: str) -> bool:
        """Whether the mark stands for thousands in a sampled file, or only the other one for fractions."""
        return mark in self.thousands or (self.has_comma, self.has_point) == (mark == ".", mark == ",")

    def for_file(self, own: Notation, head: Head) -> Notation:
        if own.thousands in (".", ","):
            is_sure = self.groups_by(own.thousands) and not head.has_fraction(own.thousands)
            return own if is_sure else replace(own, doubted=own.thousands)
        if own.decimal_comma:
            if "." in self.thousands and not own.thousands and not head.has_fraction("."):
                own = replace(own, thousands=".", is_borrowed=True)
            return replace(own, doubted=",") if self.groups_by(",") else own
        if self.has_comma and not own.thousands and head.separator != "," and not head.has_fraction("."):
            if self.has_point:
                return Notation(doubted=".", is_borrowed=True)
            return Notation(True, "." * ("." in self.thousands), is_borrowed=True)
        return replace(own, doubted=".") if self.groups_by(".") else own
