"""Times each dataset operator beside one Polars process on as many cores, and checks the answers.

    python -m benchmarks.preprocessing.operators [--nodes 4] [--slots 2] [--rows 1000 20000000] [--only sort]

Both read the same files. Drumline's result is either collected into this process, as Polars' is, or kept in
the cluster. One JSON line for each operator and size.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.harness import local_cluster, print_figures
from benchmarks.preprocessing.method_cases import method_cases

FILES = 16


def write_inputs(pl, folder: Path, rows: int) -> None:
    number = pl.col("id")
    table = pl.select(id=pl.int_range(rows)).with_columns(
        key=(number.hash(1) % max(rows // 4, 1)).cast(pl.Int64),
        group=(number.hash(2) % 1000).cast(pl.Int64),
        value=(number.hash(3) % 10_000) / 4,
        text=pl.format("customer-{}", number.hash(4) % 100_000),
    )
    for format in ("parquet", "csv", "ndjson"):
        (folder / format).mkdir(parents=True)
        for at, part in enumerate(table.iter_slices(max(rows // FILES, 10_000))):
            getattr(part, f"write_{format}")(folder / format / f"{at:03}.{format}")
    pl.select(group=pl.int_range(1000), weight=pl.int_range(1000) / 2).write_parquet(folder / "small.parquet")


def queries(pl, dl, folder: Path) -> dict:
    """For each operator, a function that takes either system's file reader and gives a lazy result."""
    value, key = pl.col("value"), pl.col("key")

    def rows(read):
        return read("parquet", folder / "parquet")

    def rank_in_key(frame):
        return frame.with_columns(rank=value.rank("min").over("key"))

    def mapped(read):
        data = rows(read)
        return data.repartition(by="key").map_batches(rank_in_key) if is_ours(data) else rank_in_key(data)

    def concatenated(read):
        both = [rows(read).filter(value > 1250), rows(read).filter(value < 100)]
        return (dl if is_ours(both[0]) else pl).concat(both)

    def flights(read):
        """With three airports, a route that has a third of the rows, and times in no order."""
        group = pl.col("group")
        return rows(read).with_columns(
            airport=pl.format("K{}", group % 3),
            route=pl.when(group < 333).then(0).otherwise(group),
            time=(pl.col("id").hash(5) % 10**9).cast(pl.Int64),
        )

    def window(expression, keys):
        return lambda read: flights(read).with_columns(result=expression.over(keys, order_by="time"))

    def as_of(read):
        left = flights(read)
        right = left.select("route", time=pl.col("id") * 50, other=value)
        if is_ours(left):
            return left.join_asof(right, on="time", by="route", tolerance=10**5)
        return left.sort("time").join_asof(  # The right side is in order already.
            right, on="time", by="route", tolerance=10**5, check_sortedness=False
        )

    def is_ours(data):
        return isinstance(data, dl.Dataset)

    return {
        "read_csv": lambda read: read("csv", folder / "csv" / "*").filter(value < 25),
        "read_ndjson": lambda read: read("ndjson", folder / "ndjson" / "*").filter(value < 25),
        "read_parquet": lambda read: rows(read).filter(value < 25),
        "collect": rows,
        "with_columns": lambda read: rows(read).with_columns(n=pl.col("text").str.len_chars() * value),
        "explode": lambda read: rows(read).select("id", both=pl.concat_list("key", "group")).explode("both"),
        "with_row_index": lambda read: rows(read).with_row_index().filter(value < 25),
        "concat": concatenated,
        "group_by few": lambda read: rows(read).group_by("group").agg(value.sum(), pl.len()),
        "group_by many": lambda read: rows(read).group_by("key").agg(value.sum(), pl.len()),
        "group_by median": lambda read: rows(read).group_by("text").agg(value.median()),
        "join small": lambda read: rows(read).join(read("parquet", folder / "small.parquet"), on="group"),
        "join large": lambda read: rows(read).join(rows(read).select(key="id", other=value), on="key"),
        "join anti": lambda read: rows(read).join(rows(read).select(id=key), on="id", how="anti"),
        "unique": lambda read: rows(read).unique("key", keep="first"),
        "sort": lambda read: rows(read).sort("value", "id"),
        "map_batches by key": mapped,
        "window all rows": lambda read: rows(read).with_columns(
            high=(value - value.mean()) / value.std() > 1
        ),
        "window mean": lambda read: rows(read).with_columns(high=value > value.mean().over("group") + 0.001),
        "window sum many": lambda read: rows(read).with_columns(sum=value.sum().over("key")),
        "window shift": window(value.shift(), "route"),
        "window shift many": window(value.shift(), "key"),
        "window rolling": window(value.shift().rolling_sum(20), "airport"),
        "window rolling by": window(value.rolling_max_by("time", "100000i"), "route"),
        "window cum_sum": window(value.cum_sum(), "airport"),
        "window rank": lambda read: flights(read).with_columns(rank=value.rank().over("route")),
        "join_asof": as_of,
        "method limit": lambda read: rows(read).filter(value < 250).limit(1_000_000),
        "method sort and limit": lambda read: rows(read).sort("value", "id").limit(1000),
        "method fill_null": lambda read: (
            rows(read).with_columns(pl.when(key % 7 > 0).then(value)).fill_null(30).filter(value < 25)
        ),
        "method validate small": lambda read: rows(read).join(
            read("parquet", folder / "small.parquet"), on="group", validate="m:1"
        ),
        "method validate large": lambda read: rows(read).join(
            rows(read).select(key="id", other=value), on="key", validate="m:1"
        ),
    }


