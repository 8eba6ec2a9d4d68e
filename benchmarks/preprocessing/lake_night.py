"""The CPU time and requests of the nightly job's preprocessing at the size `lake`, beside one Polars process.

Both read the last 28 of 365 days from one local S3, in turns. The store's own CPU time is left out.
"""

import argparse
import importlib
import json
import os
import sys
import time
from pathlib import Path

from benchmarks.harness import local_cluster, nightly_logs, print_figures
from benchmarks.jobs.nightly import SIZES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    parser.add_argument("--repeats", type=int, default=3)
    for field, kind in ("gb", float), ("nodes", int), ("slots", int), ("memory", str):
        parser.add_argument(f"--{field}", type=kind, help="instead of the size's")
    args, size = parser.parse_args(), SIZES["lake"]
    size = size._replace(**{field: value for field in size._fields if (value := getattr(args, field, None))})
    os.environ["POLARS_MAX_THREADS"] = str(size.nodes * size.slots)  # Read when Polars is imported.
    import polars as pl

    import drumline as dl
    from benchmarks.local_s3 import FIRST_DAY, TABLE, counted, daily_files, local_s3
    from benchmarks.training.scattering import cpu_s

    nightly, reference = map(importlib.import_module, ("nightly", "reference"))  # Of the example.
    logs, in_window = nightly_logs(args.data, size.gb, 0), pl.col("day") >= FIRST_DAY
    expected = json.loads((logs / "reference.json").read_text())

    def ours(options: dict) -> dl.Dataset:
        days = dl.read_parquet(TABLE, storage_options=options).filter(in_window)
        return nightly.feature_rows(str(logs), days).materialize()

    def theirs(options: dict) -> pl.DataFrame:
        days = pl.scan_parquet(f"{TABLE}/", storage_options=options, credential_provider=None)
        return reference.feature_rows(logs, days.filter(in_window))

    with (
        local_s3(daily_files(logs)) as options,
        local_cluster(size.nodes, size.slots, size.memory),
        dl.connect(),
    ):
        proxied, counts = counted(options)
        for name, make in ("drumline", ours), ("polars", theirs):  # This also starts the executors.
            counts.clear()
            ids = make(proxied).select("row_id")
            print_figures({"system": name, **counts})
            ids = (ids.collect() if make is ours else ids)["row_id"].to_numpy()
            if (len(ids), reference.fingerprint(ids)) != (expected["rows"], expected["fingerprint"]):
                sys.exit(f"{name} has other rows than the reference")
        for _ in range(args.repeats):
            figures = {}
            for name, make, clock in ("drumline", ours, cpu_s), ("polars", theirs, time.process_time):
                before, began = clock(), time.monotonic()
                make(options)
                figures |= {f"{name}_s": time.monotonic() - began, f"{name}_cpu_s": clock() - before}
            print_figures(figures | {"cpu_over_polars": figures["drumline_cpu_s"] / figures["polars_cpu_s"]})


if __name__ == "__main__":
    main()
