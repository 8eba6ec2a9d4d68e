"""A real cluster, driven only through the command line, signals and its folders, as a user could."""

import contextlib
import itertools
import json
import re
import shutil
import signal
import sys
import textwrap
from pathlib import Path

from drumline.launch.processes import Daemon
from tests.support.machines import processes_of, signal_machines
from tests.support.processes import Program, clean_environment, hold_lifelines, kill_group, stop_all
from tests.support.waiting import PATIENCE_S, wait_for

NO_PID = 2**22 + 1  # Above the largest that Linux gives.
RECOVERY_KEYS = {}  # By place, as the backups' owner would keep them.


class Cluster:
    """Machines are named by id: nodes "n0", "n1", ... and controllers "c0", "c1", ..."""

    def __init__(self, root):
        self.dir = Path(root) / "cluster"
        self.work = Path(root) / "work"  # Programs are written and run here.
        self.work.mkdir(parents=True)
        self.env = clean_environment(DRUMLINE_DIR=self.dir)
        self._programs, self._lifelines = [], contextlib.ExitStack()
        self._serials = itertools.count()
        self._killed = set()  # The pid files' texts, which tell one start of a machine from the next.

    # The command line.

    def start_cli(self, *arguments, env=None, prefix=()):
        return self._launch([*prefix, sys.executable, "-P", "-m", "drumline", *arguments], env)

    def cli(self, *arguments, check=True, timeout=180, env=None):
        return self.start_cli(*arguments, env=env).wait(timeout, check)

    def json(self, *arguments):
        return json.loads(self.cli(*arguments, "--json").stdout)

    def up(self, **options):
        """Start it, or restart whatever is down. A `backup` is begun, or else unlocked."""
        if options.get("backup") and not self.begin_backup(options["backup"]):
            self.unlock(options["backup"])
        self.cli("up", *(f"--{name}={value}" for name, value in options.items()))
        return self

    def begin_backup(self, place, how="init", *options):
        """Returns the recovery key, or None if it was refused."""
        if found := re.search(r"recovery-\w+", self.cli("backup", how, place, *options, check=False).stdout):
            RECOVERY_KEYS[str(place).rstrip("/")] = found[0]
        return found and found[0]

    def unlock(self, place):
        """With the key that was printed for that place, or else the last one."""
        if key := RECOVERY_KEYS.get(str(place).rstrip("/")) or next(reversed(RECOVERY_KEYS.values()), None):
            self.cli("backup", "unlock", place, env={"DRUMLINE_RECOVERY_KEY": key}, check=False)
        return self

    def with_token_of(self, other):
        """Before the first start."""
        return self.with_token(other.token.encode())

    def with_token(self, token):
        self.dir.mkdir(mode=0o700, exist_ok=True)
        (self.dir / "token").write_bytes(token)
        return self

    def down(self):
        starts = {self._start_of(file.stem) for file in self.dir.glob("run/*.pid")}
        self.cli("down")
        self._killed |= starts

    def status(self):
        return self.json("status")

    def wait_for_status(self, condition, what="the status", timeout=PATIENCE_S):
        """Return the first true value of `condition(status)`."""
        return wait_for(lambda: condition(self.status()), what, timeout)

    def wait_for_node(self, id, state):
        self.wait_for_status(
            lambda status: any(node["id"] == id and node["state"] == state for node in status["nodes"]),
            f"{id} to be {state}",
        )

    def leader(self):
        return self.wait_for_status(lambda status: [c["id"] for c in status["controllers"] if c["leader"]])[0]

    # Programs.

    def write(self, source, name=None):
        """Save a program, or with a name a module beside it."""
        path = self.work / (name or f"program_{next(self._serials)}.py")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(source))
        return path

    def start(self, program, *arguments, env=None):
        """Start a program, given as source text or as a `Path`."""
        path = program if isinstance(program, Path) else self.write(program)
        return self._launch([sys.executable, path, *arguments], env)

    def run(self, program, *arguments, check=True, timeout=180, env=None):
        return self.start(program, *arguments, env=env).wait(timeout, check)

    # Faults. These need no leader.

    def pid(self, id):
        """A dead machine's id may be another test's by now, so that gives one which no process has."""
        noted = json.loads((self.dir / "run" / f"{id}.pid").read_text())
        is_reused = Daemon.of(noted["pid"]).started_ticks not in (-1, noted["started_ticks"])
        return NO_PID if is_reused else noted["pid"]

    def disk(self, id):
        return self.dir / ("controllers" if id.startswith("c") else "nodes") / id

    def kill(self, *ids):
        """Raises `ProcessLookupError` for a machine that has ended by itself."""
        starts = {id: self._start_of(id) for id in ids}
        living = [id for id in ids if starts[id] not in self._killed]
        self.pause(*living, in_reach=True)  # So that none of them sees another die.
        for id in living:
            kill_group(self.pid(id))
            self._killed.add(starts[id])

    def _start_of(self, id):
        """Differs each time that machine is started."""
        return (self.dir / "run" / f"{id}.pid").read_text()

    def pause(self, *ids, in_reach=False):
        """Stop them as machines of their own, or with `in_reach` as nodes on the leader's host."""
        if not in_reach:
            self.hide_from_leader(*ids)
        self._signal(ids, signal.SIGSTOP)

    def _signal(self, ids, number):
        pids = {self.pid(id) for id in ids}
        if ended := pids - signal_machines(pids, number):
            raise ProcessLookupError(f"of {ids}, the groups {ended} have ended")

    def freeze(self, id):
        """Pause a node as a virtual machine whose clock stops too, so that all of its processes wake."""
        self._lifelines.enter_context(hold_lifelines(self.pid(id)))
        self.pause(id)

    def hide_from_leader(self, *ids):
        """So that it cannot end the nodes' processes, as if they were on another host."""
        for id in ids:
            for mark in self.disk(id).glob("process-*"):
                mark.unlink(missing_ok=True)

    def resume(self, *ids):
        self._signal(ids, signal.SIGCONT)

    def wipe(self, *ids):
        """Kill the machines and remove their disks."""
        self.kill(*ids)
        for id in ids:
            shutil.rmtree(self.disk(id))

    def copy_disk(self, id):
        """Return a copy of a running machine's disk at one instant, for `roll_back`."""
        copy = self.work / f"disk-{id}-{next(self._serials)}"
        stop_all(lambda: processes_of([self.pid(id)]))
        try:
            shutil.copytree(self.disk(id), copy, ignore=_sockets)
        finally:
            self.resume(id)
        return copy

    def roll_back(self, id, copy):
        """Kill the machine and give it an old disk."""
        self.wipe(id)
        shutil.copytree(copy, self.disk(id))

    # For the fixtures.

    @property
    def address(self):
        """A value for $DRUMLINE_ADDRESS."""
        return ",".join(json.loads((self.dir / "cluster.json").read_text())["controllers"])

    @property
    def token(self):
        return (self.dir / "token").read_text().strip()

    def log(self, id):
        return (self.dir / "logs" / f"{id}.log").read_text(errors="replace")

    def close(self):
        """Stop everything. The end of each log is printed, which pytest shows only for a failure."""
        self._lifelines.close()
        for program in self._programs:
            program.kill()
        if self.dir.exists():
            stopped = self.cli("down", check=False)
            assert not stopped.returncode or "the cluster is stopped" in stopped.stderr, stopped.output
        for path in sorted(self.dir.glob("logs/*.log"))[:16]:
            print(f"--- {path.name}", *self.log(path.stem).splitlines()[-30:], sep="\n")
        for disks in ("controllers", "nodes"):  # pytest keeps its last few folders, and these are large.
            shutil.rmtree(self.dir / disks, ignore_errors=True)

    def _launch(self, command, env):
        self._programs.append(program := Program(command, self.env | (env or {}), self.work))
        return program


def _sockets(folder, names):
    return [name for name in names if Path(folder, name).is_socket()]
