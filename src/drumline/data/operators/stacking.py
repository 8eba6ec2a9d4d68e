"""Stacks a wide batch's columns of one type into one column of arrays.

An Arrow message has about 56 bytes of header for each column, and is as slow to write and read. A shuffle's
parcel of a few wide rows would otherwise be nearly all header.
"""

import numpy as np
import pyarrow as pa


class Stacking:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        self._columns: dict[pa.DataType, list[int]] = {}  # Their positions, by type.
        for position, dtype in enumerate(schema.types):
            self._columns.setdefault(dtype, []).append(position)
        types = (pa.list_(dtype, len(positions)) for dtype, positions in self._columns.items())
        self.stacked_schema = pa.schema((str(at), dtype) for at, dtype in enumerate(types))

    def stack(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        stacks = []
        for positions in self._columns.values():
            values = pa.concat_arrays([batch.column(position) for position in positions])
            stacks.append(
                pa.FixedSizeListArray.from_arrays(_transposed(values, len(positions)), len(positions))
            )
        return pa.RecordBatch.from_arrays(stacks, schema=self.stacked_schema)

    def unstack(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        rows, columns = batch.num_rows, dict[int, pa.Array]()
        for stack, positions in zip(batch.columns, self._columns.values(), strict=True):
            values = _transposed(stack.flatten(), rows)
            columns |= {position: values.slice(at * rows, rows) for at, position in enumerate(positions)}
        return pa.RecordBatch.from_arrays([columns[at] for at in range(len(columns))], schema=self._schema)


def _transposed(values: pa.Array, runs: int) -> pa.Array:
    """The first value of each of these equal runs, then the second of each, and so on."""
    return values.take(np.arange(len(values), dtype=np.uint32).reshape(runs, -1).T.ravel())
