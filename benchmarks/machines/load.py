"""Send this machine's counters, once a second, to the machine that calls `run.py`. It runs until ended."""

import argparse
import contextlib
import json
import socket
import time
from collections import Counter
from pathlib import Path
from typing import TextIO

import psutil

PORT = 7460


class Workers:
    """The CPU time of a node's descendants, with those that have ended."""

    def __init__(self, node: psutil.Process | None) -> None:
        self._node, self._used = node, {}

    def seconds(self) -> float:
        with contextlib.suppress(psutil.Error):
            for process in self._node.children(recursive=True) if self._node else []:
                with contextlib.suppress(psutil.Error):
                    self._used[process] = sum(process.cpu_times()[:2])
        return sum(self._used.values())


def counters(node: psutil.Process | None) -> dict[str, float]:
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    lines = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line]
    tcp = dict(zip(*lines, strict=True))
    found = {
        "user": cpu.user + cpu.nice,
        "system": cpu.system + cpu.irq + cpu.softirq,
        "idle": cpu.idle,
        "iowait": cpu.iowait,
        "steal": cpu.steal,
        "read": disk.read_bytes,
        "written": disk.write_bytes,
        "received": max((link.bytes_recv for link in links), default=0),
        "sent": max((link.bytes_sent for link in links), default=0),
        "dials": int(tcp["ActiveOpens"]),
        "resent": int(tcp["RetransSegs"]),
    }
    with contextlib.suppress(psutil.Error):
        found["node"] = sum(node.cpu_times()[:2]) if node else 0
    return found


class Loads:
    """What the machines have used since it was last asked."""

    def __init__(self, host: str) -> None:
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((host, PORT))
        self._newest: dict[str, Counter] = {}
        self._told: dict[str, Counter] = {}

    def listen(self, log: TextIO | None = None) -> None:
        while True:
            machine, found = json.loads(self._socket.recv(2**12))
            self._newest[machine] = Counter(found)
            if log:
                print(json.dumps([machine, time.time(), found]), file=log)

    def line(self) -> str:
        """Each rate is the mean machine's, and then the busiest's."""
        before, self._told = self._told, dict(self._newest)
        used = [now - before[name] for name, now in self._told.items() if now != before.get(name, now)]
        if not used:
            return ""

        def rate(key: str, unit: float = 1) -> str:
            rates = [each[key] / each["at"] / unit for each in used]
            return f"{sum(rates) / len(rates):.0f}/{max(rates):.0f}"

        total = sum(used, Counter())
        kinds = "user", "system", "idle", "iowait", "steal"
        shares = " ".join(f"{kind} {total[kind] / sum(total[each] for each in kinds):.0%}" for kind in kinds)
        return (
            f"{shares} node {rate('node', 0.01)}% | MB/s link {rate('received', 1e6)} "
            f"read {rate('read', 1e6)} written {rate('written', 1e6)} | "
            f"dials {rate('dials')} resent {rate('resent')}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("--node", type=int, metavar="PID", help="this machine's node process")
    args = parser.parse_args()
    node = psutil.Process(args.node) if args.node else None
    workers = Workers(node)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            found = counters(node) | {"workers": workers.seconds(), "at": time.monotonic()}
            message = json.dumps([socket.gethostname(), found])
            sender.sendto(message.encode(), (args.host, PORT))
            time.sleep(1)


if __name__ == "__main__":
    main()
