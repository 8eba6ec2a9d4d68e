"""The room that a skewed join takes on its way to a gang: the peak of stores and disks, over the rows' bytes.

A third of the clicks have one key, and the rows hardly compress. Every epoch's rows are checked.
"""

import argparse
import threading
from contextlib import ExitStack
from functools import partial
from unittest import mock

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import local_cluster, print_figures, status
from drumline.data import block_stream
from drumline.data.planner import sizes
from drumline.data.scheduler.executors import Engine
from drumline.runtime.nodes.health import NodeHealth

ID, VALUES = pl.col("id"), 4
ROW_BYTES, CLICKS_PER_USER = 8 * (2 + 2 * VALUES), 8


def joined(count: int) -> dl.Dataset:
    users = count // CLICKS_PER_USER
    user = pl.when(ID % 3 == 0).then(0).otherwise((ID.hash() % users).cast(pl.Int64))
    clicks = dl.range(count, 64).with_columns(user=user, **{f"c{at}": ID.hash(at) for at in range(VALUES)})
    people = dl.range(users, 16).select(user=ID, **{f"u{at}": ID.hash(at) for at in range(VALUES)})
    return clicks.join(people, on="user")


def fit(gang: dl.Gang, epochs: int) -> int:
    gang.track(total=(total := np.zeros(1, np.int64)))
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(4096):
            total += gang.all_reduce(np.array([batch["id"].sum()]))
    return int(total[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=1, help="of joined rows")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="64MB", help="of each store")
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--copies", action="store_true", help="as while machines keep being lost")
    args = parser.parse_args()
    count, used, is_over = int(args.gb * 1e9) // ROW_BYTES, [0], threading.Event()
    sizes.BROADCAST_BYTES, Engine._should_compress = (
        -1,
        lambda _: True,
    )  # As with large sides on many machines.

    def watch() -> None:
        while not is_over.wait(0.2):
            used.append(sum(node["store_bytes"] + node["spilled_bytes"] for node in status()["nodes"]))

    with local_cluster(args.nodes, 1, args.memory), ExitStack() as stack:
        if args.copies:
            stack.enter_context(mock.patch.object(NodeHealth, "is_churning", lambda *_: True))
            stack.enter_context(mock.patch.object(block_stream, "copies_pay", lambda *_: True))
        dl.connect()
        (watcher := threading.Thread(target=watch)).start()
        stack.callback(watcher.join)
        stack.callback(is_over.set)
        totals = dl.train(partial(fit, epochs=args.epochs), joined(count), workers=2).values
    if totals != [args.epochs * count * (count - 1) // 2] * 2:
        raise SystemExit(f"wrong answer: {totals}")
    print_figures({"peak_gb": max(used) / 1e9, "room": max(used) / (count * ROW_BYTES)})


if __name__ == "__main__":
    main()
