"""The public names for datasets."""

from drumline.data import readers
from drumline.data.dataset import Dataset, GroupBy, concat
from drumline.data.encoders import Scaler, Vocabulary
from drumline.data.lake.readers import read_delta, read_iceberg
from drumline.data.readers import from_arrow, from_pandas, from_polars, kept, range
from drumline.data.stated_options import keeps_options
from drumline.data.write.drops import drop_partitions

read_csv = keeps_options(readers.read_csv)
read_ndjson = keeps_options(readers.read_ndjson)
read_parquet = keeps_options(readers.read_parquet)

__all__ = [
    "Dataset",
    "GroupBy",
    "Scaler",
    "Vocabulary",
    "concat",
    "drop_partitions",
    "from_arrow",
    "from_pandas",
    "from_polars",
    "kept",
    "range",
    "read_csv",
    "read_delta",
    "read_iceberg",
    "read_ndjson",
    "read_parquet",
]
