"""Five machines as network namespaces, set up as docs/deployment.md says, and the faults that befall them.

This runs inside namespaces of its own, so it can see and touch only the processes and links that it made.
"""

import contextlib
import os
import random
import secrets
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from cryptography.exceptions import InvalidTag

from tests.independent.program import note
from tests.independent.workload import DRUMLINE, PATIENCE
from tests.support import sealed
from tests.support.network import Network, address_of
from tests.support.processes import stop_all
from tests.support.throttle import throttled

UNSHARE = ["unshare", "--user", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
CONTROLLERS = ",".join(f"{address_of(n)}:7450" for n in range(3))
CLIENT = 5  # The host after the machines, where programs and commands run.


class Machine:
    def __init__(self, index, folder, namespace, slots):
        self.name, self.address = f"m{index}", address_of(index)
        self.disk, self.backup = folder / self.name, folder / f"{self.name}.old"
        self.roles = {"node": ["--id", self.name, "--slots", str(slots), "--memory", "32MB"]}
        if index < 3:
            self.roles["controller"] = ["--address", f"{self.address}:7450", "--peers", CONTROLLERS]
        self.daemons = {}
        self.namespace = namespace

    def start(self):
        for role, options in self.roles.items():
            if role not in self.daemons or self.daemons[role].poll() is not None:
                with open(f"{self.disk}.{role}.log", "a") as log:
                    words = [*self.namespace.prefix, *DRUMLINE, role, "--dir", self.disk, *options]
                    self.daemons[role] = subprocess.Popen(
                        words,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                        env=os.environ | {"MACHINE": self.name},
                    )

    def signal(self, number):
        for pid in [*self.namespace.processes(), *self.namespace.processes()]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        while any(self.namespace.processes()):
            self.signal(signal.SIGKILL)
        for daemon in self.daemons.values():
            daemon.wait()

    def back_up(self):
        stop_all(self.namespace.processes)
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.disk, self.backup, ignore=shutil.ignore_patterns("store", "scratch"))
        self.signal(signal.SIGCONT)

    def spoil(self, how):
        if how == "corrupt":
            for path in [*self.disk.glob("node/vault/*"), *self.disk.glob("controller/etcd/**/*")]:
                if path.is_file() and (size := path.stat().st_size):
                    with path.open("r+b") as file:
                        file.seek(min(size // 2, 5000))
                        file.write(b"\xa5" * 16)
        elif how != "intact":
            shutil.rmtree(self.disk)
            if how == "old":
                shutil.copytree(self.backup, self.disk)

    def artifacts(self):
        """The run and step of each whole checkpoint on this disk, by docs/internals/formats-node.md."""
        for path in self.disk.glob("node/vault/*.bundle"):
            try:
                with path.open("rb") as file:
                    manifest = sealed.read_manifest(file, token := os.environb[b"DRUMLINE_TOKEN"])
            except (InvalidTag, ValueError, struct.error):
                continue  # A node keeps a copy that an earlier fault has damaged.
            large = [part for part, size in manifest["sizes"].items() if size >= 256 * 1024]
            if all(path.with_name(sealed.part_name(part, token)).exists() for part in large):
                yield manifest["bundle"]["owner"], manifest["bundle"]["step"]


class Rig:
    def __init__(self, folder, workload, seed):
        os.environ.update(DRUMLINE_ADDRESS=CONTROLLERS, DRUMLINE_TOKEN=secrets.token_hex(32))
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        self.network = Network(CLIENT + 1)
        self.network.hosts[CLIENT].enter()
        self.record, self.sample, self.random = workload.record, workload.sample, random.Random(seed)
        self.workload = workload
        self.machines = {
            f"m{index}": Machine(index, Path(folder), self.network.hosts[index], workload.slots)
            for index in range(CLIENT)
        }
        self.recover()

    def recover(self):
        """Start what is down, and wait until docs/promises.md allows the next fault."""
        deadline = time.monotonic() + PATIENCE
        for machine in self.machines.values():
            machine.start()
        while time.monotonic() < deadline:
            self.status = status = self.sample()
            if (
                status
                and len(status["controllers"]) == 3
                and sum(node["state"] == "alive" for node in status["nodes"]) == len(self.machines)
                and all(len(gang["saved_on"]) >= 2 for gang in status["gangs"] if gang["saved_step"])
                and self.workload.is_repaired()
            ):
                return
        raise TimeoutError(f"The cluster did not become whole again: {self.status}")

    def target(self, role):
        """The machine that has this role now, or any machine if none has."""
        gangs = [gang for gang in self.status["gangs"] if gang["state"] == "running"]
        leaders = [c["address"].split(":")[0] for c in self.status["controllers"] if c["leader"]]
        longest = sorted(gangs, key=lambda gang: gang["left_s"] or 0)[-1:]
        writer = self.workload.await_write(self.random) if role in ("writer", "recorder") else None
        role = "leader" if role == "recorder" else role
        names = {
            "writer": [writer],
            "longest": [member["node"] for gang in longest for member in gang["members"]],
            "leader": [name for name, machine in self.machines.items() if machine.address in leaders],
            "member": [member["node"] for gang in gangs for member in gang["members"]],
            "holder": [name for gang in gangs for name in gang["saved_on"]],
            "driver": [job["node"] for job in self.status["jobs"] if job["state"] == "running"],
        }[role]
        return self.machines[self.random.choice([n for n in names if n in self.machines] or [*self.machines])]

    def wait_for_training(self):
        """Let the load make progress, so that faults fall on saved work and use up no restart limit."""

        def saved():
            return {(gang["run"], gang["saved_step"]) for gang in self.status["gangs"] if gang["saved_step"]}

        before, deadline = saved(), time.monotonic() + PATIENCE
        while saved() <= before:
            if time.monotonic() > deadline:
                raise TimeoutError(f"No checkpoint was saved on a whole cluster: {self.status}")
            self.recover()

    def inject(self, faults):
        """Each fault is `ACTION:ROLE` or `ACTION:ROLE:DISK`."""
        for machine in self.machines.values():
            machine.back_up()
        for fault in faults:
            self.wait_for_training()
            action, role, *disk = fault.split(":")
            machine = self.target(role)
            note(self.record, "fault", what=fault, target=machine.name)
            getattr(self, action)(machine, *disk)
            note(self.record, "healed")
            self.recover()
            if self.random.random() < 0.3:
                self.random.choice([*self.machines.values()]).back_up()

    def linger(self):
        time.sleep(self.random.choice([0.3, 1.5, 2.2, 3, 6]))  # On both sides of the 2 s of silence.

    def kill(self, machine, disk="intact"):
        machine.kill()
        machine.spoil(disk)
        self.linger()

    def blackout(self, machine, disk="intact"):
        for step in (lambda m: m.signal(signal.SIGSTOP)), Machine.kill:
            for each in self.machines.values():
                step(each)
        gangs = [gang for gang in self.status["gangs"] if gang["saved_step"]]
        gangs.sort(key=lambda gang: gang["saved_step"])
        saved = {gang["name"] or gang["run"]: gang["saved_step"] for gang in gangs}
        disks = {name: list(each.artifacts()) for name, each in self.machines.items()}
        note(self.record, "disks", saved=saved, disks=disks)
        machine.spoil(disk)

    def overlap(self, machine, disk="intact"):
        """Pause a second machine while the loss of the first is being repaired."""
        self.kill(machine, disk)
        other = self.random.choice([each for each in self.machines.values() if each is not machine])
        other.signal(signal.SIGSTOP)
        machine.start()
        self.linger()
        other.signal(signal.SIGCONT)

    def pause(self, machine):
        machine.signal(signal.SIGSTOP)
        self.linger()
        machine.signal(signal.SIGCONT)

    def cut(self, machine, others=None, hooks=("input", "output")):
        for hook in hooks:
            machine.namespace.drop(hook, others or [address_of(CLIENT), *self.neighbours(machine)])
        self.linger()
        self.linger()
        machine.namespace.nft("flush ruleset")

    def neighbours(self, machine):
        return [other.address for other in self.machines.values() if other is not machine]

    def isolate(self, machine):
        """Cut a machine off from the others, while programs and commands still reach it."""
        self.cut(machine, self.neighbours(machine))

    def deafen(self, machine):
        self.cut(machine, hooks=["input"])

    def unlink(self, machine):
        self.cut(machine, [self.random.choice(self.neighbours(machine))], ["input"])

    def slow(self, machine):
        """Leave a machine a sixth of its time, for long enough that a gang may move off it."""
        with throttled(machine.daemons["node"].pid, 6):
            time.sleep(10)

    def cancel(self, machine):
        """Cancel the jobs that have a series."""
        for job in (self.sample() or self.status)["jobs"]:
            if job["state"] == "running" and job["series"]:
                subprocess.run([*DRUMLINE, "cancel", job["id"]], capture_output=True, check=False)

    def crash(self, machine):
        """Kill one process, whichever it is."""
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.random.choice([*machine.namespace.processes()]), signal.SIGKILL)
        self.linger()

    def freeze(self, machine):
        """Stop one process, whichever it is."""
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.random.choice([*machine.namespace.processes()]), signal.SIGSTOP)
        self.linger()
        machine.signal(signal.SIGCONT)


def random_faults(seed, seconds, more=()):
    """Every kind of fault in a shuffled order, again and again, until the time is up."""
    chance, deadline = random.Random(seed), time.monotonic() + seconds
    kinds = [
        f"{action}:{{}}" for action in ("pause", "cut", "isolate", "deafen", "unlink", "crash", "freeze")
    ]
    kinds += [
        f"{a}:{{}}:{d}"
        for a in ("kill", "overlap", "blackout")
        for d in ("intact", "empty", "old", "corrupt")
    ]
    kinds += more
    while True:
        for kind in chance.sample(kinds, len(kinds)):
            if time.monotonic() > deadline:
                return
            yield kind.format(chance.choice(["leader", "member", "holder", "driver"]))
