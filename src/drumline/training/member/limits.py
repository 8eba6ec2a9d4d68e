"""What made a loop stop early, and what a resume that goes on must do about it."""

from collections.abc import Collection, Mapping
from numbers import Real
from typing import Any

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import Position, RankState
from drumline.training.member.carried.exits import Flag, exits_at
from drumline.training.member.carried.frames import ActiveCall
from drumline.training.member.carried.marks import Leaf, leaves_of, put_in_slot
from drumline.training.member.tracking import Tracker
from drumline.training.repeats import some_of

_LITERAL = "a test of "
_CLOCKS = frozenset({"time", "monotonic", "perf_counter", "now"})
_FLAG_TYPES = bool, int, str, type(None)


class Limits:
    """A limit is a constant integer that the step stopped at, or that a test names and a count had reached.

    A flag is a literal that is assigned only on the way out of the batches.
    """

    def __init__(self, tracker: Tracker, start: Position, saved: RankState | None) -> None:
        self._tracker, self._carrier, self._start = tracker, tracker.carrier, start
        self._unset: dict[str, Any] = {}  # The plain values before the run that is resumed could set a flag.
        self._set: dict[str, Any] = {}  # Those that it had changed, and that no way out explains.
        self._had_limit = False  # Whether that run had reached one.
        self._edited: set[str] = set()  # The last words of the numbers that were others for that run.
        # What that run set as it left this epoch, and that may or may not still be due. The values' `repr`.
        self.old_flags = dict(saved.old_flags) if saved else {}
        self.found: dict[str, int] = {}  # For the final checkpoint.
        self.raised: dict[str, int] = {}  # Those of the finished run that set-up now makes higher.

    def on_stop(self, position: Position, epoch: int) -> None:
        """Call where the loop is left early, in that epoch."""
        start, step, tested = self._start, position.step, self._tested()
        has_finished_its_epoch = epoch == start.epoch == position.epoch - 1
        if step <= start.step + 1 or has_finished_its_epoch:
            self._check_stop(step)
        if has_finished_its_epoch and self.old_flags:
            self._check_old_flags(epoch)
        leaves, baseline = self._tracker.leaves(), self._carrier.baseline
        constants = {name: leaf for name, leaf in leaves.items() if baseline.is_constant(name, *leaf)}
        named = (
            leaf.value
            for name, leaf in leaves.items()
            if name not in constants and _last_word(name) in tested
        )
        reached = max(step, epoch, *map(_count_of, named))
        self.found = {
            name: value
            for name, value in self._integers(constants).items()
            if abs(value - step) <= 1 or _last_word(name) in tested or name.startswith(_LITERAL)
            if value <= reached + 1 and value.bit_length() < 63 and name.isprintable()
        }

    def compare(self, saved: Mapping[str, int], has_shown_step: bool) -> None:
        """Call as a finished run's loop begins again, before anything is restored."""
        self.note_unset(leaves := self._tracker.leaves())
        self._had_limit = bool(saved)
        self.raised = {
            name: value
            for name, value in self._integers(leaves).items()
            if value > saved.get(name, value)
            if not (has_shown_step and value == self._start.step)  # A copy of the step is no limit.
        }

    def note_unset(self, leaves: Mapping[str, Leaf]) -> None:
        self._unset = {name: leaf.value for name, leaf in leaves.items() if type(leaf.value) in _FLAG_TYPES}

    def note_edits(self, leaves: Mapping[str, Leaf], edited: Collection[str]) -> None:
        """Call above the first batch of the epoch that was left, with the names that differ there."""
        self._edited = {_last_word(name) for name in edited if isinstance(leaves[name].value, Real)}

    def clear_flags(self, calls: Collection[ActiveCall], has_start: bool = False) -> None:
        """Call once the finished run's state is back. `calls` read the batches, if it goes on in them.

        If `has_start`, the unset values are from that very epoch, so all that differ were set in it.
        """
        flags, is_void = _flags_in(calls), self._is_stop_void(calls)
        variables, self._set = self._carrier.live_variables(), {}
        for name, leaf in leaves_of(variables, self._tracker.objects).items():
            if (
                type(leaf.value) not in _FLAG_TYPES
                or (unset := self._unset.get(name, leaf.value)) == leaf.value
            ):
                continue
            is_flag = _flag(name, repr(leaf.value)) in flags
            if is_flag and is_void and put_in_slot(leaf, unset):
                continue
            if type(leaf.value) is not int:
                self._set[name] = leaf.value
            if name.isprintable() and (is_flag or (has_start and type(leaf.value) is bool)):
                self.old_flags[name] = repr(leaf.value)
        self._carrier.assign(variables)

    def _is_stop_void(self, calls: Collection[ActiveCall]) -> bool:
        """Otherwise the finished run stopped for a reason that may still hold, such as its loss."""
        if self._had_limit or not _CLOCKS.isdisjoint(self._tested()):
            return True
        exits = [exits_at(frame.f_code, site) for frame, site in calls]
        return sum(each.reasons for each in exits) == 1 and any(self._edited & each.tested for each in exits)

    def _check_old_flags(self, epoch: int) -> None:
        """No batch has left that epoch again, so one longer run would have stopped earlier, or not here."""
        flags, leaves = _flags_in(self._carrier.batch_calls), self._tracker.leaves()
        tested = {
            each for frame, site in self._carrier.epoch_calls for each in exits_at(frame.f_code, site).tested
        }
        if names := [
            name
            for name, value in self.old_flags.items()
            if name not in leaves or repr(leaves[name].value) == value
            if _flag(name, value) in flags or (_last_word(name) in tested and not self._is_renewed(name))
        ]:
            raise ResumeError(
                f"the loop stopped after epoch {epoch}, with {some_of(names)} still as the finished run had "
                "left it, and Drumline cannot tell whether that run's reason to stop still holds. To train "
                "on, remove the flag and leave both loops by `return`. Give a run that has converged no more "
                "epochs. The checkpoint is kept"
            )

    def _check_stop(self, step: int) -> None:
        """The loop is left at the first test that a flag of the finished run could have decided."""
        if not (short := [name for name, value in self.raised.items() if step + 1 < value]):
            return
        tested, leaves = self._tested(), self._tracker.leaves()
        if names := [
            name
            for name, value in self._set.items()
            if name in leaves and leaves[name].value == value and not tested.isdisjoint(name.split(".")[1:])
        ]:
            raise ResumeError(
                f"the limit in {some_of(short)} is higher now, but the loop stopped at step {step}, with "
                f"{some_of(names)} still as the finished run had left it. Test the limit itself for the "
                "`break`, or start a new run with init_from. The checkpoint is kept"
            )

    def _is_renewed(self, name: str) -> bool:
        """Say whether the steps assign it, so that it is no mark of the way out."""
        place = _flag(name, "")[:2]
        return any(place in exits_at(frame.f_code, site).stored for frame, site in self._carrier.batch_calls)

    def _tested(self) -> set[str | int]:
        calls = self._carrier.epoch_calls + self._carrier.batch_calls
        return {each for frame, site in calls for each in exits_at(frame.f_code, site).tested}

    def _integers(self, leaves: Mapping[str, Leaf]) -> dict[str, int]:
        """With the largest literal of the tests in each function that takes the epochs."""
        found = {name: leaf.value for name, leaf in leaves.items() if type(leaf.value) is int}
        for frame, site in self._carrier.epoch_calls:
            if numbers := [each for each in exits_at(frame.f_code, site).tested if type(each) is int]:
                found[_LITERAL + frame.f_code.co_name] = max(numbers)
        return found


def _flag(name: str, value: str) -> Flag:
    return Flag(_last_word(name), name.count(".") == 1, value)


def _flags_in(calls: Collection[ActiveCall]) -> set[Flag]:
    return {each for frame, site in calls for each in exits_at(frame.f_code, site).flags}


def _count_of(value: Any) -> int:
    return value if type(value) is int else len(value) if type(value) in (list, dict, set) else 0


def _last_word(name: str) -> str:
    return name.rpartition(".")[2]
