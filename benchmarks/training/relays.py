"""What the night's sum costs a hub and a relay, beside the same work over bare sockets. It needs 12 cores.

Each of 32 teams has two members, and sums 42 KB through three hubs over TLS. The hubs' teams and the last
team have two cores each, which they keep busy with the night's arithmetic. The others are made up: a few
processes poll for them, so that a hub pays for no wake-ups on other machines. Times are in µs.
"""

import argparse
import mmap
import multiprocessing
import os
import random
import select
import socket
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.harness import print_figures
from drumline.rpc import handshake
from drumline.rpc.sockets import new_socket, tune
from drumline.training.collectives import _atomics
from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.board import Note
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.collectives.relay.frames import STAMP_BYTES
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.loop import Relay

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "nightly"))
from model import SIZE, Model

TEAMS, HUBS, MEMBERS, WARM, FLOATS, ADD_FLOATS = 32, 3, 2, 100, SIZE + 2, (0, 0)
LAST, TURN_S = TEAMS - 1, 0.002
WATCHED, ONES = [*range(HUBS), LAST], np.ones(FLOATS, np.float32)
clock = time.perf_counter


def shared(*shape: int, dtype: type | str = float) -> np.ndarray:
    return np.ndarray(shape, dtype, mmap.mmap(-1, 8 * int(np.prod(shape))))


def turn_s() -> float:
    return random.uniform(TURN_S / 2, TURN_S)


