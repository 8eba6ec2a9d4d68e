"""Compares a step that runs again after a restart with the summary of its first run."""

from drumline.training.checkpoints.format import Position
from drumline.training.messages import StepSummary, ValueSample


def differ(one: ValueSample, other: ValueSample) -> bool:
    distance = sum(abs(a - b) for a, b in zip(one.values, other.values, strict=False))
    return len(one.values) != len(other.values) or distance > max(one.margin, other.margin)


class Replays:
    """The driver's record of a run's summaries, back to its newest saved checkpoint."""

    def __init__(self) -> None:
        self.summaries: dict[tuple[Position, int], StepSummary] = {}  # By position and rank.

    def forget_up_to(self, step: float) -> None:
        self.summaries = {key: summary for key, summary in self.summaries.items() if key[0].step > step}

    def inexact(self, summary: StepSummary) -> str | None:
        """Name what is not bit for bit as an earlier generation had it in this step, if anything."""
        earlier = self.summaries.get((summary.position, summary.sender.rank))
        values = {name: sample.values for name, sample in earlier.samples.items()} if earlier else {}
        return next((name for name, each in summary.samples.items() if values.get(name) != each.values), None)

    def difference(self, summary: StepSummary) -> str | None:
        """Keep the summary, and say so if an earlier generation got other numbers in this step."""
        rank, step = summary.sender.rank, summary.position.step - 1
        earlier = self.summaries.setdefault((summary.position, rank), summary)
        for name, sample in summary.samples.items():
            if name in earlier.samples and differ(earlier.samples[name], sample):
                suspects = f"{', '.join(earlier.unsaved)}, which could not be saved; " * bool(earlier.unsaved)
                return (
                    f"step {step} ran again after a restart, and {name} came out differently on "
                    f"rank {rank}. The checkpoint is kept. Likely causes: {suspects}state in a library, a "
                    "file or a thread; set-up code that gives other values each time; or use of the clock. "
                    "Track that state through state_dict and load_state_dict, or pass deterministic=False "
                    "if the function is not meant to repeat exactly"
                )
        return None
