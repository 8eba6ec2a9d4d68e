"""A member's CPU time for each row and batch, with lists, text and wide rows."""

import argparse
import time
from functools import partial
from unittest import mock

import numpy as np
import polars as pl

import drumline as dl
from benchmarks.harness import print_figures
from drumline.data import block_stream

ROWS = {"numbers": 3_000_000, "list": 1_500_000, "text": 1_500_000, "wide": 400_000}
EPOCHS = 3


def with_columns(kind: str, frame: pl.DataFrame) -> pl.DataFrame:
    rng, rows = np.random.default_rng(frame["id"][0]), frame.height
    numbers = (rng.zipf(1.3, (rows, 200 if kind == "wide" else 17)) % 10_000 / 4).astype(np.float32)
    if kind == "wide":
        return frame.hstack(pl.DataFrame(numbers, orient="row"))
    frame = frame.with_columns(x=numbers[:, 1:].copy(), y=numbers[:, 0])
    if kind == "list":
        links = pl.Series(rng.integers(0, 30_000, (rows, 39), np.int32)).arr.to_list()
        return frame.with_columns(links=pl.lit(links).list.head(pl.lit(rng.integers(1, 40, rows))))
    names = ["route", "vehicle"] if kind == "text" else []
    return frame.with_columns(
        **{name: pl.format(name + "-{}", pl.Series(rng.integers(0, 90_000, rows))) for name in names}
    )


def consume(gang: dl.Gang, batch_size: int, options: dict) -> tuple[int, np.ndarray]:
    total, spent = 0, []
    for epoch in gang.epochs(EPOCHS):
        began = time.thread_time()
        for batch in epoch.batches(batch_size, **options):
            spent += [time.thread_time() - began] * (epoch.index > 0)
            total += int(batch["id"].sum())
            began = time.thread_time()
    return total, np.array(spent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=list(ROWS))
    parser.add_argument("--batch", type=int, default=2048)
    parser.add_argument("--offsets", action="store_true", help='pass lists="offsets"')
    parser.add_argument("--compress", action="store_true", help="as between machines")
    args = parser.parse_args()
    fit = partial(consume, batch_size=args.batch, options={"lists": "offsets"} if args.offsets else {})
    if args.compress:
        mock.patch.object(block_stream, "RAW_SHARE", 0).start()
    with dl.connect(nodes=2, slots=2, memory="1GB"):
        for kind in args.kinds:
            rows = dl.range(count := ROWS[kind], 32).map_batches(partial(with_columns, kind))
            [(total, spent)] = dl.train(fit, rows, workers=1).values
            assert total == EPOCHS * count * (count - 1) // 2
            median, p99 = np.percentile(spent, [50, 99]) * 1e3
            row_ns = spent.sum() / (EPOCHS - 1) / count * 1e9
            print_figures({"kind": kind, "row_ns": row_ns, "median_ms": median, "p99_ms": p99})


if __name__ == "__main__":
    main()
