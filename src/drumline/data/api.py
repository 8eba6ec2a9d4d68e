"""The public names for datasets."""

from drumline.data.dataset import Dataset, GroupBy, concat
from drumline.data.readers import (
    from_arrow,
    from_pandas,
    from_polars,
    range,
    read_csv,
    read_ndjson,
    read_parquet,
)

__all__ = [
    "Dataset",
    "GroupBy",
    "concat",
    "from_arrow",
    "from_pandas",
    "from_polars",
    "range",
    "read_csv",
    "read_ndjson",
    "read_parquet",
]
