"""Carries out a schedule on a trial, and keeps its faults within what the design tolerates."""

import contextlib
import heapq
import itertools
import math
import random
import shutil
import signal
import time
from dataclasses import replace
from functools import partial

import psutil

from tests.faults import outside
from tests.faults.hosts import CLIENT
from tests.faults.record import Began, Called, Copied, Shown, Stepped
from tests.faults.schedule import END, MOVE, NODES, REPLICAS, THROTTLED_FROM_STEP
from tests.faults.sickness import SICKNESSES
from tests.support.machines import signal_machines
from tests.support.processes import is_running, kill_group
from tests.support.throttle import throttled
from tests.support.waiting import wait_for

POLL_S = 0.02
STALL_S = 120  # Without a step that no member has taken before.
# A program that was not submitted has 10 s to report to a new leader, or its job is ended.
LONGEST_CLIENT_ABSENCE_S = 6
SLOWNESS = 12
FLAP_S = 0.3, 4  # The bounds on how long a flapping link stays down, or up.
HARMS = {"cut by resets": "reset", "cut for large packets": "large"}
RESETS_PER_S, RESET_SHARES = 3, (0.05, 0.2, 1)  # Each takes such a share of one host's connections.
LOSES_DISK = ("wipe", "old disk", "corrupt")


