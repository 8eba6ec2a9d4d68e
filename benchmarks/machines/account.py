"""Say where a run's time went, from the folder that `run.py --trace` filled."""

import argparse
import json
from pathlib import Path

import numpy as np
import polars as pl

CORE_STATES = "user", "system", "idle", "iowait", "steal"


def lines(path: Path) -> list:
    return [json.loads(line) for line in path.read_text().splitlines()]


def growth(samples: pl.DataFrame, start: float, stop: float) -> dict[str, float]:
    times = samples["time"].to_numpy()
    return {each.name: np.ptp(np.interp([start, stop], times, each)) for each in samples.drop("machine")}


class Trace:
    """Times are in seconds since the program's first line."""

    def __init__(self, folder: Path) -> None:
        seconds = lines(folder / "tasks.jsonl")
        self.began = seconds[0]["started"]
        self.driver = np.array([(each["at"] - self.began, each["cpu"]) for each in seconds]).T
        names = "group", "name", "node", "tasks", "start", "end"
        calls = pl.DataFrame([call for each in seconds for call in each["calls"]], names, orient="row")
        self.calls = calls.with_columns(pl.col("start", "end") - self.began)
        loads = [
            {"machine": machine, "time": at - self.began, **found}
            for machine, at, found in lines(folder / "loads.jsonl")
        ]
        self.loads = pl.DataFrame(loads).partition_by("machine", as_dict=True)
        self.slots = {node["id"]: node["slots"] for node in lines(folder / "status.jsonl")[0][1]["nodes"]}

    def use(self, start: float, stop: float) -> dict[str, float]:
        """Shares of all cores. A call that is under way and uses no core waits, mostly for its input."""
        used = (
            pl.DataFrame([growth(each, start, stop) for each in self.loads.values()]).sum().row(0, named=True)
        )
        cores = sum(used[state] for state in CORE_STATES)
        overlap = pl.col("end").clip(start, stop) - pl.col("start").clip(start, stop)
        in_calls = self.calls.select(overlap.sum()).item() / sum(self.slots.values()) / (stop - start)
        shares = {name: used[name] / cores for name in ("workers", "node", "iowait", "steal", "idle")}
        return shares | {
            "other": (used["user"] + used["system"] - used["workers"] - used["node"]) / cores,
            "no call": 1 - in_calls,
            "driver": np.ptp(np.interp([start, stop], *self.driver)) / (stop - start),
            "sent GB": used["sent"] / 1e9,
            "written GB": used["written"] / 1e9,
        }


def stage(trace: Trace, calls: pl.DataFrame) -> dict:
    """A task counts at the end of its first call that ended. Repeats after a loss are left out."""
    seconds = pl.col("end") - pl.col("start")
    each = calls.with_columns(seconds=seconds / pl.col("tasks").list.len()).explode("tasks")
    each = each.sort("end").unique("tasks", keep="first", maintain_order=True)
    machines = (
        each.group_by("node").agg(pl.col("end").max(), pl.len(), pl.col("seconds").median()).sort("end")
    )
    machines = machines.with_columns(pl.col("len") / pl.col("node").replace_strict(trace.slots))
    start, most = calls["start"].min(), machines["end"].quantile(0.9)
    last = machines.tail(5)
    return {
        "stage": calls["name"][0][-32:],
        "tasks": len(each),
        "start": start,
        "half": machines["end"].median(),
        "90%": most,
        "last": machines["end"].max(),
        "task ms": each["seconds"].median() * 1e3,
        "p99 ms": each["seconds"].quantile(0.99) * 1e3,
        **trace.use(start, most),
        "last five: pace": last["seconds"].median() / machines["seconds"].median(),
        "tasks a slot": last["len"].mean() / machines["len"].median(),
    }


def steps(path: Path) -> dict:
    """Over the steps that every rank which has at least half of them took part in."""
    stored = np.load(path)
    machines = stored["machines"]
    ranks = {rank: stored[str(rank)].astype(float) for rank in range(len(machines))}
    longest = max(map(len, ranks.values()))
    ranks = {rank: times for rank, times in ranks.items() if len(times) >= longest / 2}
    count = min(map(len, ranks.values()))
    rows, work, exchange = np.array([times[-count:] for times in ranks.values()]).transpose(2, 0, 1)
    took, own = stored["took"].astype(float), rows + work
    _, times_last = np.unique(machines[list(ranks)][own.argmax(axis=0)], return_counts=True)
    return {
        "ranks": len(ranks),
        "steps": count,
        "machines": len(set(machines)),
        "mean": took.mean(),
        "median": np.median(took),
        "p99": np.percentile(took, 99),
        "update and rows": rows.mean(),
        "arithmetic": work.mean(),
        "half ready": np.median(own, axis=0).mean(),
        "90% ready": np.percentile(own, 90, axis=0).mean(),
        "last ready": own.max(axis=0).mean(),
        "the last one's update and rows": np.take_along_axis(rows, own.argmax(axis=0)[None], 0).mean(),
        "shortest wait for the sum": exchange.min(axis=0).mean(),
        "share of the five that were last most": np.sort(times_last)[-5:].sum() / count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    trace = Trace(folder)
    stages = [stage(trace, calls) for calls in trace.calls.partition_by("group") if len(calls) > 1]
    with pl.Config(
        tbl_formatting="MARKDOWN", tbl_cols=-1, tbl_rows=-1, tbl_width_chars=-1, float_precision=2
    ):
        print(pl.DataFrame(stages).sort("start"))
        print(pl.DataFrame([steps(folder / "steps.npz")]))


if __name__ == "__main__":
    main()
