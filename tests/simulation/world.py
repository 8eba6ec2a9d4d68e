"""A simulated clock, with processes that can be paused or killed, and TCP-like links between them."""

import heapq
import itertools
import random
from collections import deque


class Violation(AssertionError):
    """A checker has seen a promise broken. The message starts with the checker's name."""


def require(condition, checker, detail):
    if not condition:
        raise Violation(f"{checker}: {detail}")


class World:
    def __init__(self, seed, trace=False):
        self.random = random.Random(seed)
        self.now = 0.0
        self.trace = trace
        self.numbers = itertools.count(1)
        self._agenda = []

    def after(self, delay, action, *args):
        heapq.heappush(self._agenda, (self.now + delay, next(self.numbers), action, args))

    def run_until(self, time):
        agenda = self._agenda
        while agenda and agenda[0][0] <= time:
            self.now, _, action, args = heapq.heappop(agenda)
            action(*args)
        self.now = time

    def latency(self):
        """Mostly a few milliseconds, and now and then late enough to lose any race."""
        chance = self.random.random()
        return chance * 0.004 if chance < 0.96 else (chance - 0.96) * 6

    def log(self, *words):
        if self.trace:
            print(f"{self.now:8.3f}", *words)


class Process:
    def __init__(self, world):
        self.world = world
        self.alive = True
        self.links = []
        self._pauses = 0
        self._backlog = deque()

    @property
    def running(self):
        return self.alive and not self._pauses

    def after(self, delay, action, *args):
        self.world.after(delay, self.do, action, *args)

    def do(self, action, *args):
        if self._pauses:
            self._backlog.append((action, args))
        elif self.alive:
            action(*args)

    def pause(self, seconds):
        self._pauses += 1
        self.world.after(seconds, self._resume)

    def kill(self, silently=False):
        """With `silently`, as in a power loss, peers learn of it only much later."""
        self.alive = False
        for link in list(self.links):
            link.cut(self.world.random.uniform(1, 4) if silently else 0)

    def _resume(self):
        self._pauses -= 1
        while self._backlog and not self._pauses:
            action, args = self._backlog.popleft()
            self.do(action, *args)


class Link:
    """Ordered in each direction. Cutting it loses whatever is on its way."""

    def __init__(self, client, server):
        self.world, self.client, self.server = client.world, client, server
        self.peer = next(self.world.numbers)
        self.open = True
        self._clear_at = {client: 0, server: 0}
        client.links.append(self)
        server.links.append(self)

    def send(self, receiver, message):
        if self.open:
            world = self.world
            arrival = self._clear_at[receiver] = max(
                self._clear_at[receiver] + 1e-7, world.now + world.latency()
            )
            world.after(arrival - world.now, self._arrive, receiver, message)

    def stall(self, receiver, seconds):
        """A partition in one direction."""
        self._clear_at[receiver] = max(self._clear_at[receiver], self.world.now + seconds)

    def cut(self, unnoticed_s=0):
        if self.open:
            self.open = False
            for end in self.client, self.server:
                end.links.remove(self)
                end.after(unnoticed_s + self.world.latency(), end.on_closed, self)

    def _arrive(self, receiver, message):
        if self.open:
            receiver.do(receiver.on_message, self, message)
