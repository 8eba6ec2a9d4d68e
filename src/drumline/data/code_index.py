"""Finds codes in a vocabulary that is too large for an executor. They share one copy in the store."""

from typing import Any, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from drumline.data.operators.keys import key_codes
from drumline.runtime.api import get


class CodeIndex(NamedTuple):
    hashes: NDArray[np.uint64]  # In order.
    codes: NDArray[np.uint32]
    texts: Any  # An Arrow array of the values. None for integers, which are their own hashes.

    def find(self, labels: pl.Series) -> pl.Series:
        found, hashes = np.zeros(len(labels), np.int64), key_codes([labels := _comparable(labels)])
        rows = np.flatnonzero(labels.is_not_null().to_numpy())
        rows = rows[hashes[rows].argsort()]  # Neighbouring searches then share most of their way.
        places = self.hashes.searchsorted(hashes[rows])
        while len(rows):  # Again only for texts that share a hash.
            is_near = (places < len(self.hashes)) & (self.hashes.take(places, mode="clip") == hashes[rows])
            rows, places = rows[is_near], places[is_near]
            is_same = np.ones(len(rows), bool)
            if self.texts is not None:
                is_same = (pl.Series(self.texts.take(places)) == labels.gather(rows)).to_numpy()
            found[rows[is_same]] = self.codes[places[is_same]]
            rows, places = rows[~is_same], places[~is_same] + 1
        return pl.Series(found)


def index_of(table: pl.DataFrame) -> CodeIndex:
    order = (hashes := key_codes([values := _comparable(table["value"])])).argsort()
    texts = (
        values.gather(order).to_arrow(compat_level=pl.CompatLevel.oldest())
        if values.dtype == pl.String
        else None
    )
    return CodeIndex(hashes[order], table["code"].to_numpy()[order], texts)


def indexed_codes(index: Any, dtype: pl.DataType, labels: pl.Expr) -> pl.Expr:
    """Takes a `CodeIndex` or its ref."""

    def find(values: pl.Series) -> pl.Series:
        return (index if isinstance(index, CodeIndex) else get(index)).find(values)

    return labels.cast(dtype).map_batches(find, pl.Int64, is_elementwise=True)


def _comparable(values: pl.Series) -> pl.Series:
    return values.cast(pl.String) if values.dtype in (pl.Int128, pl.UInt128) else values
