"""Judges what `client.py` recorded: `python -m tests.faults.audit.verdict FOLDER SEED [--partial]`

FOLDER has a copy of each machine's $AUDIT_RECORD, at any depth. The clean runs are made on this host.
"""

import argparse
import contextlib
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tests.faults.audit import client, programs
from tests.faults.audit.judge import PROMISES, Record, breaches, done_once
from tests.support.cluster import Cluster

SKEW_S = 0.1


def clean_runs(root, seed):
    records = {name: Record(root / name) for name in client.runs_for(seed)}
    with contextlib.redirect_stdout(None), contextlib.closing(Cluster(root)) as cluster:
        cluster.up(nodes=2, slots=4, memory="256MB")
        for name, (workers, _) in client.runs_for(seed).items():
            variables = client.variables_for(seed) | {"RECORD": records[name].folder}
            options = [f"--env={name}={value}" for name, value in variables.items()]
            words = "train", name, workers, client.STEPS, 1
            cluster.start_cli("submit", *options, programs.__file__, "--", *words).wait(600)
    return {name: record.refresh() for name, record in records.items()}


def ended_well(record, clean):
    if record["submitted"] and [each["code"] for each in record["exited"]] != [0]:
        yield f"the job ended with {record['exited']}"
    results = record["trained"] + record["counted"] + record["urgent"]
    if (clean or record["submitted"]) and not (results or (record.is_partial and record["exited"])):
        yield "the job has no result to judge"


def main(folder, seed, is_partial):
    with tempfile.TemporaryDirectory() as root:
        cleans = clean_runs(Path(root), seed)
    is_broken = False
    for name in (
        *client.runs_for(seed),
        *client.LEDGERS,
        *(f"urgent-{name}" for name in client.runs_for(seed)),
    ):
        record = Record(folder, f"**/{seed}/{name}/*.jsonl", SKEW_S, is_partial)
        found = breaches(
            record, cleans.get(name), (*(PROMISES if name in cleans else [done_once]), ended_well)
        )
        kinds = "got", "loaded", "once", "drained", "undrained", "urgent", "trained", "restored"
        seen = Counter({kind: len(record[kind]) for kind in kinds})
        seen.update(
            event["kind"]
            for each in record["event"]
            if (event := each["event"])["time"] > record["submitted"][0]["at"]
        )
        print("FAIL" if found else "PASS", name, dict(+seen), *found.items(), sep="\n    ")
        is_broken |= bool(found)
    return is_broken


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("--partial", action="store_true", help="a destroyed machine's folder is missing")
    sys.exit(main(*vars(parser.parse_args()).values()))
