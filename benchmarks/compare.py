"""Run Drumline and its peers in turn, on fresh logs each round, and print one JSON line for each run.

python benchmarks/compare.py --peers PEERS_VENV/bin/python --baseline BASELINE_CHECKOUT > runs.jsonl
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

from harness import nightly_logs

HERE = Path(__file__).resolve().parent
# Some of the peers' servers listen on every interface, so they get a network with only loopback.
ISOLATED = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def commands(args: argparse.Namespace, seed: int) -> dict[str, list]:
    logs = nightly_logs(args.data, 8, seed)
    answer = json.loads((logs / "reference.json").read_text())

    def ours(*options: str, folder: Path = HERE) -> list:
        return [sys.executable, folder / "nightly.py", "--data", args.data, "--seed", seed, *options]

    def peer(script: str, *options: object) -> list:
        return [*ISOLATED, args.peers, HERE / "peers" / script, *options]

    def peer_job(script: str) -> list:
        return peer(script, logs, "--expect", answer["rows"], answer["fingerprint"])

    return {
        "mpi": peer_job("limit_job.py"),
        "host": ours("--size=host", "--fault=kill"),
        "spark": peer_job("spark_job.py"),
        "ray": peer_job("ray_job.py"),
        "baseline": ours("--size=host", folder=args.baseline / "benchmarks"),
        "pause": ours("--size=host", "--fault=pause", "--epochs=5", "--materialize"),
        "rough": ours("--size=rough"),
        "all_reduce": [sys.executable, HERE / "all_reduce.py", "--seconds=1"],
        "mpich": peer("allreduce.py", "mpich-tcp", "--seconds=1"),
        "gloo": peer("allreduce.py", "gloo-stock", "--seconds=1", "--ranks=16"),
        "tasks": [sys.executable, HERE / "tasks.py"],
        "ray_tasks": peer("ray_core.py"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", help="all, by default")
    parser.add_argument("--peers", default=sys.executable, help="a Python that has peers/requirements.txt")
    parser.add_argument("--baseline", type=Path, default=Path("baseline"), help="a checkout of that tag")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one round for each")
    parser.add_argument("--data", type=Path, default=Path("data"), help="where generated logs are kept")
    args = parser.parse_args()
    for seed in args.seeds:
        known = commands(args, seed)
        for case in args.cases or known:
            source = {"PYTHONPATH": str(args.baseline.resolve() / "src")} if case == "baseline" else {}
            output = subprocess.check_output(list(map(str, known[case])), env=os.environ | source, text=True)
            for line in output.splitlines():
                if line.startswith("{"):
                    print(json.dumps({"case": case, "seed": seed} | json.loads(line)), flush=True)


if __name__ == "__main__":
    main()
