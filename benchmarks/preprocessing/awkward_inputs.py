"""Hot keys, one huge file, 100,000 tiny files and a thousandfold expansion, on small stores.

    python -m benchmarks.preprocessing.awkward_inputs [--rows 30000000] [--only hot] [--data FOLDER]

Checks each answer, and prints its time and the peak memory of the largest node and of this program. A node's
memory is the proportional set size of its process group, store included, sampled from outside. That depends
on how full the store is, so what it holds beside the store is printed too. Promise 5 allows 150 MB for that.
"""

import argparse
import contextlib
import tempfile
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path

import polars as pl
import psutil
import pyarrow.parquet as pq

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status

TINY_FILES = 100_000
c = pl.col


def table(numbers):
    """A third of the rows have the key -1, and the others a key of their own."""
    key = pl.when(c("id") % 3 == 0).then(-1).otherwise("id")
    return numbers.with_columns(key=key, text=c("id").cast(pl.String).str.pad_start(24, "x"))


def write_inputs(folder: Path, rows: int) -> None:
    folder.mkdir(parents=True)
    whole = table(pl.select(id=pl.int_range(rows)).lazy())
    whole.sink_csv(folder / "huge.csv")
    whole.sink_ndjson(folder / "huge.ndjson")
    whole.sink_parquet(folder / "huge.parquet")
    whole.sink_parquet(folder / "one_group.parquet", row_group_size=rows)
    write_with_arrow(folder, rows)
    for format in ("csv", "parquet"):
        (folder / format).mkdir()
        for at in range(TINY_FILES):
            getattr(pl.DataFrame({"id": [at]}), f"write_{format}")(folder / format / f"{at:06}.{format}")


