"""Drops the lines of a CSV chunk that the scan's filter rejects by one text, before Polars parses them.

The filter is tried on the commonest texts in a sample of the chunk. A line with a rejected text is dropped
only if it is sure to parse without complaint, so the rows and the errors are those of parsing every line.
"""

from collections import Counter
from collections.abc import Collection
from functools import cached_property

import polars as pl

from drumline.data.formats.csv._plain_lines import skip_lines
from drumline.data.formats.csv.layout import Layout
from drumline.data.formats.csv.plain import RULES, is_plain
from drumline.data.formats.interface import ReadRequest
from drumline.data.logical.expressions import conjuncts

LEAST_BYTES = 256 * 2**10
SAMPLES, SAMPLE_BYTES = 8, 2048
MOST_TEXTS = 8


class _Test:
    """A part of the filter that reads one column, with its verdicts on the texts seen so far."""

    def __init__(self, expression: pl.Expr, column: str) -> None:
        self.column, self._expression = column, expression
        self._passes: dict[str, bool] = {}

    def rejected(self, texts: list[str]) -> list[str]:
        if new := [text for text in texts if text not in self._passes]:
            try:
                passed = pl.DataFrame({self.column: new}).filter(self._expression).to_series().to_list()
            except pl.exceptions.PolarsError:
                passed = new
            self._passes |= {text: text in passed for text in new}
        return [text for text in texts if not self._passes[text]]


class LineSkipper:
    def __init__(self, request: ReadRequest, nulls: Collection[str]) -> None:
        """`nulls` are the texts that mean null."""
        self._request, self._nulls = request, {"", *nulls}

    @cached_property
    def _tests(self) -> list[_Test]:
        predicate = self._request.predicate if self._request.options.skips_lines else None
        parts = [] if predicate is None else conjuncts(predicate)
        return [_Test(part, *names) for part in parts if len(names := set(part.meta.root_names())) == 1]

    def without_rejected(self, data: bytes, layout: Layout) -> bytes:
        """`data` itself, unless at least half of its lines seem to go."""
        if len(data) < LEAST_BYTES or not self._tests or not is_plain(layout):
            return data
        schema, needed, syntax = self._request.schema, set(self._request.needed), layout.syntax
        types = {name: schema[name].base_type() if name in needed else pl.String for name in layout.names}
        if not all(dtype in RULES for dtype in types.values()):
            return data
        for test in (test for test in self._tests if types.get(test.column) == pl.String):
            column = layout.names.index(test.column)
            if unwanted := self._unwanted(test, _sample(data, layout, column)):
                rules = bytes(RULES[dtype] for dtype in types.values())
                kept = skip_lines(data, syntax.separator, syntax.quote or b"\n", rules, column, unwanted)
                # Every line with a quote stays. Where there is one, a line need not be a record.
                return data if syntax.has_quotes(kept) else kept
        return data

    def _unwanted(self, test: _Test, sample: list[str]) -> bytes:
        counts = Counter(text for text in sample if text not in self._nulls)
        rejected = test.rejected([text for text, _ in counts.most_common(MOST_TEXTS)])
        is_worthwhile = 2 * sum(counts[text] for text in rejected) >= len(sample)
        return "".join(f"{text}\n" for text in rejected).encode() if is_worthwhile else b""


def _sample(data: bytes, layout: Layout, column: int) -> list[str]:
    """Some of the column's texts, or none if the lines that they are taken from have quotes."""
    windows = [data[start : start + SAMPLE_BYTES] for start in range(0, len(data), len(data) // SAMPLES)]
    if any(map(layout.syntax.has_quotes, windows)):
        return []
    lines = (line.split(layout.syntax.separator) for each in windows for line in each.splitlines()[1:-1])
    return [fields[column].decode(errors="replace") for fields in lines if len(fields) == len(layout.names)]