class Gang:
    """Machine `m` has a replica of team `m % TEAMS`."""

    def __init__(self, replicas: int, steps: int) -> None:
        self.machines, self.steps = range(TEAMS * replicas), steps
        self.offered, self.woke = shared(2, len(self.machines), MEMBERS, steps)
        self.processes: list[multiprocessing.Process] = []
        self.servers: dict[int, list[int]] = {}  # By machine, the processes that are not members.

    def start(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        for machine in WATCHED:
            own, cores = cores[:2], cores[2:]
            self.servers[machine] = [self.fork(own, job, machine) for job in self.jobs_of(machine)]
            for member in range(MEMBERS):
                self.fork(own, self.train, machine, member)
        others = [machine for machine in self.machines if machine not in WATCHED]
        for index, core in enumerate(cores):
            self.fork([core], self.make_up, others[index :: len(cores)])

    def fork(self, cores: list[int], job, *arguments) -> int:
        def bound():
            os.sched_setaffinity(0, cores)
            job(*arguments)

        self.processes.append(multiprocessing.get_context("fork").Process(target=bound, daemon=True))
        self.processes[-1].start()
        return self.processes[-1].pid

    def train(self, machine: int, member: int) -> None:
        model, x, add = Model(), np.ones((256, 16), np.float32), self.member(machine, member)
        for step in range(self.steps):
            while machine == LAST and not self.offered[:LAST, :, step].all():
                model.backward(x, x[:, 0])
            until = clock() + TURN_S - member * TURN_S / 2 if machine == LAST else clock() + turn_s()
            while clock() < until:
                model.backward(x, x[:, 0])
            self.offered[machine, member, step] = clock()
            total = add(step)
            self.woke[machine, member, step] = clock()
            assert total[0] == total[-1] == TEAMS * MEMBERS

    def make_up(self, machines: list[int]) -> None:
        poller, serve, teams = select.epoll(), {}, {}
        for machine in machines:
            fd, serve[fd], *teams[machine] = self.made_up(machine)
            poller.register(fd, select.EPOLLIN)
        steps, due = dict.fromkeys(machines, 0), dict.fromkeys(machines, 0.0)
        while True:
            for fd, _ in poller.poll(0):
                serve[fd]()
            for machine, (offer, delivered) in teams.items():
                if machine == LAST + TEAMS and not self.woke[LAST, :, steps[machine]].all():
                    continue  # Or this twin, which need not wake, would send first.
                if (step := steps[machine]) < self.steps and due[machine] <= clock():
                    self.offered[machine, :, step], due[machine] = clock(), np.inf
                    offer(step)
                elif delivered() > step:
                    self.woke[machine, :, step] = clock()
                    steps[machine], due[machine] = step + 1, clock() + turn_s()

    def cpu_s(self, machine: int) -> float:
        stats = (Path(f"/proc/{pid}/schedstat").read_text() for pid in self.servers[machine])
        return sum(int(each.split()[0]) for each in stats) / 1e9

    def figures(self) -> dict:
        marks = []
        for step in WARM, self.steps - 20:
            while not self.woke[LAST, 0, step]:
                assert not any(each.exitcode for each in self.processes)
                time.sleep(0.02)
            marks.append([np.count_nonzero(self.woke[LAST, 0]), self.cpu_s(0), self.cpu_s(LAST)])
        for each in self.processes:
            each.kill()
        steps, hub_s, relay_s = np.diff(marks, axis=0)[0]
        by_team = self.offered.max(axis=1).reshape(-1, TEAMS, self.steps).min(axis=0)
        waits = (self.woke - by_team.max(axis=0))[..., WARM:-40] * 1e6
        return {
            "hub's cpu": hub_s / steps * 1e6,
            "relay's cpu": relay_s / steps * 1e6,
            "from the last offer to its sum": np.median(waits[LAST].max(axis=0)),
            "to every team's": np.median(waits.max(axis=1).reshape(-1, TEAMS, len(waits.T)).min(0).max(0)),
        }


class Relayed(Gang):
    def __init__(self, replicas: int, steps: int) -> None:
        super().__init__(replicas, steps)
        handshake.is_loopback = lambda _: False
        self.listeners = [Listener(b"key", "127.0.0.2", None, b"token") for _ in self.machines]
        peers = {
            id: RelayPeer(each.address, id % TEAMS, "leads" if id < TEAMS else "counts")
            for id, each in enumerate(self.listeners)
        }
        teams = tuple(tuple(range(team * MEMBERS, (team + 1) * MEMBERS)) for team in range(TEAMS))
        self.layout = Layout(teams, peers, [list(self.machines[post::TEAMS]) for post in range(HUBS)])

    def jobs_of(self, machine: int) -> list:
        return [self.serve]

    def relay(self, machine: int) -> Relay:
        return Relay(machine, self.layout, self.listeners[machine], 0, lambda report: None)

    def serve(self, machine: int) -> None:
        relay = self.relay(machine)
        while True:
            relay.run_once()

    def member(self, machine: int, member: int):
        def add(step):
            end.reduce(step.to_bytes(STAMP_BYTES), 0, ADD_FLOATS, ONES, total, 0, None)
            return total

        listener, ranks, total = self.listeners[machine], self.layout.teams[machine], np.empty_like(ONES)
        end = RelayExchange(listener, listener.address, ranks[member], ranks, 0)
        return add

    def made_up(self, machine: int) -> tuple:
        def offer(step):
            for member in range(MEMBERS):
                board.slots[member][: ONES.nbytes] = ONES.view(np.uint8)
                board.begin_at(member, step)
                board.offer(member, Note(step, ONES.nbytes, *ADD_FLOATS, 0, step.to_bytes(STAMP_BYTES)))

        relay = self.relay(machine)
        board = relay.team.board
        return relay.poller.epoll.fileno(), relay.run_once, offer, lambda: relay.team.delivered


class Bare(Gang):
    """The last member sends, and another process receives. It has one replica, and no encryption."""

    CUTS = tuple(slice(FLOATS * post // HUBS, FLOATS * (post + 1) // HUBS) for post in range(HUBS))

    def __init__(self, steps: int) -> None:
        super().__init__(1, steps)
        self.slots, self.totals = (
            shared(TEAMS, MEMBERS, FLOATS, dtype="f4"),
            shared(TEAMS, FLOATS, dtype="f4"),
        )
        self.counters, server = shared(TEAMS, 16, dtype=int), socket.create_server(("127.0.0.2", 0))
        self.to_hubs = [[new_socket() for _ in self.CUTS] for _ in self.machines]
        self.at_hubs = [[] for _ in self.CUTS]
        for sockets in self.to_hubs:
            for sock, accepted in zip(sockets, self.at_hubs, strict=True):
                sock.connect(server.getsockname())
                accepted.append(tune(server.accept()[0]))

    def jobs_of(self, machine: int) -> list:
        return [self.receive, self.hub] if machine < HUBS else [self.receive]

    def reader(self, sockets: list, rooms: list, when_whole) -> tuple:
        def read():
            for fd, _ in poller.poll():
                places[fd][0].recv_into(places[fd][1], 0, socket.MSG_WAITALL)
                count[0] += 1
                if count[0] % len(sockets) == 0:
                    when_whole(count[0] // len(sockets))

        poller, count = select.epoll(), [0]
        places = {each[0].fileno(): each for each in zip(sockets, rooms, strict=True)}
        for fd in places:
            poller.register(fd, select.EPOLLIN)
        return poller, read

    def hub(self, post: int) -> None:
        def answer(_):
            total = rows.sum(axis=0)
            for sock in self.at_hubs[post][::-1]:
                sock.send(total)

        rows = np.empty((TEAMS, len(ONES[self.CUTS[post]])), np.float32)
        _, read = self.reader(self.at_hubs[post], list(rows), answer)
        while True:
            read()

    def receiver(self, machine: int) -> tuple:
        rooms, counter = [self.totals[machine, cut] for cut in self.CUTS], self.counters[machine]
        return self.reader(
            self.to_hubs[machine], rooms, lambda calls: _atomics.store(counter, 0, calls, True)
        )

    def receive(self, machine: int) -> None:
        _, read = self.receiver(machine)
        while True:
            read()

    def offer(self, machine: int, member: int) -> None:
        self.slots[machine, member] = ONES
        if _atomics.add(self.counters[machine], 64, 1) % MEMBERS == 0:
            total = self.slots[machine].sum(axis=0)
            for sock, cut in zip(self.to_hubs[machine], self.CUTS, strict=True):
                sock.send(total[cut])

    def member(self, machine: int, member: int):
        def add(step):
            self.offer(machine, member)
            _atomics.wait_until(self.counters[machine], 0, step + 1, 0)
            return self.totals[machine].copy()

        return add

    def made_up(self, machine: int) -> tuple:
        def offer(_):
            for member in range(MEMBERS):
                self.offer(machine, member)

        poller, read = self.receiver(machine)
        return poller.fileno(), read, offer, lambda: self.counters[machine, 0]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bare", action="store_true")
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--steps", type=int, default=400)
    args = parser.parse_args()
    gang = Bare(args.steps) if args.bare else Relayed(args.replicas, args.steps)
    gang.start()
    print_figures(gang.figures())
