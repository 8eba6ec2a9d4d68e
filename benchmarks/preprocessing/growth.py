"""How time and memory grow with ten times the rows, or the columns, when keys are hot or null.

    python -m benchmarks.preprocessing.growth [--rows 3000000] [--columns 4] [--only join]

A case first runs untimed, so that no size pays for starting executors. The first size is short, so it is the
median of three runs. Each answer is checked against Polars. Memory is measured as in `awkward_inputs`.
"""

import argparse
import contextlib
import time
from functools import partial
from operator import itemgetter

import polars as pl
import psutil
from polars.testing import assert_frame_equal

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status
from benchmarks.preprocessing.awkward_inputs import peak_memory

c = pl.col
VALUES = pl.selectors.starts_with("v")


def values(columns, prefix):
    return {f"{prefix}{at}": c("id") * (7919 + at) % 10_007 for at in range(columns)}


def table(numbers, columns, hot, prefix="v"):
    """Half of the rows have the key `hot`, and the others share theirs in pairs."""
    key = pl.when(c("id") % 2 == 0).then(c("id") // 4).otherwise(hot)
    return numbers.select(k=key, **values(columns, prefix))


def join(how, hot, numbers, columns):
    sides = table(numbers(), columns, hot), table(numbers(), columns, hot, "w")
    return sides[0].join(sides[1], on="k", how=how)


def pairs(how, numbers, columns, only_hot=False):
    """Of n rows, 2√n on each side have one key. It makes 4n pairs, so the result grows as the input does."""
    is_hot = c("id") - c("id").sqrt().cast(pl.Int64) ** 2 < 2
    rows = numbers().filter(is_hot) if only_hot else numbers()
    key = pl.when(is_hot).then(-1).otherwise("id")
    left, right = (rows.select(k=key, **values(columns, prefix)) for prefix in "vw")
    return left.join(right, on="k", how=how)


def hot_right_side(how, numbers, columns):
    """The right side's hot key has one partner."""
    left = numbers().select(k=c("id") - 1, **values(columns, "v"))
    return left.join(table(numbers(), columns, -1, "w"), on="k", how=how)


def asof(numbers, columns):
    key = pl.when(c("id") % 2 == 0).then(c("id") % 1000).otherwise(-1)
    left, right = (numbers().select("id", k=key, **values(columns, prefix)) for prefix in "vw")
    return left.join_asof(right, on="id", by="k", check_sortedness=False)


def aggregate(expression, numbers, columns):
    hot = table(numbers(), columns, None).with_columns(c("k") % 1000)
    return hot.group_by("k").agg(expression)


def keep_none(numbers, columns):
    return table(numbers().filter(c("id") % 8 > 0), columns, None).unique("k", keep="none")


def chain(numbers, columns):
    """Five joins with a side of 7 MB each, for each two columns."""
    rows = numbers().select(k=c("id") % 500_000)
    for at in range(5 * columns // 2):
        rows = rows.join(numbers(450_000).select(k="id", v=c("id") + at), on="k", how="left")
        rows = rows.select("k", total=pl.sum_horizontal(pl.exclude("k")) % 1009)
    return rows


CASES = {
    **{f"null {how} join": partial(join, how, None) for how in ("inner", "left", "full", "anti")},
    "hot semi join": partial(join, "semi", -1),
    **{f"hot pairs, {how} join": partial(pairs, how) for how in ("inner", "full")},
    "hot pairs, small sides": partial(pairs, "inner", only_hot=True),
    **{f"hot right side, {how} join": partial(hot_right_side, how) for how in ("left", "full")},
    "hot as-of join": asof,
    "hot mean": partial(aggregate, VALUES.mean()),
    "hot median": partial(aggregate, VALUES.median()),
    "hot n_unique": partial(aggregate, VALUES.n_unique()),
    "hot skew": partial(aggregate, VALUES.skew()),
    "hot unique": lambda numbers, columns: table(numbers(), columns, None).unique("k", keep="first"),
    "hot keep none": keep_none,
    "hot sort": lambda numbers, columns: table(numbers(), columns, None).sort("k").with_row_index(),
    "broadcast chain": chain,
}


def summary(rows, **options):
    sums = rows.group_by(pl.lit(0).alias("all")).agg(pl.all().cast(pl.Float64).sum(), pl.len())
    return sums.collect(**options)


def cpu_seconds(leaders):
    """Of the nodes' processes, with those that have ended. A busy host sways it less than the clock."""
    seconds = 0
    for top in map(psutil.Process, leaders):
        for process in [top, *top.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                seconds += sum(process.cpu_times()[:4])
    return seconds


def measure(case, rows, columns, leaders):
    cpu_before = cpu_seconds(leaders)
    with peak_memory(leaders) as peaks:
        started = time.perf_counter()
        answer = summary(case(lambda count=rows: dl.range(count), columns))
        seconds = time.perf_counter() - started
    return {"answer": answer, "seconds": seconds, "cpu": cpu_seconds(leaders) - cpu_before, **peaks}


def check(answer, case, rows, columns):
    in_polars = case(lambda count=rows: pl.LazyFrame().select(id=pl.int_range(count)), columns)
    assert_frame_equal(answer, summary(in_polars, engine="streaming"), rel_tol=1e-9)


def growth(case, rows, columns, leaders):
    run = partial(measure, case, leaders=leaders)
    run(rows, columns)
    first = sorted((run(rows, columns) for _ in range(3)), key=itemgetter("seconds"))[1]
    sizes = {"rows": (10 * rows, columns), "columns": (rows, 10 * columns)}
    grown = {name: run(*size) for name, size in sizes.items()}

    # Only now, because executors would end while Polars works.
    check(first["answer"], case, rows, columns)
    figures = {name: first[name] for name in ("seconds", "node_mb", "beside_store_mb")}
    for name, more in grown.items():
        check(more["answer"], case, *sizes[name])
        figures |= {
            f"{name}_time_ratio": more["seconds"] / first["seconds"],
            f"{name}_cpu_ratio": more["cpu"] / first["cpu"],
            f"{name}_busy_cores": more["cpu"] / more["seconds"],
            f"{name}_node_mb": more["node_mb"],
            f"{name}_beside_store_mb": more["beside_store_mb"],
        }
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--columns", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--only", nargs="+", default=[""], help="parts of cases' names")
    args = parser.parse_args()
    with local_cluster(args.nodes, 1, "64MB"), dl.connect():
        leaders = [node["pid"] for node in status()["nodes"]]
        for name in [name for name in CASES if any(part in name for part in args.only)]:
            print_figures({"case": name, **growth(CASES[name], args.rows, args.columns, leaders)})


if __name__ == "__main__":
    main()