def time_in_turn(query, ours, theirs, repeats: int):
    """The seconds of each run of each kind, and the last results."""
    runs = {
        "collected": lambda: query(ours).collect(),
        "polars": lambda: query(theirs).collect(),
        "kept": lambda: query(ours).materialize(),
    }
    seconds, results = {kind: [] for kind in runs}, {}
    for _ in range(repeats):
        results.clear()
        for kind, run in runs.items():
            started = time.perf_counter()
            results[kind] = run()
            seconds[kind].append(time.perf_counter() - started)
    return seconds, results["collected"], results["polars"]


def time_method(run, ours, theirs, repeats: int) -> dict:
    from polars.testing import assert_frame_equal

    seconds, answers = {"collected": [], "polars": []}, {}
    for _ in range(repeats):
        for kind, read in ("collected", ours), ("polars", theirs):
            started = time.perf_counter()
            answer = run(read)
            seconds[kind].append(time.perf_counter() - started)
            answers[kind] = answer()
        assert_frame_equal(*answers.values())
    return seconds


def report(name: str, rows: int, seconds: dict) -> None:
    medians = {f"{kind}_s": statistics.median(each) for kind, each in seconds.items()}
    print_figures({"operator": name, "rows": rows, **medians, "worst_s": max(seconds["collected"])})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000, 20_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", nargs="+", default=[""], help="parts of operators' names")
    parser.add_argument("--data", type=Path, help="a folder in which to keep the inputs for later runs")
    args = parser.parse_args()
    cores = args.nodes * args.slots
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])  # The cluster inherits it.
    os.environ["POLARS_MAX_THREADS"] = str(cores)  # Read when Polars is imported.
    import polars as pl

    import drumline as dl

    def our_reader(format, path):
        return getattr(dl, f"read_{format}")(path)

    def their_reader(format, path):
        return getattr(pl, f"scan_{format}")(path)

    def digest(frame, is_ordered):
        hashes = (frame.with_row_index("place") if is_ordered else frame).hash_rows()
        return frame.schema, frame.height, hashes.bitwise_xor()

    with tempfile.TemporaryDirectory() as scratch, local_cluster(args.nodes, args.slots, "2GB"), dl.connect():
        for rows in args.rows:
            if not (folder := (args.data or Path(scratch)) / str(rows)).exists():
                write_inputs(pl, folder, rows)
            for name, query in queries(pl, dl, folder).items():
                if not any(part in name for part in args.only):
                    continue
                seconds, ours, theirs = time_in_turn(query, our_reader, their_reader, args.repeats)
                if digest(ours, name == "sort") != digest(theirs, name == "sort"):
                    raise SystemExit(f"{name} on {rows} rows differs from Polars")
                report(name, rows, seconds)
            for name, run in method_cases(pl, dl, folder).items():
                if any(part in name for part in args.only):
                    report(name, rows, time_method(run, our_reader, their_reader, args.repeats))


if __name__ == "__main__":
    main()
