"""What the texts in a CSV column are, which type holds them all, and their values in that type."""

import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from enum import Enum
from typing import Any, NamedTuple

import polars as pl

from drumline.data.formats import times
from drumline.data.formats.csv.notation import Notation
from drumline.data.formats.drift import ColumnRules, widen
from drumline.data.formats.numbers import MISSING, is_rounded, is_text, unnamed, zero_padded

_GLANCED_ROWS = 64


class Kind(Enum):
    """A text is of the first kind whose pattern it matches."""

    INTEGER = r"0|-?[1-9][0-9]{0,14}"
    WHOLE = r"[+-]?[0-9]{1,18}\.0*"
    FRACTION = r"[+-]?(([0-9]*\.[0-9]+|[0-9]+\.)([eE][+-]?[0-9]+)?|[0-9]+[eE][+-]?[0-9]+|inf|NaN)"
    BOOLEAN = r"(?i:true|false)"
    MISSING = "|".join(map(re.escape, MISSING))
    TWO_DIGITS = r"0[0-9]"
    ZERO_PADDED = r"0[0-9]+"
    # These two are numbers only beside other numbers: alone they are dialling codes and names.
    SIGNED = r"\+[0-9]{1,9}"
    FLOAT_WORD = r"[+-]?(?i:nan|inf|infinity)"
    NEGATIVE = r"-[0-9]{1,15}"
    LONG = r"-?[0-9]{16,39}"
    SEPARATED = r"-?[0-9]+,[0-9]+|-?[0-9]{1,3}([,.' \u00a0\u202f][0-9]{3})+([.,][0-9]+)?"
    ODD = r"(?i:n/?a|null|none|-+|#[A-Z/0]+[!?]?|(sub|grand )?total)|\([0-9.,]+\)|[0-9.,]+-"
    WORD = r"(?s:.*)"
    # LONG is one of these, or an INTEGER if a float holds it.
    INT64 = "Int64"
    INT128 = "Int128"


_NUMBERS = {Kind.INTEGER, Kind.WHOLE, Kind.FRACTION, Kind.NEGATIVE, Kind.INT64, Kind.INT128, Kind.TWO_DIGITS}
_FLOATS = {Kind.FRACTION, Kind.FLOAT_WORD}
NO_NUMBERS = {Kind.WORD, Kind.ODD, Kind.SEPARATED}


class Example(NamedTuple):
    row: int
    text: str


@dataclass(frozen=True)
class CsvColumnRules(ColumnRules):
    """Types come from the texts of all sampled files, as if those were one file."""

    def common_type(self, name: str, by_path: Mapping[str, Any], conflicts: dict[str, str]) -> Any:
        if all(isinstance(evidence, frozenset) for evidence in by_path.values()):
            return type_of(name, frozenset().union(*by_path.values()))
        return super().common_type(name, by_path, conflicts)


def survey(texts: pl.DataFrame, notation: Notation) -> dict[str, dict[Any, Example]]:
    """For each column, the first example of each kind. Words in its first rows settle a column early."""
    found = _survey(texts.head(_GLANCED_ROWS), notation)
    undecided = [name for name, kinds in found.items() if Kind.WORD not in kinds]
    if undecided and texts.height > _GLANCED_ROWS:
        found |= _survey(texts[undecided], notation)
    return found


def _survey(texts: pl.DataFrame, notation: Notation) -> dict[str, dict[Any, Example]]:
    found: list[dict[Any, Example]] = [{} for _ in texts.columns]
    cells = pl.concat(list(texts)).to_frame("text").with_row_index().drop_nulls()
    column, row = pl.col("index") // texts.height, pl.col("index") % texts.height

    def note(kind: Kind, examples: pl.DataFrame) -> None:
        firsts = examples.filter((column != column.shift()).fill_null(True)).select(column, "text", row=row)
        for index, text, at in firsts.iter_rows():
            found[index].setdefault(kind, Example(at, text))

    def sift(cells: pl.DataFrame, kinds: Iterable[Kind]) -> pl.DataFrame:
        for kind in kinds:
            if cells.is_empty():
                break
            if not (matches := cells["plain"].str.contains(f"^({kind.value})$")).any():
                continue
            if kind is Kind.LONG:
                for size, examples in _by_size(cells.filter(matches)).items():
                    note(size, examples)
            else:
                note(kind, cells.filter(matches))
            cells = cells.filter(~matches)
        return cells

    # Nearly all numbers are plain already, and are spared the rewriting.
    quick = [Kind.INTEGER] + (
        [] if notation.decimal_comma or notation.doubted else [Kind.WHOLE, Kind.FRACTION]
    )
    cells = sift(cells.with_columns(plain="text"), quick)
    sift(cells.with_columns(plain=notation.plain(pl.col("text"))), Kind)
    return dict(zip(texts.columns, found, strict=True))


