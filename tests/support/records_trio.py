"""Three real record hosts with their etcd members, and a check of all that they have reported."""

import json
import os
import shutil
import signal
import sys
from pathlib import Path

from drumline.launch import ports
from tests.support.processes import Program, clean_environment
from tests.support.waiting import wait_for

IDS = ("c0", "c1", "c2")
TOKEN = "5ec2e7" * 8


class Trio:
    def __init__(self, root):
        self.root = Path(root)
        self.addresses = ports.choose_addresses(3)
        self._claim = ports.claim(self.addresses)
        self.hosts = {}
        self._lives = []

    def start(self, *ids):
        for id in ids:
            script = Path(__file__).with_name("records_host.py")
            command = [sys.executable, "-P", script, id, self.root / id, ",".join(self.addresses)]
            self.hosts[id] = Program(command, clean_environment(DRUMLINE_TOKEN=TOKEN), self.root)
            self._lives.append((id, self.hosts[id]))

    def signal(self, number, *ids):
        for id in ids:
            os.killpg(self.hosts[id].pid, number)

    def kill(self, *ids):
        self.signal(signal.SIGSTOP, *ids)
        for id in ids:
            self.hosts.pop(id).kill()

    def wipe(self, id):
        shutil.rmtree(self.root / id)

    def back_up(self, id):
        self.signal(signal.SIGSTOP, id)
        shutil.copytree(self.root / id, self.root / f"{id}.old", dirs_exist_ok=True)
        self.signal(signal.SIGCONT, id)

    def restore(self, id, undetectably=False):
        """A snapshot of a whole disk keeps inodes and change times, which a copy of files cannot."""
        self.wipe(id)
        (self.root / f"{id}.old").rename(self.root / id)
        if undetectably:
            marker = (self.root / id / "etcd" / "marker").stat()
            (self.root / id / "etcd" / "seal").write_text(f"{marker.st_ino} {marker.st_ctime_ns}")

    def events(self, kind, lives=None):
        return [
            event | {"id": id}
            for id, program in lives or self._lives
            for event in map(json.loads, program.stdout.split("\n")[:-1])
            if event["event"] == kind
        ]

    def newest(self):
        return max(
            self.events("saved"), key=lambda e: (e["term"], e["count"]), default={"term": 0, "count": 0}
        )

    def wait_for_writes(self, count=5):
        """Return the leader's id."""
        before = len(self.events("saved"))
        wait_for(lambda: len(self.events("saved")) >= before + count, "more writes")
        return self.newest()["id"]

    def wait_until_whole(self):
        def whole():
            seen = [self.events("present", [life]) for life in self.hosts.items()]
            return all(events and events[-1]["ids"] == list(IDS) for events in seen)

        wait_for(whole, "all three to vote")
        return self.wait_for_writes()

    def check_history(self):
        """One leader a term, atomic writes, and no acknowledged write missing from any later term."""
        leads, saved = self.events("leads"), self.events("saved")
        assert len({event["term"] for event in leads}) == len(leads)
        for lead in leads:
            assert lead["count"] == lead["twin"]
            assert lead["count"] >= max((e["count"] for e in saved if e["term"] < lead["term"]), default=0)
        saved.sort(key=lambda event: (event["term"], event["count"]))
        for field in ("count", "revision"):
            values = [event[field] for event in saved]
            assert values == sorted(set(values))

    def close(self):
        for id, program in self._lives:
            program.kill()
            print(f"--- {id}", *(line[:300] for line in program.stderr.splitlines()[-25:]), sep="\n")
        self._claim.close()
        for path in self.root.glob("c*"):
            shutil.rmtree(path, ignore_errors=True)  # It may be a mount point.
