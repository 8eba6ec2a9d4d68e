"""Whatever Polars, pandas or DuckDB writes comes back whole, though its values look like untidiness."""

import random

import duckdb
import pandas as pd
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from tests.data.reading import read

NAMES = ["stop", "Total", "fare (EUR)", "tags", "km"]
NUMBERS = [[-5, 0, 2027, 2**53 + 1], [0.25, 1.125, 2.375, 1200.0], [1.125, 2.375], [True, False]]
TEXTS = [
    ["Drama", "Action|Comedy", "Drama|War"],
    ["a;b", "c;d", "e"],
    ["one, two", "t\tu", 'say "x"', "two\nlines", "\n,\n"],
    ["1.200,5", "1,200.5", "1.200", "0042", "1,5"],
    ["NA", "null", "-", " ", "sep=;", "# note", "Total"],
]


def table(rng):
    """With rows of nulls and rows like the header, anywhere. A word shows each column of texts."""
    names = rng.sample(NAMES, rng.randint(1, 4))
    pools = [rng.choice(TEXTS if rng.random() < 0.7 else NUMBERS) for _ in names]

    def row(choose):
        return [
            choose(name, pool) if pool in TEXTS else rng.choice(pool)
            for name, pool in zip(names, pools, strict=True)
        ]

    makers = [
        lambda: [None] * len(names),
        lambda: row(lambda name, pool: rng.choice([name, name.upper()])),
        *[lambda: [rng.choice([*pool, None]) for pool in pools]] * 4,
    ]
    rows = [rng.choice(makers)() for _ in range(rng.choice([1, 3, 8, 40]))]
    rows.insert(rng.randint(0, len(rows)), row(lambda name, pool: "Quay"))
    return pl.DataFrame(rows, schema=names, orient="row", infer_schema_length=None)


def by_polars(rows, path, separator):
    if path.suffix == ".csv":
        rows.write_csv(path, separator=separator)
    else:
        getattr(rows, f"write_{path.suffix[1:]}")(path)


def by_pandas(rows, path, separator):
    frame = rows.to_arrow().to_pandas(types_mapper=pd.ArrowDtype)
    if path.suffix == ".csv":
        frame.to_csv(path, sep=separator, index=False)
    elif path.suffix == ".ndjson":
        frame.astype(object).to_json(path, orient="records", lines=True)
    else:
        frame.to_parquet(path)


def by_duckdb(rows, path, separator):
    options = {".csv": f"FORMAT csv, DELIMITER '{separator}'", ".ndjson": "FORMAT json"}
    with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as database:
        database.register("written", rows.to_arrow())
        database.execute(f"COPY written TO '{path}' ({options.get(path.suffix, 'FORMAT parquet')})")


@pytest.mark.parametrize("writer", [by_polars, by_pandas, by_duckdb])
@pytest.mark.parametrize(("format", "seeds"), [("csv", 150), ("ndjson", 30), ("parquet", 15)])
def test_what_a_library_writes_comes_back_whole(tmp_path, writer, format, seeds):
    reader = getattr(dl, f"read_{format}")
    for seed in range(seeds):
        rng = random.Random(seed)
        rows, path = table(rng), tmp_path / f"{seed}.{format}"
        # A single column does not show its separator.
        writer(rows, path, rng.choice(",,;\t|") if rows.width > 1 else ",")
        for options in ({}, {"schema": rows.schema}):
            found = read(reader(path, **options), rng.choice([60, 1 << 20]))
            if writer is by_pandas and format == "csv" and rows.width == 1:
                found = found.select(pl.all().replace("", None) if rows.dtypes == [pl.String] else pl.all())
            assert found.schema == rows.schema, path
            assert_frame_equal(found, rows, check_exact=True)
