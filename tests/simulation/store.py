"""Drives the store's budget with writers, readers that die, slow spills and a disk that fills."""

import random

from drumline.node.store.budget import Budget, Do, Extent
from drumline.protocol.store_messages import Keep
from tests.simulation.world import require

CAPACITY = 64 * 1024
ACTIONS = 80
COPIES = Keep.CACHED, Keep.REREAD  # Another node has the original.


class Store:
    """Keeps its own picture of the arena and the disk, from the effects alone."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.budget = Budget(CAPACITY)
        self.waiting, self.writing, self.named, self.spilling = [], [], [], []
        self.pins = []  # Each reader's extent, and where it saw it.
        self.disk_has_room = True

    def run(self):
        actions = (
            [self.request] * 4 + [self.seal] * 3 + [self.pin, self.unpin, self.delete, self.end_spill] * 2
        )
        actions += [self.demote, self.lose_writer, self.toggle_disk]
        for _ in range(ACTIONS):
            self.random.choice(actions)()
            self.check()
        while self.spilling:
            self.end_spill()
        require(not self.waiting, "store progress", f"{self.waiting} wait with no spill under way")
        while self.writing or self.pins or self.named:
            self.lose_writer(), self.unpin(), self.delete()
        left = self.budget.stored_bytes, self.budget.spilled_bytes
        require(left == (0, 0), "store leak", f"{left} bytes are left in memory and on disk")

    def check(self):
        extents = {*self.writing, *self.named, *self.spilling, *(extent for extent, _ in self.pins)}
        end = 0
        for offset, size in sorted((e.offset, e.size) for e in extents if e.offset is not None):
            require(offset >= end, "store overlap", f"two extents share byte {offset}")
            end = offset + size
        require(end <= CAPACITY, "store overlap", f"an extent ends at {end}")
        for extent in self.named:
            require(extent.offset is not None or extent.on_disk, "store loss", extent)
        for extent, offset in self.pins:
            require(offset is None or extent.offset == offset, "store loss", f"{extent} moved under a reader")

    def perform(self, effects):
        for do, extent in effects:
            if do in (Do.GRANT, Do.REFUSE):
                self.waiting.remove(extent)
                require(do is Do.GRANT or extent.memory_only, "store loss", f"{extent} was refused")
                self.writing += [extent] * (do is Do.GRANT)
            elif do is Do.SPILL:
                self.spilling.append(extent)
            elif do is Do.FORGET:
                require(extent.keep in COPIES, "store loss", f"{extent} was dropped")
                self.named.remove(extent)

    def take(self, items):
        return items.pop(self.random.randrange(len(items)))

    def request(self):
        keep = self.random.choice([None, *Keep])
        size = int(CAPACITY * self.random.choice((0, 0.02, 0.1, 0.2, 0.2, 0.4, 1.3)) * self.random.random())
        self.waiting.append(Extent(0, size, keep, memory_only=self.random.random() < 0.15))
        self.perform(self.budget.request(self.waiting[-1]))

    def seal(self):
        if self.writing:
            extent = self.take(self.writing)
            if extent.keep is not None:
                self.budget.seal(extent)
                self.named.append(extent)
            self.perform(self.budget.unpin(extent))

    def lose_writer(self):
        if self.writing:
            self.perform(self.budget.unpin(self.take(self.writing)))

    def pin(self):
        if self.named:
            extent = self.random.choice(self.named)
            self.budget.pin(extent)
            self.pins.append((extent, extent.offset))

    def unpin(self):
        if self.pins:
            self.perform(self.budget.unpin(self.take(self.pins)[0]))

    def delete(self):
        if self.named:
            self.perform(self.budget.delete(self.take(self.named)))

    def demote(self):
        if made_here := [extent for extent in self.named if extent.keep not in COPIES]:
            self.budget.demote(self.random.choice(made_here))

    def end_spill(self):
        if self.spilling:
            self.perform(self.budget.spill_ended(self.take(self.spilling), self.disk_has_room))

    def toggle_disk(self):
        self.disk_has_room = self.random.random() < 0.7
