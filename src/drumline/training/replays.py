"""Compares a step that runs again after a restart with the summary of its first run."""

import math
import zlib
from itertools import islice

import msgspec
from msgspec.structs import replace

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import Position
from drumline.training.messages import StepSummary, ValueSample

SUMMARISED_STEPS = 3
VERSION = 1
# A stored record has these bounds, whatever the gang's size. An all-reduce spreads one rank's difference.
STORED_RANKS, STORED_NAMES = 8, 12


class StoredSummaries(msgspec.Struct, frozen=True):
    """Those of the steps after a saved checkpoint, as the controller keeps them."""

    run: str
    code: str | None  # A digest of the function and the validation rows.
    workers: int
    summaries: list[StepSummary]
    # Digests of the user's modules that workers imported, which `code` may miss.
    modules: dict[str, str] = {}

    def encode(self) -> bytes:
        return bytes([VERSION]) + zlib.compress(msgspec.msgpack.encode(self), 1)  # The ranks mostly agree.

    @classmethod
    def decode(cls, data: bytes) -> "StoredSummaries":
        if data[0] != VERSION:
            raise ResumeError(f"the run's summaries have format {data[0]}, and this Drumline reads {VERSION}")
        return msgspec.msgpack.decode(zlib.decompress(data[1:]), type=cls)


def differ(one: ValueSample, other: ValueSample) -> bool:
    distance = sum(abs(a - b) for a, b in zip(one.values, other.values, strict=False))
    return len(one.values) != len(other.values) or distance > max(one.margin, other.margin)


class Replays:
    """The driver's record of a run's summaries, back to its newest saved checkpoint."""

    def __init__(self) -> None:
        self.summaries: dict[tuple[Position, int], StepSummary] = {}  # By position and rank.

    def adopt(self, stored: StoredSummaries) -> None:
        self.summaries |= {(each.position, each.sender.rank): each for each in stored.summaries}

    def after(self, step: int, workers: int) -> list[StepSummary]:
        """The summaries to store with the checkpoint of that step."""
        stride = math.ceil(workers / STORED_RANKS)
        return [
            replace(each, samples=dict(islice(each.samples.items(), STORED_NAMES)))
            for (position, rank), each in self.summaries.items()
            if rank % stride == 0 and step < position.step <= step + SUMMARISED_STEPS
        ]

    def forget_up_to(self, step: int) -> None:
        self.summaries = {key: summary for key, summary in self.summaries.items() if key[0].step > step}

    def inexact(self, summary: StepSummary) -> str | None:
        """Name what is not bit for bit as an earlier generation had it in this step, if anything."""
        earlier = self.summaries.get((summary.position, summary.sender.rank))
        values = {name: sample.values for name, sample in earlier.samples.items()} if earlier else {}
        return next((name for name, each in summary.samples.items() if values.get(name) != each.values), None)

    def differing(self, summary: StepSummary) -> str | None:
        """Name what differs from that by more than rounding, if anything."""
        earlier = self.summaries.get((summary.position, summary.sender.rank), summary).samples
        pairs = ((name, earlier.get(name, sample), sample) for name, sample in summary.samples.items())
        return next((name for name, then, now in pairs if then is not now and differ(then, now)), None)

    def difference(self, summary: StepSummary) -> str | None:
        """Keep the summary, and say so if an earlier generation got other numbers in this step."""
        rank, step = summary.sender.rank, summary.position.step - 1
        earlier = self.summaries.setdefault((summary.position, rank), summary)
        if not (name := self.differing(summary)):
            return None
        suspects = f"{', '.join(earlier.unsaved)}, which could not be saved; " * bool(earlier.unsaved)
        return (
            f"step {step} ran again after a restart, and {name} came out differently on "
            f"rank {rank}. The checkpoint is kept. Likely causes: {suspects}state in a library, a "
            "file or a thread; set-up code that gives other values each time, or reads a file that has "
            "changed; or use of the clock. "
            "Track that state through state_dict and load_state_dict, or pass deterministic=False "
            "if the function is not meant to repeat exactly"
        )
