"""Ties a file source's identity to the reader's public options, which outlast the classes that hold them."""

import functools
from collections.abc import Callable
from typing import ParamSpec

from drumline.data.dataset import Dataset
from drumline.data.files.files import FileSource
from drumline.data.logical.plan import Scan, walk

P = ParamSpec("P")

# Pins and plan nodes stand for most of these, the schema for the names, and storage options hold secrets.
_LEFT_OUT = {
    "source",
    "glob",
    "leftovers",
    "columns",
    "row_index_name",
    "row_index_offset",
    "with_column_names",
    "storage_options",
    # These only lift a refusal, so a run that began before there was one resumes with them.
    "last_line_end",
    "nan_as_null",
    "open_files",
    "repeated_headers",
    "total_rows",
}


def keeps_options(reader: Callable[P, Dataset]) -> Callable[P, Dataset]:
    """Notes the reader's keyword arguments in its source, so a new option enters the identity by itself."""

    @functools.wraps(reader)
    def read(*args: P.args, **kwargs: P.kwargs) -> Dataset:
        dataset = reader(*args, **kwargs)
        for node in walk(dataset.plan):
            if isinstance(node, Scan) and isinstance(node.source, FileSource):
                node.source.stated_options = {k: v for k, v in kwargs.items() if k not in _LEFT_OUT}
        return dataset

    return read
