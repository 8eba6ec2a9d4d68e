"""How a loop ended, and so whether a finished run can go on."""

from collections.abc import Mapping

from msgspec.structs import replace

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import EndedBy, LeftEpoch, Position, RankState
from drumline.training.member.carried.marks import Leaf
from drumline.training.member.set_up.edits import Limits
from drumline.training.member.state.kept_blobs import Blobs
from drumline.training.member.state.snapshots import Snapshots

OLD_EXIT = "exit"  # In `changed`, it lets a run go on that an earlier release saved as finished.
IS_OVER = (
    "the function ended this run's loop itself, by `break` or `return`, so the run is over. Start a new run "
    "with init_from. To be able to raise a limit later, give it to gang.epochs(n, max_steps=...)"
)
HOLDS_OLD_END = (
    "an earlier release saved this finished run as its function returned, so what the code below its "
    "loop did to tracked state, such as to load the best weights, is in the saved state. To go on from "
    f"that, pass changed=[{OLD_EXIT!r}] to train. Or start a new run with init_from"
)
HAS_NO_STEPS = "the run has finished, and has no steps left. Give it more epochs, or start a new run"


class Ending:
    """Owns the snapshot from where Drumline ended the loop, which goes into the final checkpoint.

    It is taken before the function can see that end, so a longer run passes through the same state.
    """

    def __init__(self, snapshots: Snapshots) -> None:
        self._snapshots = snapshots
        self.kept: LeftEpoch | None = None
        self._blobs: Blobs = {}
        self._ended_by: EndedBy = "own code"

    def keep(self, position: Position, rows: int, is_in_batches: bool, ended_by: EndedBy = "limit") -> None:
        self._snapshots.tables.mark_end(True)
        state, blobs = self._snapshots.capture_end(position, rows, is_in_batches)
        self.kept, self._ended_by = LeftEpoch(position, replace(state, ended_by=ended_by)), ended_by
        self._blobs = self._snapshots.aside.keep("end", blobs)
        if is_in_batches and state.carried and state.carried.obstacle:
            self._snapshots.tell(
                f"cannot be given a higher limit than its {position.step} steps: {state.carried.obstacle}"
            )

    def forget_own_exit(self) -> None:
        """Another `for` has taken up the epochs."""
        if self._ended_by == "own code":
            self.kept, self._blobs = None, {}
            self._snapshots.tables.mark_end(False)

    def add_to(self, final: RankState, blobs: Blobs) -> tuple[RankState, Blobs]:
        kept, (tables, rows) = self.kept, self._snapshots.tables.at_end(final.tables)
        if kept and kept.state:
            kept = replace(kept, state=replace(kept.state, tables=kept.state.tables | tables))
        return replace(final, left_epoch=kept, ended_by=self._ended_by), {**self._blobs, **rows, **blobs}


def is_higher(first: Limits, now: Limits) -> bool:
    """None stands for no limit."""
    pairs = zip(first, now, strict=False)
    return any(old is not None and (new is None or new > old) for old, new in pairs)


def refuse_old_end() -> None:
    raise ResumeError(HOLDS_OLD_END)


def beside_trainer(tracked: Mapping[str, object], own: str) -> list[str]:
    """The tracked names that an earlier release did not keep as a trainer's loop left them."""
    return [
        name
        for name, each in tracked.items()
        if each is not tracked[own] and not type(each).__module__.startswith("drumline.")
    ]


def was_left_early(saved: RankState, start: Position) -> bool:
    """For a finished run of 0.5.0 or earlier, which does not say how it ended."""
    return bool(saved.limits) or start.batch is not None or start.epoch < (start.epochs or 0)


def check_old_exit(saved: RankState, leaves: Mapping[str, Leaf], has_more: bool, is_named: bool) -> bool:
    """Say whether such a run goes on. That release noted the integers that may have been its limit."""
    is_raised = any(name not in leaves or leaves[name].value != old for name, old in saved.limits.items())
    if (has_more or is_raised) and not is_named:
        raise ResumeError(
            "an earlier release saved this run after its function had ended the loop by `break` or `return`. "
            "What it did on its way out, such as to set a flag or to count a step, is in the saved state. "
            f"To go on from that, pass changed=[{OLD_EXIT!r}] to train. Or start a new run with init_from"
        )
    return is_named
