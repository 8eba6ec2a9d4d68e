"""Random Parquet files, each with the frame that it stores."""

from decimal import Decimal

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

DAY_US = 86_400 * 10**6
FOR_EVER_US = 2_932_896 * DAY_US  # 9999-12-31


def leaf_columns(rng, rows):
    """By name: values without nulls, and the Arrow type to write them as, or None if only Polars can."""

    def integers(low, high, dtype=pl.Int64):
        pool = rng.integers(low, high, rng.choice([3, 1_000]), endpoint=True)
        return pl.Series(rng.choice(pool, rows)).cast(dtype)

    def decimals(digits):
        values = integers(-(10 ** min(digits, 18)) + 1, 10 ** min(digits, 18) - 1)
        return pl.Series([Decimal(value).scaleb(-2) for value in values], dtype=pl.Decimal(digits, 2))

    floats = pl.Series(rng.choice([np.nan, np.inf, -0.0, *rng.normal(size=20)], rows))
    words = integers(0, 3, pl.String)
    texts = pl.Series(["é" * length + "x" for length in integers(0, 30)])
    seconds, days = integers(-4 * 10**9, 4 * 10**9), integers(-40_000, 40_000)
    return {
        "bool": (integers(0, 1, pl.Boolean), pa.bool_()),
        "int8": (integers(-128, 127, pl.Int8), pa.int8()),
        "uint16": (integers(0, 2**16 - 1, pl.UInt16), pa.uint16()),
        "uint32": (integers(0, 2**32 - 1, pl.UInt32), pa.uint32()),
        "int64": (integers(-(2**63), 2**63 - 1), pa.int64()),
        "uint64": (integers(0, 2**63 - 1, pl.UInt64) * 2, pa.uint64()),
        "int128": (integers(-(2**63), 2**63 - 1, pl.Int128) * pl.Series([2**63], dtype=pl.Int128), None),
        "uint128": (integers(0, 2**63 - 1, pl.UInt128) * pl.Series([2**65], dtype=pl.UInt128), None),
        "float16": (floats.cast(pl.Float16), pa.float16()),
        "float32": (floats.cast(pl.Float32), pa.float32()),
        "float64": (floats, pa.float64()),
        "decimal7": (decimals(7), pa.decimal128(7, 2)),
        "decimal30": (decimals(30), pa.decimal128(30, 2)),
        "decimal256": (decimals(30), pa.decimal256(30, 2)),
        "text": (texts, pa.string()),
        "large_text": (texts, pa.large_string()),
        "binary": (texts.cast(pl.Binary), pa.binary()),
        "fixed_binary": (words.cast(pl.Binary), pa.binary(1)),
        "category": (words.cast(pl.Categorical), pa.dictionary(pa.int32(), pa.string())),
        "enum": (words.cast(pl.Enum(["3", "1", "0", "2"])), None),
        "date": (days.cast(pl.Date), pa.date32()),
        "date64": ((days * 86_400_000).cast(pl.Datetime("ms")), pa.date64()),
        "time": ((integers(0, 86_399_999) * 10**6).cast(pl.Time), pa.time32("ms")),
        "duration": ((seconds * 1_000).cast(pl.Duration("ms")), pa.duration("s")),
        "seconds": ((seconds * 1_000).cast(pl.Datetime("ms")), pa.timestamp("s")),
        "nanos": (integers(-(2**62), 2**62, pl.Datetime("ns")), pa.timestamp("ns")),
        "zoned": (seconds.cast(pl.Datetime("us", "Asia/Tokyo")), pa.timestamp("us", "Asia/Tokyo")),
        "half_hour": (seconds.cast(pl.Datetime("us", "UTC")), pa.timestamp("us", "+05:30")),
        "for_ever": ((days.clip(0, 1) * FOR_EVER_US).cast(pl.Datetime("us")), pa.timestamp("us")),
    }


def nest(rng, values, kind):
    """The values with some nulls, perhaps inside a list, array, struct or map."""

    def with_nulls(value):
        is_kept = pl.Series(rng.random(len(values)) >= rng.choice([0, 0.3]))
        return pl.when(is_kept).then(value)

    shape = rng.choice(["plain", "plain", "plain", "list", "array", "struct", "map"])
    value, item = with_nulls(pl.lit(values)), pa.null() if kind is None else kind
    if shape == "list":
        lengths = pl.lit(pl.Series(rng.integers(0, 3, len(values))))
        value, item = with_nulls(pl.concat_list(value, value).list.head(lengths)), pa.list_(item)
    elif shape == "array":
        value, item = with_nulls(pl.concat_arr(value, value)), pa.list_(item, 2)
    elif shape == "struct":
        value, item = with_nulls(pl.struct(a=value, b=value)), pa.struct({"a": item, "b": item})
    elif shape == "map":
        entries = pl.concat_list(pl.struct(key=pl.lit("k"), value=value))
        value, item = with_nulls(entries).list.to_map(), pa.map_(pa.string(), item)
    return pl.select(value).to_series(), item


def write_random(path, seed):
    """Returns the stored rows. The first column, `id`, numbers them."""
    rng = np.random.default_rng(seed)
    rows, by_arrow = int(rng.choice([1, 40, 3_000])), rng.random() < 0.7
    leaves = leaf_columns(rng, rows)
    names = [name for name, (_, kind) in leaves.items() if kind is not None or not by_arrow]
    columns = {"id": (pl.int_range(rows, eager=True), pa.int64())}
    columns |= {str(name): nest(rng, *leaves[name]) for name in rng.choice(names, 6, replace=False)}
    frame = pl.DataFrame({name: values for name, (values, _) in columns.items()})
    options = {
        "row_group_size": max(1, rows // int(rng.choice([1, 3, 11]))),
        "data_page_size": int(rng.choice([500, 1 << 20])),
        "compression": str(rng.choice(["snappy", "zstd", "gzip", "lz4", "brotli"])),
    }
    if not by_arrow:
        frame.write_parquet(path, statistics=bool(rng.integers(2)), **options)
        return frame
    table = pa.table({name: _to_arrow(values, kind) for name, (values, kind) in columns.items()})
    options |= {
        "data_page_version": str(rng.choice(["1.0", "2.0"])),
        "write_batch_size": 100,
        **{
            option: bool(rng.integers(2))
            for option in ("write_page_checksum", "write_statistics", "use_deprecated_int96_timestamps")
        },
        "store_decimal_as_integer": bool(rng.integers(2)),
    }
    pq.write_table(table, path, **options)
    if rng.integers(2):
        encodings = {leaf.path: str(rng.choice(_ENCODINGS[leaf.physical_type])) for leaf in _leaves(path)}
        pq.write_table(table, path, use_dictionary=False, column_encoding=encodings, **options)
    return frame


_ENCODINGS = {
    "BOOLEAN": ["PLAIN", "RLE"],
    "INT32": ["PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "INT64": ["PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"],
    "INT96": ["PLAIN"],
    "FLOAT": ["PLAIN", "BYTE_STREAM_SPLIT"],
    "DOUBLE": ["PLAIN", "BYTE_STREAM_SPLIT"],
    "BYTE_ARRAY": ["PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"],
    "FIXED_LEN_BYTE_ARRAY": ["PLAIN", "DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"],
}


def _leaves(path):
    schema = pq.read_metadata(path).schema
    return map(schema.column, range(len(schema)))


def _to_arrow(values, kind):
    return values.to_arrow().cast(kind)
