"""How a checkpoint's state comes back, as the function enters its loops. See journal/restore-order.md."""

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import RankState
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.determinism.torch_seeds import end_set_up
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.loop import ending
from drumline.training.member.loop.epoch_values import EpochValues
from drumline.training.member.loop.state import LoopState
from drumline.training.member.replicas.replicating import Replicating
from drumline.training.member.set_up.check import SetUpCheck
from drumline.training.member.set_up.edits import Terms
from drumline.training.member.state.snapshots import Snapshots
from drumline.training.member.state.tracking import Tracker
from drumline.training.member.tables.tables import Tables
from drumline.training.messages import Launch, NoEpochsLeft


class WayBack:
    """Set-up ends, the epoch's first state returns, the code above the batches runs, and the step's returns.

    A first generation takes the same way, with nothing to restore. `source` is always the loop's iterator.
    """

    def __init__(
        self,
        launch: Launch,
        link: DriverLink,
        group: CollectiveGroup,
        state: LoopState,
        tracker: Tracker,
        snapshots: Snapshots,
        tables: Tables,
        replicating: Replicating,
    ) -> None:
        self._resumption = resumption = launch.resumption  # The checkpoint, if there is one.
        self._link, self._group, self._state, self._tracker = link, group, state, tracker
        self._snapshots, self._tables, self._replicating = snapshots, tables, replicating
        self._values = EpochValues(tracker, snapshots, resumption)
        self.set_up = SetUpCheck(launch, link, group, tracker)
        # Whether the checkpoint is an earlier run's, whose function may have been another.
        self.is_resumed = bool(resumption and resumption.saved.artifact.owner != link.sender.run)
        self.is_resized = bool(resumption and resumption.is_resized)
        self._had_finished = bool(resumption and resumption.saved.artifact.final)
        self._has_batched = False  # Whether a batch loop has begun in this generation.

    def enter_epochs(self, source: object, terms: Terms) -> None:
        state, tracker, resumption = self._state, self._tracker, self._resumption
        end_set_up()
        self._group.background.finish()
        self._snapshots.one_model.at_loop_start()
        has_epochs_left = state.start.epoch < state.bounds.epochs
        was_saved_here = state.start.batch is None or not has_epochs_left
        self._end_set_up(source, terms, has_epochs_left and not state.is_at_limit)
        if self._had_finished and resumption and not state.bounds.is_open:
            tracker.carrier.repeats_epoch = not (was_saved_here or resumption.state.epoch_start)
        tracker.restore("epochs", was_saved_here)
        if resumption and not was_saved_here and (start := resumption.state.epoch_start):
            state.shown_step = start.step
        if was_saved_here:
            self._replicating.join()
        self._after_restore(was_saved_here)

    def enter_batches(self, source: object) -> None:
        state, values, resumption = self._state, self._values, self._resumption
        self._tracker.arrive("batches", source)
        if not resumption or self._has_batched:
            values.note()
            self._tracker.restore("batches", True)
        else:
            self._has_batched, is_here = True, state.next_batch is not None
            # At an epoch's start, another batch size may be the function's own plan.
            is_resized = self.is_resized or (is_here and state.batch_size != state.start.batch_size)
            leaves, marks = values.note(is_needed=True)
            self.set_up.check_batch_size(state.batch_size)
            if is_here:
                values.restore(resumption, leaves, marks, is_resized, self.set_up.is_edited)
            if is_resized:
                self.set_up.check_schedules(state.batch_size, state.epoch)
            state.shown_step = None
        self._replicating.join()
        self._replicating.before_steps()
        self._after_restore(is_last=True)

    def enter_rounds(self, source: object, terms: Terms) -> None:
        self._end_set_up(source, terms, self._state.step < self._state.bounds.epochs)
        self._tracker.restore("epochs", True)
        self._replicating.before_steps()
        self._after_restore(is_last=True)

    def end_if_unchanged(self) -> None:
        """A finished run that was resumed, and has taken no further step, keeps its result."""
        if self._had_finished and self._state.step == self._state.start.step:
            self._link.halt(NoEpochsLeft(self._link.sender))

    def check_restored(self) -> None:
        if self._tracker.awaits_its_loop and not self._had_finished:
            raise ResumeError(
                f"the checkpoint is from the middle of epoch {self._state.start.epoch}, but the function "
                "passed over that epoch's batches, which it read before. The code above the batch loop "
                "must decide alike each time, so test the clock or a file below that loop instead"
            )

    def check_entered(self) -> None:
        if self._tracker.lacks_its_loop:
            raise ResumeError(
                "the checkpoint's state comes back in the loop over gang.epochs, which the function did "
                "not enter. To only read that state, use dl.load_checkpoint or init_from"
            )

    def _end_set_up(self, source: object, terms: Terms, has_steps_left: bool) -> None:
        """A finished run that is not to go on ends here."""
        self._tables.end_set_up()
        self._state.is_in_set_up = False
        if self._tracker.files.follows_a_start:
            self._group.barrier()
        self._tracker.find_loop(source)
        goes_on = True
        if self._had_finished and self._resumption:
            goes_on, terms.bars_edits = self._can_go_on(self._resumption.state, terms, has_steps_left)
        self._snapshots.keep_made(*self.set_up.at_loop_start(terms))
        if not goes_on:
            self.end_if_unchanged()
        self._tracker.arrive("epochs", source)
        self.set_up.after_baseline()

    def _can_go_on(self, saved: RankState, terms: Terms, has_steps_left: bool) -> tuple[bool, str | None]:
        """Of a finished run. With that comes the reason why it can take no edit, if there is one."""
        if saved.ended_by == "own code":
            if ending.is_higher(self.set_up.first_limits, terms.limits):
                raise ResumeError(ending.IS_OVER)
            return False, ending.IS_OVER
        if not has_steps_left:
            return False, ending.HAS_NO_STEPS
        return True, ending.IS_OVER if saved.ended_by == "cut" else None

    def _after_restore(self, is_last: bool) -> None:
        self.set_up.after_restore(is_last)
        if is_last:
            self._tracker.files.after_restore()
        while self.set_up.notices:
            self._snapshots.tell(self.set_up.notices.pop(0))