def _by_size(cells: pl.DataFrame) -> dict[Kind, pl.DataFrame]:
    short, long = (pl.col("plain").cast(dtype, strict=False) for dtype in (pl.Int64, pl.Int128))
    fits_float = short.is_between(-(2**53), 2**53)
    return {
        Kind.INTEGER: cells.filter(fits_float),
        Kind.INT64: cells.filter(~fits_float),
        Kind.INT128: cells.filter(short.is_null() & long.is_not_null()),
        Kind.WORD: cells.filter(long.is_null()),
    }


def time_types(texts: pl.DataFrame, finer: str) -> dict[str, Any]:
    """The columns in which Polars finds only dates or times, with a type for each, or `SHORT_YEARS`."""
    rows = b"-\n" + _present(texts).write_csv().encode()
    guessed = pl.scan_csv(rows, skip_lines=1, try_parse_dates=True, infer_schema_length=None)
    types = zip(texts, guessed.collect_schema().dtypes(), strict=True)
    return {each.name: times.guessed_type(each, dtype, finer) for each, dtype in types if dtype.is_temporal()}


def type_of(name: str, evidence: Collection[Any]) -> Any:
    """The narrowest type that keeps every value, or Null if there were none."""
    kinds = set(evidence) - {Kind.MISSING}
    if not any(isinstance(kind, Kind) for kind in kinds):
        dtype: Any = pl.Null()
        for kind in kinds:
            dtype = widen(dtype, kind) or pl.String()
        return dtype
    if kinds == {Kind.BOOLEAN}:
        return pl.Boolean()
    if not kinds & _NUMBERS or kinds - _NUMBERS - {Kind.SIGNED, Kind.FLOAT_WORD}:
        return pl.String()
    if Kind.TWO_DIGITS in kinds and re.match(zero_padded(name), "07"):
        return pl.String()
    if kinds & _FLOATS:
        return pl.Float64()
    if Kind.INT128 in kinds:
        return pl.Int128()
    return pl.Float64() if Kind.WHOLE in kinds and Kind.INT64 not in kinds else pl.Int64()


def is_word(text: str) -> bool:
    """Whether it is sure to be no number."""
    return text[:1].isalpha() and not re.fullmatch(Kind.FLOAT_WORD.value, text)


def parse(texts: pl.Series, dtype: Any, notation: Notation) -> tuple[pl.Series, pl.Series]:
    """The values, and which texts are neither values nor marks of a missing one."""
    if is_text(dtype):
        values = texts.cast(dtype, strict=False)
        return values, unnamed(values).is_null() & unnamed(texts).is_not_null()
    present = _present(texts.to_frame("text"))
    if dtype.is_numeric():
        plain = notation.plain(pl.col("text"))
        # Three zeros after a point may be a thousand.
        present = present.select(plain.str.replace(r"\.(0{0,2}|0{4,})$", "") if dtype.is_integer() else plain)
    if dtype.is_integer() or dtype.is_float():
        values = present["text"].cast(dtype, strict=False)
    elif dtype == pl.Time:  # Polars' guess of the format raises for a stretch of texts without a time.
        as_times = (pl.col("text").str.to_time(format, strict=False) for format in ("%T%.f", "%R"))
        values = present.select(pl.coalesce(as_times))["text"]
    else:
        rows = present.write_csv().encode()
        values = pl.read_csv(rows, schema={"text": dtype}, ignore_errors=True)["text"]
    return values.alias(texts.name), values.is_null() & present["text"].is_not_null()


def changed_by_guess(texts: pl.Series, dtype: Any) -> pl.Series:
    """Which texts the guessed type would silently change: ids with leading zeros, and long integers."""
    name, texts = texts.name, unnamed(texts).str.strip_chars()
    changed = texts.str.contains(zero_padded(name)).fill_null(False)
    if dtype.is_float():
        long = texts.filter(texts.str.contains("^[+-]?[0-9]{16,}$")).unique()
        changed |= texts.is_in([text for text in long if is_rounded(text)]).fill_null(False)
    return changed


def _present(texts: pl.DataFrame) -> pl.DataFrame:
    return texts.select(pl.all().str.strip_chars().replace(list(MISSING), None))
