"""Every public method of Polars' expressions, on every type, at top level and inside each kind of scope.

`python -m tests.data.generated_expressions VARIANT SHARE SHARES` prints a digest of the result of each
expression that Drumline accepts. Each variant cuts the rows, and numbers the categories, in its own way.
"""

import contextlib
import itertools
import json
import sys
import warnings
import zlib
from datetime import date, datetime

import polars as pl

import drumline as dl
from drumline.data.logical.optimizer import with_fixed_choices

WORDS = ["pear", "fig", "apple", "kiwi", "lime", "date", "plum", "yam"]
NAMESPACES = ("arr", "bin", "cat", "dt", "list", "str", "struct")
SKIPPED = ("deserialize", "from_json", "inspect", "pipe", "register_plugin")
ARGUMENTS = 2, "fig", ["fig", "yam"], [0, 1], pl.String, pl.Categorical, pl.UInt32, pl.List(pl.UInt32)
ROWS = 24


def rows():
    words = [WORDS[n * 5 % 8] if n % 7 else None for n in range(ROWS)]
    frame = pl.DataFrame(
        {
            "number": [n * 7 % 11 if n % 5 else None for n in range(ROWS)],
            "real": [n * 7 % 11 / 4 for n in range(ROWS)],
            "flag": [n % 3 == 0 for n in range(ROWS)],
            "word": words,
            "iso": [str(date(2027, 1 + n % 12, 2)) for n in range(ROWS)],
            "mixed": ["2027-01-02"] * (ROWS // 2) + ["01/02/2027"] * (ROWS // 2),
            "time": [datetime(2027, 1 + n % 12, 2, n) for n in range(ROWS)],
            "category": pl.Series(words, dtype=pl.Categorical),
            "numbers": [[n % 4, 3, n % 5, 1] for n in range(ROWS)],
            "categories": pl.Series(
                [[WORDS[(n + k * k) % 8] for k in range(4)] for n in range(ROWS)],
                dtype=pl.List(pl.Categorical),
            ),
        }
    )
    return frame.with_columns(
        record=pl.struct("category", "number"), array=pl.col("categories").list.to_array(4)
    )


def _methods():
    for space in (None, *NAMESPACES):
        holder = getattr(pl.col("x"), space) if space else pl.col("x")
        for name in dir(type(holder)):
            if name[0] != "_" and name not in SKIPPED and callable(getattr(type(holder), name)):
                yield space, name


def _scopes(column):
    """Each has a name, the operand, a second operand, and what makes a query of the expression."""
    value = pl.col(column)
    yield "top", value, value, lambda rows, it: rows.select(result=it)
    field = pl.field(column)
    yield (
        "field",
        field,
        field,
        lambda rows, it: rows.select(result=pl.struct(value).struct.with_fields(z=it)),
    )
    yield (
        "list",
        pl.element(),
        pl.element(),
        lambda rows, it: rows.select(result=pl.col(f"{column}_list").list.eval(it)),
    )
    yield "agg", value, value, lambda rows, it: rows.group_by("key").agg(result=it)


def queries(columns, share, shares):
    for (space, name), column in itertools.product(_methods(), columns):
        if zlib.crc32(f"{space} {name} {column}".encode()) % shares != share:
            continue
        for scope, operand, other, make in _scopes(column):
            choices = [
                ((), {}),
                ((other, other), {}),
                ((2,), {"seed": 1}),
                ((), {"seed": 1}),
                ((), {"sort": True}),
            ]
            choices += [((value,), {}) for value in (other, *ARGUMENTS)]
            for number, (arguments, options) in enumerate(choices):
                with contextlib.suppress(Exception):
                    method = getattr(getattr(operand, space) if space else operand, name)
                    if isinstance(expression := method(*arguments, **options), pl.Expr):
                        yield f"{scope}: {column}.{space or 'expr'}.{name}#{number}", make, expression


def digests(variant, share, shares):
    _keeps_the_codes = pl.Series(
        [WORDS, WORDS[::-1], [*map(str, range(99)), *sorted(WORDS)]][variant], dtype=pl.Categorical
    )
    frame = rows()
    columns = frame.columns
    frame = frame.with_columns(key=pl.int_range(ROWS) // 6)
    frame = frame.with_columns(pl.col(columns).implode().over("key").name.suffix("_list"))
    # Whole groups stay together, as after a shuffle.
    blocks = list(frame.iter_slices([ROWS, 6, 12][variant]))
    dataset, found = dl.from_polars(frame), {}
    for name, make, expression in queries(columns, share, shares):
        with contextlib.suppress(Exception, pl.exceptions.PanicException):
            node = with_fixed_choices(make(dataset, expression).plan)
            result = pl.concat(node.apply(block.lazy()).collect(engine="in-memory") for block in blocks)
            found[name] = zlib.crc32(repr(result["result"].to_list()).encode())
    return found


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    print(json.dumps(digests(*map(int, sys.argv[1:]))))
