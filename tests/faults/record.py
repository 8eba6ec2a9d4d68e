"""What members, programs and onlookers saw, in a folder outside the cluster's.

Each writer appends whole entries to a file of its own, one `write` each, so `kill -9` loses none that was
written. Times are monotonic, which all processes of one host share.
"""

import os
import secrets
import struct
import time
from collections import defaultdict
from pathlib import Path
from typing import Union

import msgspec
from msgspec import Struct, field

# A job's number and `gang.generation`. They sort in the order of starting, also across `resume=True`.
Generation = tuple[int, int]


class Entry(Struct, tag=True, kw_only=True):
    at: float = field(default_factory=time.monotonic)


class State(Struct, frozen=True):
    """One rank's tracked state."""

    step: int
    digest: str
    lineage: tuple[tuple[Generation, int], ...]  # Who made it: each generation, with its first step.


# Members.


class Began(Entry):
    generation: Generation
    rank: int
    pid: int
    token: int  # Random for each generation and rank. This process adds it to each all-reduce, in its lane.
    state: State
    has_slot: bool = True  # Or it shares those of its node's other ranks.


class Copied(Began):
    """A second process for a rank of a running generation, with the state that its twin handed over."""


class Stepped(Entry):
    generation: Generation
    rank: int
    epoch: int
    step: int  # From 0.
    row_ids: bytes
    tokens: list[float]  # What the all-reduce gave back in each rank's lanes.
    steps: list[float]
    sums: str  # The digest of the rest of what it gave back.
    digest: str  # Of the state afterwards.


# Programs.


class Called(Entry):
    """A driver is about to call `train`, or has taken the place of one that stored that call."""

    job: int
    pid: int


class Trained(Entry):
    states: list[State]
    loss: float
    steps: int
    generations: int


class Failed(Entry):
    who: str
    error: str


class Computed(Entry):
    """A result of the batch work beside the job."""

    what: str
    answer: int
    expected: int


# Onlookers.


class Shown(Entry):
    """What `drumline status` said of the gang."""

    asked_at: float
    generation: Generation
    state: str
    saved_step: int | None
    slots_held: int
    saved_on: list[str]
    leader: str | None
    on_disk: dict[str, int]  # Just afterwards: the highest step that each node's disk held intact.
    saving_step: int | None = None


class Loaded(Entry):
    """What `load_checkpoint` gave: None if it said that there is no checkpoint."""

    asked_at: float
    state: State | None
    on_disk: dict[str, int]


class Sampled(Entry):
    """The nodes' processes, as the kernel shows them."""

    running: dict[str, list[int]]
    stopped: list[int]
    shared_bytes: dict[str, int]
    private_bytes: dict[str, int]  # Without a submitted driver's.
    spilled_bytes: dict[str, int]
    stopped_nodes: list[str] = []  # Those whose own daemon is stopped.
    born_at: dict[int, float] = {}  # By pid, since a busy host soon gives a dead process's pid to another.


class Injected(Entry):
    kind: str
    target: str
    machines: list[str]
    lost_disks: list[str]


class Healed(Entry):
    machines: list[str]


KINDS = (Began, Copied, Stepped, Called, Trained, Failed, Computed, Shown, Loaded, Sampled, Injected, Healed)
_LENGTH = struct.Struct("<I")
_decoder = msgspec.msgpack.Decoder(Union[KINDS])  # noqa: UP007


class Recorder:
    def __init__(self, folder, name):
        path = Path(folder) / f"{name}-{secrets.token_hex(4)}.entries"
        self._file = open(path, "ab", buffering=0)  # noqa: SIM115

    def add(self, entry):
        data = msgspec.msgpack.encode(entry)
        self._file.write(_LENGTH.pack(len(data)) + data)

    def close(self):
        self._file.close()


class Record:
    """`record[Began]` is the list of those entries so far, by time. `writers` is the start of their names."""

    def __init__(self, folder, writers=""):
        self.folder, self._writers = Path(folder), writers
        self._entries = defaultdict(list)
        self._offsets = defaultdict(int)

    def __getitem__(self, kind):
        return self._entries[kind]

    def refresh(self):
        """Read what has been added. An entry that is cut short is still being written, or was never true."""
        grown = set()
        for name in os.listdir(self.folder):
            if name.startswith(self._writers) and name.endswith(".entries"):
                for entry in self._read_new(name):
                    self._entries[type(entry)].append(entry)
                    grown.add(type(entry))
        for kind in grown:
            self._entries[kind].sort(key=lambda entry: entry.at)
        return self

    def _read_new(self, name):
        with open(self.folder / name, "rb") as file:
            file.seek(self._offsets[name])
            data = memoryview(file.read())
        while len(data) >= _LENGTH.size and len(data) >= (end := _LENGTH.size + _LENGTH.unpack_from(data)[0]):
            yield _decoder.decode(data[_LENGTH.size : end])
            self._offsets[name] += end
            data = data[end:]
