"""Keeps the state at which `break` or `return` left an epoch's batches, so that a resume can go on there."""

from msgspec.structs import replace

from drumline.training.checkpoints.format import LeftEpoch, Position, RankState
from drumline.training.member.carried.arrays import arrays_in
from drumline.training.member.carried.leaving import is_cut_at, stops_above_uses
from drumline.training.member.epoch import Reading
from drumline.training.member.snapshots import Pieces, Snapshots
from drumline.training.member.tracking import Tracker

NOT_SEEN = "no `break` or `return` was seen to close its batches"


class LeftEpochs:
    """Owns that state until the epoch ends. If the loop ends first, it goes into the final checkpoint."""

    def __init__(self, tracker: Tracker, snapshots: Snapshots) -> None:
        self._tracker, self._snapshots, self._habits = tracker, snapshots, tracker.habits
        self._left: LeftEpoch | None = None
        self._is_trained = False  # The batch that was in hand then.
        self._pieces: Pieces = {}
        self._layouts: dict[str, object] = {}
        self._marks: dict[str, object] = {}  # Of the tracked objects that the rest of the epoch left alone.

    def wants(self, position: Position) -> bool:
        """A loop that leaves each epoch at the same batch has finished this one."""
        return position.batch != self._habits.cut_at

    def on_break(self, position: Position, rows: tuple[int, int], has_called: bool, is_closing: bool) -> None:
        """`position` and the first of `rows` are from before the batch in hand, and the second is its length.

        That batch counts as trained unless the loop has yet to read it, or to make its usual collective call.
        Unless the batches are closing, this is the end of the loop over the epochs.
        """
        carrier = self._tracker.carrier
        way_out = carrier.way_out()
        is_unread = way_out.is_above_uses() if way_out else stops_above_uses(carrier.batch_calls)
        self._is_trained = is_trained = not is_unread and (has_called or not self._habits.steps_call)
        position = replace(
            position, batch=(position.batch or 0) + is_trained, step=position.step + is_trained
        )
        if position.batch != position.batch_size and is_cut_at(carrier.batch_calls, position.batch or 0):
            return
        left = LeftEpoch(position, None, rows=rows[0] + rows[1] * is_trained)
        if not (way_out and (is_closing or carrier.has_its_counters)):
            self._left = replace(left, obstacle=NOT_SEEN)
            return
        if not self._snapshots.start:
            self._left = replace(left, obstacle="its first state was not kept")
            return
        try:
            with carrier.as_if_staying(way_out, is_trained):
                state, pieces = self._snapshots.capture_epoch(position, left.rows or 0)
        except Exception as error:  # Any object's own code may raise, and nothing would see that from here.
            self._left = replace(left, obstacle=f"its state could not be saved: {error!r}")
            return
        if obstacle := state.carried and state.carried.obstacle:
            self._left = replace(left, obstacle=obstacle)
            return
        self._left, self._layouts = replace(left, state=state), self._layouts_now()
        self._marks = self._tracker.marks_by_name()
        self._pieces = {digest: bytes(each) for digest, each in pieces.items()}

    @property
    def has_seen_break(self) -> bool:
        return self._left is not None

    def forget(self) -> None:
        if self._left:
            self._left, self._pieces = None, {}

    def on_epoch_end(self, batch: int | None) -> None:
        self.forget()
        self._habits.cut_at = batch

    def on_loop_end(self, reading: Reading, is_late: bool) -> None:
        """Call if an epoch's batches are unfinished. If `is_late`, the code below the loop has run."""
        if self._left and self._left.state:
            now = {} if is_late else self._tracker.marks_by_name()
            self._marks = {name: marks for name, marks in self._marks.items() if marks == now.get(name)}
        # The code below the batch loop must not run for an epoch with no batches. A thread may still read.
        elif self._left and self._is_trained and self._tracker.carrier.batch_calls and not reading.peek():
            left = self._left.position
            self._left = LeftEpoch(replace(left, epoch=left.epoch + 1, batch=None, resizes=()), None, rows=0)

    def add_to(self, final: RankState, pieces: Pieces) -> tuple[RankState, Pieces]:
        """What the code below the loop did to a tracked object stays, as in any resume.

        One that the end of the epoch changed too is taken from before that, since that code runs again.
        """
        if not (left := self._left) or not left.state:
            return replace(final, left_epoch=left), pieces
        marks, layouts = self._tracker.marks_by_name(), self._layouts_now()
        below = {
            name: final.tracked[name]
            for name, layout in self._layouts.items()
            if marks[name] != self._marks.get(name, marks[name]) and layouts[name] == layout
        }
        later = {name: each for name, each in final.tracked.items() if name not in left.state.tracked}
        state = replace(left.state, tracked=left.state.tracked | below | later, limits=final.limits)
        own = {each: self._pieces[each] for each in state.digests() if each in self._pieces}
        return replace(final, left_epoch=replace(left, state=state)), {**own, **pieces}

    def _layouts_now(self) -> dict[str, object]:
        return {
            name: [(path, each.dtype, each.shape) for path, each in arrays_in(state)]
            for name, state in self._tracker.states().items()
        }
