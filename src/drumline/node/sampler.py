"""Cheap samples of this machine's speed, and of its distance from others, for the placement of gangs."""

import asyncio
import contextlib
import hashlib
import itertools
import os
import time

from drumline.protocol.control_messages import SpeedSample, TakeSpeedSample
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.sockets import least_round_trip_s, new_socket, split_address
from drumline.system import linux

OWN_THREADS = 2  # Besides the workers': this one, and one at work on the network or the disk.
DIALS = 3
DIAL_TIMEOUT_S = 0.05  # A landmark that does not answer counts as this far away.
HASHED_BYTES, HASHES = 2**16, 3  # About 0.05 ms each.


class Sampler:
    """Takes one sample at a time, apart from the heartbeat, which must never wait for it."""

    def __init__(self, tasks: BackgroundTasks) -> None:
        self._tasks = tasks
        self._taking: asyncio.Task[SpeedSample] | None = None
        self._turns = itertools.count()
        self._ticks = linux.busy_and_stolen_ticks()

    def start(self, order: TakeSpeedSample, leased_slots: int) -> None:
        self._taking = self._taking or self._tasks.spawn(self._take(order, leased_slots), is_awaited=True)

    def collect(self) -> SpeedSample | None:
        if not (self._taking and self._taking.done()):
            return None
        taken, self._taking = self._taking, None
        return taken.result()

    async def _take(self, order: TakeSpeedSample, leased_slots: int) -> SpeedSample:
        work_s = (
            _time_arithmetic(next(self._turns))
            * self._stretch_by_host()
            * _stretch_by_strangers(leased_slots)
        )
        return SpeedSample(work_s, {address: await _round_trip_s(address) for address in order.landmarks})

    def _stretch_by_host(self) -> float:
        """A virtual machine's host takes cores away for milliseconds, which a short sample mostly misses."""
        before, self._ticks = self._ticks, linux.busy_and_stolen_ticks()
        busy, stolen = (now - then for now, then in zip(self._ticks, before, strict=True))
        return 1 + stolen / (busy + 100)


def _stretch_by_strangers(leased_slots: int) -> float:
    """Other programs would slow members down. A sample is too short to show that, so count their threads."""
    strangers = linux.runnable_threads() - leased_slots - OWN_THREADS
    return 1 + max(strangers, 0) / (os.cpu_count() or 1)


def _time_arithmetic(turn: int) -> float:
    """On each core in turn, since a virtual machine's cores have different neighbours on its host."""
    cores, block, times = sorted(os.sched_getaffinity(0)), bytes(HASHED_BYTES), []
    with contextlib.suppress(OSError):  # A sandbox may forbid it.
        os.sched_setaffinity(0, [cores[turn % len(cores)]])
    for _ in range(HASHES):
        began = time.perf_counter()
        hashlib.blake2b(block)
        times.append(time.perf_counter() - began)
    with contextlib.suppress(OSError):
        os.sched_setaffinity(0, cores)
    return min(times)


async def _round_trip_s(address: str) -> float:
    """The kernels time the TCP handshake, so that neither node's other work counts. Nothing is sent."""
    trips = [DIAL_TIMEOUT_S]
    with contextlib.suppress(OSError):
        for _ in range(DIALS):
            with new_socket() as sock:
                sock.setblocking(False)
                async with asyncio.timeout(1):
                    await asyncio.get_running_loop().sock_connect(sock, split_address(address))
                trips.append(least_round_trip_s(sock))
    return min(trips)