class Injector:
    def __init__(self, trial, schedule):
        self._trial, self._cluster, self._schedule = trial, trial.cluster, schedule
        self._controllers = [f"c{index}" for index in range(schedule.controllers)]
        self.machines = [*self._controllers, *NODES]
        self._cures, self._serials = [], itertools.count()
        self.cured_at = []
        self._gone = set()  # For good: dead, paused, or at the end of a link that is cut.
        self._dead = set()  # For good.
        self._lost = set()  # Machines that have been gone, or lost their disks.
        self._old_disks = {}
        self._hung = set()  # Their processes cannot end, nor can their files be changed.

    def run(self):
        """Return once the program has ended, and all that was to be healed has been."""
        trial, faults = self._trial, self._schedule.faults
        self._wait(lambda: trial.record.refresh()[Called], "the call of train")
        for index, fault in enumerate(faults):
            for later in faults[index : index + 2]:  # So an old disk is one fault old, or as old as the job.
                if later.kind == "old disk" and later not in self._old_disks:
                    self._old_disks[later] = self._copy_disk(later)
            if fault.point == MOVE:
                self._strike_in_a_move(fault)
                continue
            if fault.point == REPLICAS:
                self._wait(lambda: trial.record.refresh()[Copied] or trial.has_reached(END), "a replica")
            elif fault.point is not None:
                self._wait(lambda: trial.has_reached(fault.point), f"step {fault.point}")  # noqa: B023
            # Choosing takes a while, and the final commit does not.
            if fault.point == END:
                trial.record.refresh()
                victims = self._victims(fault)
            if fault.point not in (None, REPLICAS):
                trial.release(fault.point)
            due = time.monotonic() + fault.delay_s
            self._wait(lambda: time.monotonic() >= due, "the delay", due)  # noqa: B023
            self._inject(fault, victims if fault.point == END else self._victims(fault))
        trial.release(END)
        self._wait(lambda: not self._cures and trial.program.returncode is not None, "the end")

    def _strike_in_a_move(self, fault):
        trial = self._trial
        self._wait(lambda: trial.has_reached(THROTTLED_FROM_STEP), "the first steps")
        member = random.Random(fault.pick).choice(trial.record.refresh()[Began]).pid
        node = next(id for id in NODES if member in outside.descendants(self._cluster.pid(id)))

        def is_moving_or_over():
            return trial.record.refresh()[Copied] or trial.has_reached(END)

        with throttled(self._cluster.pid(node), SLOWNESS):
            trial.release(THROTTLED_FROM_STEP)
            self._wait(is_moving_or_over, "a move")
            due = time.monotonic() + fault.delay_s
            self._wait(lambda: time.monotonic() >= due, "the delay", due)
        self._inject(fault, self._victims(fault))

    def _wait(self, condition, what, due=math.inf):
        deadline = time.monotonic() + STALL_S
        while not condition():
            if time.monotonic() > deadline:
                steps = self._trial.record.refresh()[Stepped]
                deadline = max(steps, key=lambda entry: entry.step).at + STALL_S if steps else 0
                assert time.monotonic() < deadline, f"it hung for {STALL_S} s before {what}"
            while self._cures and self._cures[0][0] <= time.monotonic():
                heapq.heappop(self._cures)[2]()
                self.cured_at.append(time.monotonic())
            if not self._cures and self._trial.program.returncode is not None:
                assert self._trial.program.returncode == 0, f"the program failed before {what}"
            time.sleep(max(0, min(POLL_S, due - time.monotonic())))

    def _after(self, fault, cure):
        self._in(fault.duration_s, cure)

    def _in(self, seconds, action):
        heapq.heappush(self._cures, (time.monotonic() + seconds, next(self._serials), action))

    # Whom it hits.

    def _victims(self, fault):
        """Machines, or for a single process its machine and its pid."""
        rng, record = random.Random(fault.pick), self._trial.record
        if fault.kind == "old disk":
            return [self._old_disks[fault][0]]
        if fault.point != END:
            record.refresh()
        up = [id for id in self.machines if is_running(self._cluster.pid(id)) and id not in self._hung]
        processes = {id: outside.descendants(self._cluster.pid(id)) for id in up}
        driver = record[Called][-1].pid
        driver_on = next((id for id in up if driver in processes[id]), CLIENT)
        shown = record[Shown][-1] if record[Shown] else None

        def machines(among, favourites, count=1):
            weights = {id: 1 + 3 * favourites.count(id) for id in among if id in up}
            return sorted(weights, key=lambda id: rng.expovariate(weights[id]))[:count]

        match fault.target:
            case "all":
                return up
            case "node" | "two nodes":
                favourites = [driver_on, *(shown.saved_on[:2] if shown else ())]
                return machines(NODES, favourites, 1 + (fault.target != "node"))
            case "controller" | "two controllers":
                leader = [shown.leader] if shown else []
                return machines(self._controllers, leader * 2, 1 + (fault.target != "controller"))
            case "link":
                others = machines(NODES, []) + rng.choice([[driver_on], machines(self.machines, [])])
                others = list(dict.fromkeys([*others, *machines(NODES, [], 2)]))[:2]
                return rng.sample(others, 2) if len(others) == 2 else []
            case "driver" if fault.kind == "cut off":
                return [driver_on]
            case "driver":
                candidates = [(driver_on, driver)]
            case "worker":  # Members and executors, which are the children of a node's first child.
                members = {began.pid for began in record[Began] + record[Copied]}
                nodes = [id for id in up if id in NODES]
                candidates = [(id, pid) for id in nodes for pid in processes[id][1:] if pid != driver]
                candidates += [each for each in candidates if each[1] in members]
            case _:  # A daemon alone, an etcd member, or the parent of a node's workers.
                candidates = [(id, pid) for id in up for pid in [self._cluster.pid(id), *processes[id][:1]]]
        candidates = [each for each in candidates if is_running(each[1])]
        return list(rng.choice(candidates)) if candidates else []

    def _may_go(self, fault, victims):
        """Those that the fault takes away for good, if it wishes to and the design tolerates that."""
        ids = [id for id in victims if id in NODES] or victims  # A node that cannot reach the leader is lost.
        peers = NODES if ids[0] in NODES else self._controllers
        # A lone controller waits for all nodes but one.
        allowed = fault.for_good and CLIENT not in ids and self._gone.isdisjoint(peers)
        if peers is self._controllers:  # A learner has no vote, so the two others are needed for a quorum.
            allowed = allowed and not any(map(self._is_rejoining, peers))
        return ids if allowed and self._may_lose(*ids) else []

    def _is_rejoining(self, controller):
        log = self._cluster.log(controller)
        return log.rfind("rejoining as a learner") > log.rfind("etcd has caught up")

    def _may_lose(self, *ids):
        """Whether the design tolerates losing these machines' disks. They are paused or cut off."""
        if ids[0] in self._controllers:
            return len(self._controllers) > 1 and self._lost.isdisjoint(self._controllers)
        if self._lost.isdisjoint(NODES) and len(ids) == 1:
            return True  # What was saved has two copies. Whether they have been replaced is the question.
        disks = {node: outside.copies_on(self._cluster.disk(node)) for node in NODES}
        elsewhere = {copy for node in disks.keys() - self._gone - set(ids) for copy in disks[node]}
        noted = {copy for copies in disks.values() for copy in copies if copies[copy]}
        return all(
            copy in elsewhere or any(other.owner == copy.owner and other > copy for other in noted)
            for id in ids
            for copy in disks[id]
        )

    # What it does.

    def _inject(self, fault, victims):
        if not victims:
            return
        if CLIENT in victims and set(victims).isdisjoint(NODES):
            fault = replace(fault, duration_s=min(fault.duration_s, LONGEST_CLIENT_ABSENCE_S))
        if fault.kind in ("kill process", "stop process"):
            self._hit_process(fault, *victims)
        elif fault.kind.startswith("cut"):
            self._cut(fault, victims)
        elif fault.kind in SICKNESSES:
            self._note(fault, victims)
            (sickness := contextlib.ExitStack()).enter_context(
                SICKNESSES[fault.kind](self._cluster, *victims)
            )
            if fault.kind == "hung disk":
                self._hung.update(victims)
                sickness.callback(self._hung.difference_update, victims)
            self._after(fault, sickness.close)
        elif fault.kind == "resets":
            self._reset(fault, victims)
        elif fault.kind == "pause":
            self._cluster.hide_from_leader(*victims)
            self._signal(victims, signal.SIGSTOP)
            if not self._note(fault, victims, self._may_go(fault, victims)):
                self._after(fault, lambda: self._signal(victims, signal.SIGCONT))
        else:
            self._kill(fault, victims)

    def _note(self, fault, victims, gone=()):
        """Return whether the fault is for good."""
        lost_disks = victims if fault.kind in LOSES_DISK else []
        self._trial.note_fault(fault.kind, victims, lost_disks, fault.target + " for good" * bool(gone))
        self._lost.update(lost_disks, gone)
        self._gone.update(gone)
        return bool(gone)

    def _kill(self, fault, victims):
        self._signal(victims, signal.SIGSTOP)  # So that none of them sees another die.
        kind, first = fault.kind, victims[0]
        tolerated = len(victims) == 1 and self._may_lose(first)
        if kind in LOSES_DISK and not tolerated:
            kind = "kill"
        # Without namespaces, `drumline up` restarts all that are down.
        gone = self._may_go(fault, victims) if tolerated and self._schedule.namespaces else []
        for_good = self._note(replace(fault, kind=kind), victims, gone)
        self._signal(victims, signal.SIGKILL)
        for id in victims:
            kill_group(self._cluster.pid(id))
        disk = self._cluster.disk(first)
        if kind in ("wipe", "old disk"):
            shutil.rmtree(disk, ignore_errors=True)
        if kind == "old disk":
            shutil.copytree(self._old_disks[fault][1], disk)
        if kind == "corrupt":
            _corrupt(disk, random.Random(fault.pick))
        if kind == "damaged file":
            _change_a_digit(disk / "node.json", random.Random(fault.pick))
        if for_good:
            self._dead.add(first)
        else:
            self._after(fault, lambda: self._restart(victims))

    def _hit_process(self, fault, machine, pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            process.send_signal(signal.SIGKILL if fault.kind == "kill process" else signal.SIGSTOP)
            for_good = fault.for_good and (fault.kind, fault.target) == ("stop process", "worker")
            self._trial.note_fault(fault.kind, [machine], target=fault.target + " for good" * for_good)
            if fault.kind == "stop process":
                if not for_good:
                    self._after(fault, lambda: _wake(process))
            elif machine == CLIENT:
                self._trial.program.kill()
                self._after(fault, self._trial.resume)
            elif fault.target == "any":  # Its machine may end with it.
                self._after(fault, lambda: self._restart_once_down(machine))

    def _cut(self, fault, victims):
        cluster, trial = self._cluster, self._trial
        links, harm = self._links(fault.kind, victims), HARMS.get(fault.kind, "all")

        def change(how):
            for link in links:
                how(*link, harm)

        change(cluster.cut)
        if not links:
            cluster.cut_off(*victims)
        rng, hows = random.Random(fault.pick), itertools.cycle((cluster.mend, cluster.cut))
        flap_s = 0
        while fault.kind == "cut flapping" and (flap_s := flap_s + rng.uniform(*FLAP_S)) < fault.duration_s:
            self._in(flap_s, partial(change, next(hows)))

        def cure():
            change(cluster.mend)
            if not links:
                cluster.reconnect(*victims)
            trial.note_healed(victims)

        if not self._note(fault, victims, self._may_go(fault, victims)):
            self._after(fault, cure)

    def _reset(self, fault, victims):
        rng, at_s = random.Random(fault.pick), 0

        def reset():
            namespace, share = (
                self._cluster.namespace(rng.choice([*victims, CLIENT])),
                rng.choice(RESET_SHARES),
            )
            namespace.reset([each for each in namespace.connections() if rng.random() < share])

        self._note(fault, victims)
        while at_s < fault.duration_s:
            self._in(at_s, reset)
            at_s += rng.expovariate(RESETS_PER_S)

    def _links(self, kind, victims):
        """Each sender and receiver."""
        if kind == "cut partly":
            [one] = victims
            others = [id for id in (NODES if one in NODES else self._controllers) if id != one]
            return [link for other in others for link in ((one, other), (other, one))]
        return [victims, victims[::-1]][: {"cut off": 0, "cut both ways": 2, "cut flapping": 2}.get(kind, 1)]

    def _restart_once_down(self, id):
        self._in(1, lambda: self._restart([id]))

    def _restart(self, ids):
        cluster = self._cluster
        if self._schedule.namespaces:
            return cluster.restart(*(id for id in ids if id not in self._dead))
        up = cluster.start_cli("up")

        def started():
            with contextlib.suppress(ValueError):  # A pid file is being written.
                return up.returncode is not None or all(map(is_running, map(cluster.pid, self.machines)))

        wait_for(started, "drumline up to start what is down")
        assert not up.returncode, up.output
        up.kill()  # It would take the next fault for a failure to start, and stop what it had started.

    def _copy_disk(self, fault):
        among = NODES if fault.target == "node" else self._controllers
        id = random.Random(fault.pick).choice(among)
        copy, was = (
            self._cluster.work / f"disk-{next(self._serials)}",
            outside.state_of(self._cluster.pid(id)),
        )
        copy.mkdir()
        self._signal([id], signal.SIGSTOP)
        with contextlib.suppress(FileNotFoundError, shutil.Error):  # Wiped, or a last unlink got through.
            shutil.copytree(self._cluster.disk(id), copy, dirs_exist_ok=True)
        if was == "running":
            self._signal([id], signal.SIGCONT)
        return id, copy

    def _signal(self, ids, number):
        signal_machines([self._cluster.pid(id) for id in ids], number)


def _wake(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def _change_a_digit(path, rng):
    """So that it still parses."""
    data = bytearray(path.read_bytes())
    data[rng.choice([at for at, byte in enumerate(data) if chr(byte).isdigit()])] ^= 1
    path.write_bytes(data)


def _corrupt(disk, rng):
    for path in sorted(disk.rglob("*")):
        if path.is_file() and (data := bytearray(path.read_bytes())):
            data[rng.randrange(len(data))] ^= 0xFF
            path.write_bytes(data)
