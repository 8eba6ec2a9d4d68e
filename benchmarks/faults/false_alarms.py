"""How often a live node is declared dead, under trouble that it would have outlasted.

`cpu` runs eight busy processes for each core. `loss` drops a share of every node's packets on their way to
the controller. `stalls` stops each node in turn for 0.2 to 1.4 s. Each needs network namespaces.
"""

import argparse
import itertools
import os
import subprocess
import time

from benchmarks.breakable import breakable_cluster
from benchmarks.harness import print_figures
from tests.faults.hosts import Hosts

STALLS_S = [0.2, 0.4, 0.6, 0.8, 1.0, 1.2, 1.4]


def crowd_cores(cluster: Hosts, args: argparse.Namespace) -> None:
    spin = ["timeout", str(args.seconds), "sh", "-c", "while :; do :; done"]
    for busy in [
        subprocess.Popen(spin, start_new_session=True) for _ in range(8 * len(os.sched_getaffinity(0)))
    ]:
        busy.wait()


def lose_packets(cluster: Hosts, args: argparse.Namespace) -> None:
    rule = f"type filter hook input priority 0; numgen random mod 100 < {args.loss_percent} drop;"
    cluster.namespace("c0").nft(f"table ip loss {{\nchain input {{ {rule} }}\n}}")
    time.sleep(args.seconds)
    cluster.namespace("c0").nft("delete table ip loss")


def stall_nodes(cluster: Hosts, args: argparse.Namespace) -> None:
    until = time.monotonic() + args.seconds
    for node, stall_s in zip(itertools.cycle(cluster.machines[1:]), itertools.cycle(STALLS_S)):
        if time.monotonic() > until:
            return
        cluster.pause(node)
        time.sleep(stall_s)
        cluster.resume(node)


TROUBLES = {"cpu": crowd_cores, "loss": lose_packets, "stalls": stall_nodes}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trouble", choices=TROUBLES)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--loss-percent", type=int, default=10)
    args = parser.parse_args()
    with breakable_cluster(Hosts, nodes=args.nodes, slots=1, memory="32MB") as cluster:
        TROUBLES[args.trouble](cluster.up(), args)
        deaths = sum(event["kind"] == "node died" for event in cluster.json("events"))
        print_figures(vars(args) | {"false_alarms": deaths})


if __name__ == "__main__":
    main()
