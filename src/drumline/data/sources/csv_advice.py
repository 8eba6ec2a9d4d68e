"""What a CSV file that does not fit its options most likely is, and which option would read it.

Nothing here changes how a file is read. A doubt is raised only about an option that the user left alone.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import polars as pl

from drumline.data.sources.csv_syntax import CsvSyntax

_SEPARATORS = ",;\t|"
_NUMBER = re.compile(r"-?\d+(\.\d+)?")
_TITLE = "If there is a title above the header, pass skip_rows= with the number of lines to skip."
# The option that settles it, the doubtful values, what all other values look like, and the doubt.
_DOUBTFUL_NUMBERS = (
    (
        "decimal_comma",
        r"^-?\d+,\d+$",
        r"^-?\d+$",
        "may have a decimal comma or a thousands separator. Pass decimal_comma=True for the first, or "
        "decimal_comma=False to keep it as text.",
    ),
    (
        None,
        r"^(?i:n/?a|null|none|\\N|-+|#[A-Z/0]+[!?]?|(sub|grand )?total|"
        r"\([0-9.]+\)|[0-9.]+-|\x{2212}[0-9.]+)$",
        r"^-?[0-9]+(\.[0-9]+)?$",
        "is no number, though the other values are. If it marks a missing one, add it to null_values=. "
        "To keep the column as text, say so in schema_overrides=.",
    ),
)
_DOUBTFUL_DATES = (
    (
        None,
        r"^(0?[1-9]|1[0-2])[/-](0?[1-9]|1[0-2])[/-]\d{4}",
        "^$",
        "may have the day or the month first. Read it as text with schema_overrides=, and parse it with "
        "str.to_date(format).",
    ),
)


def on_header_bytes(header: bytes, syntax: CsvSyntax) -> str | None:
    unquoted = b"".join(header.split(syntax.quote)[::2]) if syntax.quote else header
    if b"\0" in header:
        return "it holds NUL bytes. If it is UTF-16 text, pass encoding='utf-16'."
    if syntax.eol == b"\n" and b"\r" in unquoted.rstrip(b"\r\n"):
        return "its lines end with a carriage return alone. Pass eol_char='\\r'."
    if declared := re.fullmatch(rb'"?sep=(.)"?\s*', header):
        return f"it declares its separator. Pass separator={declared[1].decode()!r} and skip_rows=1."
    if syntax.last_end(header) < len(header):
        return syntax.unending()
    return None


def on_header(names: Sequence[str], syntax: CsvSyntax, stated: Collection[str]) -> str | None:
    if "separator" not in stated and (advice := _other_separator(names, syntax)):
        return advice
    if "separator" not in stated and len(names) > 1 and all(name.startswith(" ") for name in names[1:]):
        return (
            "a space follows each separator, and would become part of the names and values. To read it so, "
            "pass separator=','; then new_columns= gives clean names, "
            "and schema_overrides= parses the numbers."
        )
    unnamed = sum(re.fullmatch(r"\s*|_duplicated_\d+", name) is not None for name in names)
    if "has_header" not in stated and 2 * unnamed >= len(names) and (names[0] or unnamed > 1):
        return f"many columns have no name. {_TITLE} If this is the header, pass has_header=True."
    return None


def on_typed_header(types: Mapping[str, Any], stated: Collection[str]) -> str | None:
    numeric = [re.sub(r"_duplicated_\d+$", "", name) for name, dtype in types.items() if dtype.is_numeric()]
    if "has_header" in stated or not numeric or not all(map(_NUMBER.fullmatch, numeric)):
        return None
    if len(numeric) > 2 and all(float(name) == float(numeric[0]) + at for at, name in enumerate(numeric)):
        return None  # Years, or the positions that pandas writes.
    return (
        f"the header looks like a row: {list(types)[:6]}. Pass has_header=False if it is one, or "
        "has_header=True if these are the names."
    )


def on_other_columns(names: Sequence[str], expected: Collection[str], syntax: CsvSyntax) -> str | None:
    if any(name in expected for name in names):
        return None
    return _other_separator(names, syntax) or (
        f"the header has {list(names)[:6]} where {list(expected)[:6]} were expected. {_TITLE} "
        "If there is no header, pass has_header=False. To rename columns, pass new_columns=."
    )


def on_record(record: bytes, fields: int, names: Sequence[str], syntax: CsvSyntax) -> str:
    shown = record[:120].decode(errors="replace").rstrip()
    if fields < 0:
        return (
            f"a quote stands in the middle of a field: {shown!r}. If quotes are plain text, "
            "pass quote_char=None."
        )
    remedy = _other_separator(names, syntax) or (
        f"{_TITLE if fields > len(names) else 'The file may be truncated.'} To skip such records, pass "
        "ignore_errors=True; to pad or cut them, truncate_ragged_lines=True."
    )
    if record.startswith(b"#"):
        remedy = "If it is a comment, pass comment_prefix='#'."
    return f"the record has {fields} fields, and the header {len(names)}: {shown!r}. {remedy}"


def on_value(complaint: str) -> str:
    return (
        f"{complaint}. Choose the column's type with schema_overrides=, guess it from more rows with "
        "infer_schema_length=None, add the value to null_values=, "
        "or pass ignore_errors=True to read it as null."
    )


def on_values(
    values: pl.DataFrame, types: Mapping[str, Any], stated: Collection[str]
) -> tuple[int, str] | None:
    """A sampled row whose guessed reading is doubtful, and why."""
    is_header = pl.select(pl.all_horizontal(column == column.name for column in values)).to_series()
    if values.width > 1 and is_header.any() and "has_header" not in stated:
        return is_header.arg_true()[0], (
            "the header comes again, as when files are joined end to end. Read the files themselves, or pass "
            "has_header=True and infer_schema=False, and filter these rows out."
        )
    for column in values:
        dtype, text = types[column.name], column.replace("", None)
        if f"type of {column.name}" in stated or not (dtype == pl.String or dtype.is_temporal()):
            continue
        for option, odd, usual, doubt in _DOUBTFUL_DATES if dtype.is_temporal() else _DOUBTFUL_NUMBERS:
            is_odd = text.str.contains(odd)
            if option in stated or not is_odd.any():
                continue
            others = text.filter(~is_odd)
            if others.str.contains(usual).all() and (option or dtype.is_temporal() or len(others)):
                row = is_odd.arg_true()[0]
                return row, f"{text[row]!r} in the column {column.name!r} {doubt}"
    return None


def _other_separator(names: Sequence[str], syntax: CsvSyntax) -> str | None:
    counts = {
        other: "".join(names).count(other) for other in _SEPARATORS if other.encode() != syntax.separator
    }
    other = max(counts, key=counts.__getitem__)
    if counts[other] < len(names):
        return None
    return (
        f"the header seems to be separated by {other!r}. Pass separator={other!r}, or "
        f"separator={syntax.separator.decode()!r} if it is not. {_TITLE}"
    )
