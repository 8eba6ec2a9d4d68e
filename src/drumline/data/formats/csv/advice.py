"""What a CSV file that can be read in two ways, or in none, most likely is, and which option would read it.

Nothing here changes how a file is read. A doubt is raised only about an option that the user left alone.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import polars as pl

from drumline.data.formats.csv.layout import Layout, is_number, is_sparse
from drumline.data.formats.csv.notation import TWO_WAYS, Notation
from drumline.data.formats.csv.syntax import SEPARATORS, CsvSyntax
from drumline.data.formats.csv.values import Example, Kind, type_of
from drumline.data.formats.drift import folded
from drumline.data.formats.numbers import DAY_OR_MONTH, unnamed
from drumline.data.formats.text import another_type

_TITLE = "If there is a title above the header, pass skip_rows= with the number of lines to skip."
NO_LINE_END = (
    "the file has no line end after this line, though the files beside it have one, so it may have been cut "
    "short. If it is whole, pass last_line_end='optional'."
)
_AS_TEXT = "To keep the column as text, say so in schema_overrides=."
_FENCE = "It is the fence of a block of code. Delete it, or pass comment_prefix='```'."
_ONE_NOTATION = "If all files have a decimal comma, pass decimal_comma=True. Otherwise read them apart."
LATE_DECIMAL_COMMA = (
    "it has a decimal comma, but numbers such as 1.200 in other files were taken for fractions. "
    f"{_ONE_NOTATION}"
)
EMPTY_ROWS_KEPT = (
    "lines of separators alone were read as rows of nulls. If they are a spreadsheet's empty rows, pass "
    "empty_rows='skip'. empty_rows='keep' keeps them without this message."
)
HEADER_AGAIN = (
    "this line equals the header, and does not fit the types that were guessed. If files were joined, pass "
    'repeated_headers="skip", or state the types. If it is a row, give the columns pl.String in '
    "schema_overrides=."
)
HEADER_KEPT = (
    "a line that equals the header was read as a row, since it fits the columns' types. If files were "
    "joined, leave it out with filter()."
)


def on_title_or_column(syntax: CsvSyntax, title_lines: int) -> str:
    return (
        "this is the header of a single column, or a title above a table. For the first, pass "
        f"has_header=True. For the second, pass separator={syntax.separator.decode()!r} and "
        f"skip_rows={title_lines}."
    )


def on_header_bytes(header: bytes, syntax: CsvSyntax) -> str | None:
    if b"\0" in header:
        return "it holds NUL bytes. If it is UTF-16 text, pass encoding='utf-16'."
    if syntax.eol == b"\n" and b"\r" in syntax.without_quoted(header).rstrip(b"\r\n"):
        return "some of its lines end with a carriage return alone, and others do not. Save it again."
    if syntax.last_end(header) < len(header):
        return syntax.unending()
    return None


def on_header(names: Sequence[str], syntax: CsvSyntax, stated: Collection[str]) -> str | None:
    if "has_header" not in stated and names[0].startswith("```"):
        return f"{names[0]!r} is no header. {_FENCE}"
    if "separator" not in stated and (advice := _other_separator(names, syntax)):
        return advice
    return on_unnamed(names, stated)


def on_unnamed(names: Sequence[str], stated: Collection[str]) -> str | None:
    if "has_header" not in stated and is_sparse(names):
        return f"many columns have no name. {_TITLE} If this is the header, pass has_header=True."
    return None


def on_typed_header(types: Mapping[str, Any], stated: Collection[str]) -> str | None:
    numeric = [re.sub(r"_duplicated_\d+$", "", name) for name, dtype in types.items() if dtype.is_numeric()]
    if "has_header" in stated or not numeric or not all(map(is_number, numeric)):
        return None
    first = int(numeric[0]) if numeric[0].isdigit() else 0
    if len(numeric) > 2 and numeric == [str(first + at) for at in range(len(numeric))]:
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
    if record.startswith(b"```"):
        remedy = _FENCE
    return f"the record has {fields} fields, and the header {len(names)}: {shown!r}. {remedy}"


def on_value(text: str, name: str, dtype: Any, is_guessed: bool, notation: Notation) -> str:
    if notation.is_doubted(text):
        return _on_two_meanings(text, name)
    remedy = (
        "If it has a decimal comma, pass decimal_comma=True. " if re.fullmatch(r"-?\d+,\d+", text) else ""
    )
    return (
        f"`{text[:80]}` in the column {name!r} is no {dtype}. {remedy}{another_type(is_guessed)}, "
        "add the value to null_values=, or pass ignore_errors=True to read it as null."
    )


def _on_two_meanings(text: str, name: str) -> str:
    return (
        f"{text!r} in the column {name!r} may be thousands or a fraction, which the files do not settle. "
        f"{_ONE_NOTATION} More files are consulted with infer_schema_files=. {_AS_TEXT}"
    )


def on_points(texts: pl.Series, needs_zero: bool) -> tuple[int, str] | None:
    """`1.200` beside `35`, and no other number with a point. A writer of fractions would give `35.000`.

    Some write `1.125` beside `35`, but they would also write `1.2`. `needs_zero` lets those pass.
    """
    name, texts = texts.name, unnamed(texts).str.strip_chars()
    has_point = texts.str.contains(".", literal=True)
    is_grouped = texts.str.contains("^" + TWO_WAYS % r"\." + "$")
    if not is_grouped.any() or not is_grouped.equals(has_point) or texts.str.contains("[0-9]{4}").any():
        return None
    if needs_zero and not (is_grouped & texts.str.ends_with("0")).any():
        return None
    row = is_grouped.arg_true()[0]
    return row, (
        f"{texts[row]!r} in the column {name!r} may have a decimal point or a thousands separator. For "
        f"the first, pass decimal_comma=False. The second can be taken out with str.replace_all. {_AS_TEXT}"
    )


def on_unnamed_value(text: str) -> str:
    return (
        f"{text[:80]!r} stands in a column that has no name, and was empty where the columns were guessed. "
        "Pass extra_columns='ignore' to leave it out."
    )


def on_first_row(
    first: Mapping[str, Collection[Any]],
    others: Mapping[str, Collection[Any]],
    counts: Mapping[str, int],
    stated: Collection[str],
) -> str | None:
    """`others` has the kinds below the first row, and `counts` says how many values those are."""
    numeric = [name for name in others if f"type of {folded(name)}" not in stated]
    numeric = [name for name in numeric if type_of(name, others[name]).is_numeric()]
    worded = [name for name in numeric if {Kind.WORD, Kind.ODD} & {*first[name]}]
    # One column shows less than two, and a lone `-` has advice of its own.
    is_clear = len(worded) > 1 or any(Kind.WORD in first[name] and counts[name] > 2 for name in worded)
    if not is_clear or any(type_of(name, first[name]).is_numeric() for name in first):
        return None
    return (
        f"this row has words in the columns {worded[:6]}, above numbers. If it holds units or more of the "
        f"header, pass skip_rows_after_header=1. If it is the header, pass skip_rows=1. {_AS_TEXT}"
    )


def on_kinds(
    name: str, kinds: Mapping[Any, Example], layout: Layout, stated: Collection[str]
) -> tuple[int, str] | None:
    """A sampled row that keeps its column from being numbers, though it may be one or mark a missing one."""
    others = type_of(name, kinds.keys() - {Kind.SEPARATED, Kind.ODD})
    if f"type of {folded(name)}" in stated or not (others.is_numeric() or others == pl.Null):
        return None
    if Kind.ODD in kinds and others.is_numeric():
        row, text = kinds[Kind.ODD]
        doubt = f"is no number, though the other values are. {_odd_remedy(text, name == layout.names[0])}"
    elif Kind.SEPARATED in kinds and (layout.notation.decimal_comma or "decimal_comma" not in stated):
        row, text = kinds[Kind.SEPARATED]
        if layout.notation.is_doubted(text):
            return row, _on_two_meanings(text, name)
        if re.fullmatch(r"-?\d+,\d+", text.strip()):
            doubt = (
                "may have a decimal comma or a thousands separator. For the first, pass decimal_comma=True."
            )
        elif Kind.INTEGER not in kinds and _may_be_code(text, layout.notation):
            return None
        else:
            doubt = "may have a thousands separator, which str.replace_all can take out of a text."
    else:
        return None
    return row, f"{text!r} in the column {name!r} {doubt} {_AS_TEXT}"


def _may_be_code(text: str, notation: Notation) -> bool:
    """An address, a version or a phone number."""
    return (text.count(".") > 1 and not notation.decimal_comma) or bool(re.search("[ ']", text.strip()))


def on_dates(texts: pl.Series) -> tuple[int, str] | None:
    is_doubtful = unnamed(texts).str.strip_chars().str.contains(DAY_OR_MONTH)
    is_date = unnamed(texts).str.contains("[0-9]")
    if not is_doubtful.any() or not is_doubtful.filter(is_date).all():
        return None
    row = is_doubtful.arg_true()[0]
    return row, (
        f"{texts[row]!r} in the column {texts.name!r} may have the day or the month first. Give it the type "
        "pl.String, in schema_overrides= or schema=, and parse it with str.to_date(format)."
    )


def _odd_remedy(text: str, begins_line: bool) -> str:
    if begins_line and text.lower().endswith("total"):
        return f"If it begins a row of totals, leave that out with comment_prefix={text!r}."
    if re.match(r"[(0-9.,]", text):
        return "If it is a negative amount, read it as text, and move the sign with str.replace."
    return "If it marks a missing one, add it to null_values=."


def _other_separator(names: Sequence[str], syntax: CsvSyntax) -> str | None:
    counts = {
        other: "".join(names).count(other) for other in SEPARATORS if other.encode() != syntax.separator
    }
    other = max(counts, key=counts.__getitem__)
    if counts[other] < len(names):
        return None
    return (
        f"the header seems to be separated by {other!r}. Pass separator={other!r}, or "
        f"separator={syntax.separator.decode()!r} if it is not. {_TITLE}"
    )
