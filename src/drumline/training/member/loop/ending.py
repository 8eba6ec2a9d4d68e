"""How a loop ended, and so whether a finished run can go on."""

from msgspec.structs import replace

from drumline.training.checkpoints.format import EndedBy, LeftEpoch, RankState
from drumline.training.member.loop.events import Listener
from drumline.training.member.loop.state import LoopState
from drumline.training.member.set_up.edits import Limits
from drumline.training.member.state.kept_blobs import Blobs
from drumline.training.member.state.snapshots import Snapshots

IS_OVER = (
    "the function ended this run's loop itself, by `break` or `return`, so the run is over. Start a new run "
    "with init_from. To be able to raise a limit later, give it to gang.epochs(n, max_steps=...)"
)
HAS_NO_STEPS = "the run has finished, and has no steps left. Give it more epochs, or start a new run"


class Ending(Listener):
    """Owns the snapshot from where Drumline ended the loop, which goes into the final checkpoint.

    It is taken before the function can see that end, so a longer run passes through the same state.
    """

    def __init__(self, state: LoopState, snapshots: Snapshots) -> None:
        self._state, self._snapshots = state, snapshots
        self.kept: LeftEpoch | None = None
        self._blobs: Blobs = {}
        self._ended_by: EndedBy = "own code"

    def keep(self, is_in_batches: bool = False, ended_by: EndedBy = "limit") -> None:
        if self.kept:
            return
        position, rows = self._state.position, self._state.epoch_rows
        if is_in_batches:
            position = replace(position, resizes=self._state.resizes)
        self._snapshots.tables.mark_end(True)
        state, blobs = self._snapshots.capture_end(position, rows, is_in_batches)
        self.kept, self._ended_by = LeftEpoch(position, replace(state, ended_by=ended_by)), ended_by
        self._blobs = self._snapshots.aside.keep("end", blobs)
        if is_in_batches and state.carried and state.carried.obstacle:
            self._snapshots.tell(
                f"cannot be given a higher limit than its {position.step} steps: {state.carried.obstacle}"
            )

    def loop_ends(self, is_late: bool) -> None:
        if not is_late:  # After the function's own exit, this serves only to repeat the code below the loop.
            self.keep(ended_by="limit" if self._state.bounds.is_open else "own code")

    def loop_goes_on(self) -> None:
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
