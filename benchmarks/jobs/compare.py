"""Run Drumline and its peers in turn, on fresh logs each round, and print one JSON line for each run.

python -m benchmarks.jobs.compare --peers PEERS_VENV/bin/python --baseline BASELINE_CHECKOUT > runs.jsonl
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from benchmarks.harness import NIGHTLY, ROOT, nightly_logs

# Some of the peers' servers listen on every interface, so they get a network with only loopback.
ISOLATED = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
TIME_POLARS = """
import json, sys, time
sys.path.append(sys.argv[1])
import reference
started = time.time()
reference.feature_rows(reference.Path(sys.argv[2]))
print(json.dumps({"prep_s": round(time.time() - started, 3)}))
"""


def commands(args: argparse.Namespace, seed: int) -> dict[str, list]:
    logs = nightly_logs(args.data, 8, seed)
    answer = json.loads((logs / "reference.json").read_text())

    same_logs = "--data", args.data, "--seed", seed

    def ours(*options: str) -> list:
        return script("jobs.nightly", *same_logs, *options)

    def peer(script: str, *options: object) -> list:
        return [*ISOLATED, args.peers, ROOT / "benchmarks" / "peers" / script, *options]

    def peer_job(script: str) -> list:
        return peer(script, logs, "--expect", answer["rows"], answer["fingerprint"])

    def script(name: str, *options: object) -> list:
        return [sys.executable, "-m", f"benchmarks.{name}", *options]

    gang = ["--workers=16", "--repeats=1"]
    return {
        "mpi": peer_job("limit_job.py"),
        "host": ours("--size=host", "--fault=kill"),
        "spark": peer_job("spark_job.py"),
        "ray": peer_job("ray_job.py"),
        # That tag has its scripts in one folder.
        "baseline": [
            args.baseline / ".venv/bin/python",
            args.baseline / "benchmarks/nightly.py",
            *same_logs,
            "--size=host",
        ],
        "prep": ours("--size=host", "--epochs=0"),
        "polars": [sys.executable, "-c", TIME_POLARS, NIGHTLY, logs],
        "host_6": ours("--size=host", "--epochs=6"),
        "tight": ours("--size=tight", "--epochs=6"),
        "rough": ours("--size=rough", "--epochs=6"),
        "pause": ours("--size=host", "--fault=pause", "--epochs=2", "--materialize"),
        "all_reduce": script("network.all_reduce", "--seconds=1"),
        "mpich": peer("allreduce.py", "mpich-tcp", "--seconds=1"),
        "gloo": peer("allreduce.py", "gloo-stock", "--seconds=1", "--ranks", 16, 11),
        "tasks": script("scale.tasks"),
        "ray_tasks": peer("ray_core.py"),
        "small_model": script("training.checkpoints", *gang),
        "large_model": script(
            "training.checkpoints", *gang, "--model-mb=100", "--epochs=1", "--epoch-steps=70", "--often=2"
        ),
        "second_job": script("jobs.second_job", f"--data={args.data}", f"--seed={seed}", "--epochs=1"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", help="all, by default")
    parser.add_argument("--peers", default=sys.executable, help="a Python that has peers/requirements.txt")
    parser.add_argument("--baseline", type=Path, default=Path("baseline"), help="7914183, with a .venv")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one round for each")
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    args = parser.parse_args()
    failed = False
    for seed in args.seeds:
        known = commands(args, seed)
        for case in args.cases or known:
            run = subprocess.run(list(map(str, known[case])), stdout=subprocess.PIPE, text=True)
            lines = [json.loads(line) for line in run.stdout.splitlines() if line.startswith("{")]
            if run.returncode:
                failed = True
                lines.append({"exit_code": run.returncode})
            for figures in lines:
                print(json.dumps({"case": case, "seed": seed} | figures), flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