def write_with_arrow(folder: Path, rows: int) -> None:
    """One row group each: of 100 columns, and with a giant dictionary of texts in random order."""
    wide = pl.select(id=pl.int_range(rows // 30))
    wide = wide.with_columns(c("id").hash(seed).alias(f"c{seed}") % 2**20 for seed in range(99))
    pq.write_table(wide.to_arrow(), folder / "wide.parquet", row_group_size=rows)
    texts = pl.select(id=pl.int_range(rows // 3))
    texts = texts.with_columns(text=(c("id").hash() % (rows // 5)).hash().cast(pl.String))
    pq.write_table(
        texts.to_arrow(),
        folder / "texts.parquet",
        row_group_size=rows,
        use_dictionary=["text"],
        dictionary_pagesize_limit=2**30,
    )


def cases(folder: Path, rows: int) -> dict:
    """For each case, a function and what it must return."""
    data, hot_rows = table(dl.range(rows)), len(range(0, rows, 3))

    def total(dataset):
        """Reads every column."""
        sums = dataset.group_by(pl.lit(0)).agg(c("id").sum(), pl.exclude("id").null_count())
        return sums.collect()["id"].item()

    def of_hot_key(aggregate, **columns):
        groups = data.with_columns(**columns).group_by("key").agg(value=aggregate)
        groups = groups.with_row_index()  # Which keeps the filter here.
        return groups.filter(key=-1).collect()["value"].item()

    def last_of(window):
        """The hot key's greatest result."""
        results = data.with_columns(value=window.over("key", order_by="id")).filter(key=-1)
        return results.select(c("value").max(), c("text").null_count()).collect()["value"].item()

    def is_sorted():
        last, count = (-2, 0), 0
        for frame in data.sort("key").iter_batches():
            if not (frame["key"].is_sorted() and last < frame["key", "id"].row(0)):
                return False
            last, count = frame["key", "id"].row(-1), count + frame.height
        return count == rows

    def sorted_by_length():
        """One row in 500 has nearly all the bytes, and they sort together."""
        length = pl.when(c("id") % 500 == 0).then(20_000).otherwise(1)
        texts = dl.range(rows // 2, rows // 40_000).with_columns(text=pl.lit("x").str.pad_start(length, "x"))
        return total(texts.sort(length))

    def refusal():
        try:
            return data.repartition(by="key").map_batches(lambda frame: frame.head(1)).count()
        except dl.OutOfSpaceError as error:
            return "'key': -1" in str(error)

    def expand(frame):
        return table(frame.select(id=pl.int_ranges(c("id") * 1000, c("id") * 1000 + 1000)).explode("id"))

    def exploded(seeds):
        return seeds.with_columns(id=pl.int_ranges(c("id") * 1000, c("id") * 1000 + 1000)).explode("id")

    def multiplied(seeds):
        pairs = seeds.with_columns(key=0).join(dl.range(1000).select(low="id").with_columns(key=0), on="key")
        return pairs.with_columns(id=c("id") * 1000 + c("low"))

    def in_parts(frame):
        return map(expand, frame.iter_slices(100))

    seeds = dl.range(rows // 1000)
    by_key = seeds.with_columns(seed="id").repartition(by="seed")
    expansions = {
        "explode after blocks=": exploded(dl.range(rows // 1000, blocks=1)),
        "explode after repartition": exploded(seeds.repartition(1)),
        "explode after by=": exploded(by_key),
        "explode between by= and a function": exploded(by_key).map_batches(lambda frame: frame),
        "explode after a function": exploded(seeds.map_batches(lambda frame: frame)),
        "multiplying join after by=": multiplied(by_key),
        "yielding function after by=": by_key.map_batches(in_parts),
    }
    others = dl.range(rows + 1).select(key=c("id") - 1, other=c("id"))
    ids, expanded = sum(range(rows)), rows // 1000 * 1000
    return {
        "hot join": (lambda: total(data.join(others, on="key")), ids),
        "hot full join": (lambda: total(data.join(others, on="key", how="full")), ids),
        "hot sum": (lambda: of_hot_key(c("id").sum()), sum(range(0, rows, 3))),
        "hot median": (lambda: of_hot_key(c("id").median()), (hot_rows - 1) * 1.5),
        "hot n_unique": (lambda: of_hot_key(c("text").n_unique()), hot_rows),
        "hot top_k": (lambda: of_hot_key(c("id").top_k(2).min()), (hot_rows - 2) * 3),
        "hot mode": (
            lambda: of_hot_key(c("mostly").mode().first(), mostly=c("id").clip(upper_bound=rows - 9)),
            rows - 9,
        ),
        "hot rank in agg": (lambda: of_hot_key(c("id").rank().mean()), (hot_rows + 1) / 2),
        "hot filter by rank": (lambda: of_hot_key(c("id").filter(c("id").rank() <= 2)).to_list(), [0, 3]),
        "hot spearman": (lambda: round(of_hot_key(pl.corr("id", -c("id"), method="spearman")), 9), -1),
        "hot cum_sum": (lambda: last_of(c("id").cum_sum()), sum(range(0, rows, 3))),
        "hot shift": (lambda: last_of(c("id").shift()), (hot_rows - 2) * 3),
        "hot rank": (lambda: last_of(c("id").rank()), hot_rows),
        "hot as-of join": (
            lambda: total(
                data.drop("id").with_row_index("at").join_asof(data.with_row_index("at"), on="at", by="key")
            ),
            ids,
        ),
        "hot sort": (is_sorted, True),
        "wide sort": (sorted_by_length, sum(range(rows // 2))),
        "hot unique": (lambda: total(data.unique("key")), ids - sum(range(0, rows, 3))),
        "hot unique none": (lambda: total(data.unique("key", keep="none")), ids - sum(range(0, rows, 3))),
        "hot repartition": (refusal, True),
        "huge csv": (lambda: total(dl.read_csv(folder / "huge.csv")), ids),
        "huge ndjson": (lambda: total(dl.read_ndjson(folder / "huge.ndjson")), ids),
        "huge parquet": (lambda: total(dl.read_parquet(folder / "huge.parquet")), ids),
        "huge row group": (lambda: total(dl.read_parquet(folder / "one_group.parquet")), ids),
        "huge row group of texts": (
            lambda: total(dl.read_parquet(folder / "texts.parquet")),
            sum(range(rows // 3)),
        ),
        "wide row group": (lambda: total(dl.read_parquet(folder / "wide.parquet")), sum(range(rows // 30))),
        "tiny csv": (lambda: total(dl.read_csv(folder / "csv")), sum(range(TINY_FILES))),
        "tiny parquet": (lambda: total(dl.read_parquet(folder / "parquet")), sum(range(TINY_FILES))),
        "expand": (lambda: total(seeds.map_batches(expand).repartition(by="id")), sum(range(expanded))),
        **{name: (partial(total, each), sum(range(expanded))) for name, each in expansions.items()},
    }


def kilobytes_of(processes: list[psutil.Process]) -> Counter:
    """The kernel's totals of each kind of memory."""
    totals = Counter()
    for process in processes:
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]:
                name, amount, _ = line.split()
                totals[name.rstrip(":")] += int(amount)
    return totals


@contextlib.contextmanager
def peak_memory(leaders: list[int]):
    """Yields a dict that holds, afterwards, the most that any one of these process trees held."""
    peaks, done = {"node_mb": 0, "beside_store_mb": 0, "program_mb": 0}, threading.Event()

    def note(name: str, kilobytes: int) -> None:
        peaks[name] = max(peaks[name], kilobytes >> 10)

    def sample() -> None:
        while not done.wait(0.05):
            for leader in map(psutil.Process, leaders):
                held = kilobytes_of([leader, *leader.children(recursive=True)])
                note("node_mb", held["Pss"])
                note("beside_store_mb", held["Pss"] - held["Pss_Shmem"])
            note("program_mb", kilobytes_of([psutil.Process()])["Pss"])

    (sampler := threading.Thread(target=sample)).start()
    try:
        yield peaks
    finally:
        done.set()
        sampler.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="64MB")
    parser.add_argument("--only", nargs="+", default=[""], help="parts of cases' names")
    parser.add_argument("--data", type=Path, help="a folder in which to keep the inputs for later runs")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, local_cluster(args.nodes, 1, args.memory), dl.connect():
        if not (folder := (args.data or Path(scratch)) / str(args.rows)).exists():
            write_inputs(folder, args.rows)
        leaders = [node["pid"] for node in status()["nodes"]]
        dl.range(1000, blocks=4 * args.nodes).collect()  # So that no case pays for the first query.
        for name, (run, expected) in cases(folder, args.rows).items():
            if any(part in name for part in args.only):
                with peak_memory(leaders) as peaks:
                    started = time.perf_counter()
                    if (result := run()) != expected:
                        raise SystemExit(f"{name} gave {result}, not {expected}")
                    seconds = time.perf_counter() - started
                print_figures({"case": name, "seconds": seconds, **peaks})


if __name__ == "__main__":
    main()
