"""Refuses a write that is like no earlier one, if making it would double rows or lose them."""

import os
import re
from collections.abc import Sequence

from drumline.data.io.storage import File, Storage
from drumline.data.reruns import arrivals
from drumline.data.reruns.callers import Caller
from drumline.data.reruns.queries import queries_of
from drumline.data.reruns.write_history import WriteHistory
from drumline.data.reruns.write_rules import Earlier, WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns import advice, fresh
from drumline.runtime.reruns.places import Round
from drumline.runtime.reruns.retries import last_end


class Harm:
    """`files` are those that the new write reads, and `scratch` the scratch names in its folder's path."""

    def __init__(
        self,
        history: WriteHistory,
        caller: Caller,
        new: WriteNote,
        files: Sequence[File],
        overwrite: bool,
        scratch: list[str],
        s3: Storage | None,
    ) -> None:
        self._history, self._caller, self._new = history, caller, new
        self._files, self._overwrite, self._scratch = files, overwrite, scratch
        self._s3 = s3
        self._origins = {each.tag: each for each in history.origins(new)}
        seen = [history.seen_by(caller, tag) for tag in self._origins if tag != new.tag]
        self._ahead = [each for each in seen if each.is_ahead and not each.is_kept_by_once]
        self._passed = [new, *(each.note for each in seen if not each.is_ahead)]
        self._outside = {form for each in self._passed for form in each.outside}

    def check(self, in_folder: Sequence[Earlier]) -> None:
        if not self._new.completes:
            self._check_own_result()
            self._check_other_folder()
            self._check_other_stamp()
            self._check_skipped_values()
        for each in (each for each in in_folder if each.is_ahead and each.is_whole):
            if not (self._overwrite and (self._is_another_round(each) or self._precedes(each, in_folder))):
                self._check_can_be_made_again(each)
                self._check_not_needed(each)
            elif self._has_lost_its_input(each.note) and not _is_shared_by_rounds(in_folder):
                self._check_can_be_made_again(each)

    def _precedes(self, write: Earlier, in_folder: Sequence[Earlier]) -> bool:
        """A round that no variable names is known by its request, if it repeats one before that write."""
        new = self._new
        before = (each.note for each in in_folder if each.is_ahead and each.number < write.number)
        is_repeat = any((old.place, old.request) == (new.place, new.request) for old in before)
        return is_repeat and write.note.place == new.place and not new.place.round.is_named

    def _has_lost_its_input(self, old: WriteNote) -> bool:
        """Whether its input has gone, and no other folder has taken all its rows."""
        heirs = (
            e for _, e in self._history.notes.values() if old.tag in e.sources and e.folder != old.folder
        )
        if old.place.step or any(e.finished and (e.keeps_rows or not e.steps) for e in heirs):
            return False
        if not self._files:
            return bool(old.rows) and self._caller.has_list and old.place.lines == self._new.place.lines
        firsts = (each for each in self._history.origins(old) if each.tag not in self._origins)
        return any(each.read and each.read.fate(self._files, self._s3) == "gone" for each in firsts)

    def _check_own_result(self) -> None:
        """A write that reads its own folder has been compared with the earlier ones there."""
        new = self._new
        for old in (each.note for each in self._ahead if not self._is_another_round(each)):
            has_same_rows = bool(old.outside & self._outside) or self._brings_rows_of(old)
            is_here = _is_like(old.folder, new.folder, self._scratch)
            is_own = old.place.lines == new.place.lines or (is_here and (old.replaces_rows or has_same_rows))
            if is_own and new.kind == "plain":
                raise ResumeError(
                    "write_parquet: this code is running again, and its rows come from what it has already "
                    f"written to {old.folder}, above a write that had replaced its input. They might be "
                    'added twice. Nothing was written. Put those steps in one call, as in dl.once("load", '
                    "load). To go on now, take the finished steps out of the script, and retry"
                )

    def _check_other_folder(self) -> None:
        new, scratch = self._new, self._scratch
        alike = self._history.same_calls(new, self._caller)
        if any(_is_like(each.note.folder, new.folder, scratch) for each in alike):
            return
        for each in alike:
            old, is_same_round = each.note, each.note.place.round == new.place.round
            is_stamped = _is_like(old.folder, new.folder, fresh.parts_of(new.folder, may_be_round=True))
            is_sure = is_same_round and (new.place.round.is_named or old.request == new.request)
            # A write that was lost in its commit may be whole, though its end was never noted.
            is_there = _may_have_rows(old.folder) or (old.finished and not self._is_retry_of(each))
            is_edited = self._is_retry_of(each) and (old.above != new.above or not new.is_programs)
            if is_there and (is_stamped or (is_sure and not is_edited)):
                raise _written_elsewhere(old)

    def _check_other_stamp(self) -> None:
        """A new time or id may also have changed the query or the round, and a retry the call itself."""
        new = self._new
        if not fresh.is_new(new.folder):
            return
        alike = [
            e.note for e in self._history.calls_on_same_input(new, self._caller) if not e.is_kept_by_once
        ]
        if any(_is_like(old.folder, new.folder, self._scratch) for old in alike):
            return
        stamps = fresh.parts_of(new.folder)
        for old in alike:
            if _is_like(old.folder, new.folder, stamps) and _may_have_rows(old.folder):
                raise _written_elsewhere(old)

    def _check_skipped_values(self) -> None:
        """A write above this one, which the program has skipped, keeps the first value of a variable."""
        new, history = self._new, self._history
        for _, old in history.log.notes(WriteNote) if new.new_variables else ():
            if old.folder == new.folder or old.place.lines == new.place.lines:
                return
            is_in_scope = old.place.round in (new.place.round, Round())
            if is_in_scope and (names := sorted(old.new_variables & new.new_variables)):
                seen = history.seen_by(self._caller, old.tag)
                is_skipped = seen.is_ahead or seen.is_kept_by_once
                is_made_again = any(
                    history.notes[tag][1].place.lines == old.place.lines for tag in history.callers
                )
                is_made_again |= history.log.has_written_in(old.folder)
                if is_skipped and not is_made_again and _may_have_rows(old.folder):
                    raise ResumeError(
                        f"write_parquet: this code is running again, and has skipped its write to "
                        f"{old.folder}, whose rows have an earlier value of {names[0]}. Nothing was written. "
                        f"{advice.keep_values(*names)}. To go on now, retry with the first value written "
                        "into the script"
                    )

    def _check_can_be_made_again(self, write: Earlier) -> None:
        may_be_mended = self._overwrite and self._is_retry_of(write)
        # Otherwise nothing explains other rows from memory, and their input may have gone unseen.
        is_edited = write.is_of_caller or write.note.above != self._new.above
        is_edited |= self._history.log.has_begun_run
        pending, seen = [write.note.tag], set(self._origins)
        while pending:
            if (tag := pending.pop()) in seen:
                continue
            seen.add(tag)
            old = self._history.notes[tag][1]
            if cause := self._lack_of(old, may_be_mended, is_edited):
                raise ResumeError(
                    f"write_parquet: this code is running again, and {write.note.folder} has rows from "
                    f"{cause}. The call now brings other files or rows, and the first could not be made "
                    f"again. Nothing was written. {advice.keep_values()}. Put a write whose input will go "
                    'in a call of its own, as in dl.once("load", load). To go on now, take the finished '
                    "write out of the script, or delete that folder if its rows may go, and retry"
                )
            pending += (each for each in old.sources if self._history.seen_by(self._caller, each).is_ahead)

    def _check_not_needed(self, write: Earlier) -> None:
        if not self._is_retry_of(write) and queries_of(self._history.log).is_needed_by_a_run(write.note.tag):
            raise ResumeError(
                f"write_parquet: this code is running again, and would give {write.note.folder} other rows "
                "than its unfinished run began with. Nothing was written, and the checkpoint is kept. "
                f"{advice.keep_values()}. To go on from the checkpoint now, retry with the finished write "
                "taken out of the script. Any other retry trains the run anew"
            )

    def _lack_of(self, old: WriteNote, may_be_mended: bool, is_edited: bool) -> str:
        if old.rows and not self._brings_rows_of(old):
            if not may_be_mended:
                return "memory"
            if (listed := old.listed and old.listed.fate(())) == "gone":
                return "memory, and a file that the program had listed has gone"
            if not (is_edited or listed == "changed"):
                return "memory"
        if old.outside <= self._outside and (old.kind == "plain" or old.read is None):
            return ""
        if old.read is None:
            has_grown = arrivals.before_growth(list(self._files), old.outside, old.newest_ns)
            return "" if has_grown else "other files, of which release 0.6.0 noted too little"
        fate = old.read.fate(self._files, self._s3)
        return "" if fate == "there" or (fate == "changed" and may_be_mended) else f"a file that has {fate}"

    def _brings_rows_of(self, old: WriteNote) -> bool:
        return bool(old.rows) and any(old.rows == each.rows for each in self._passed)

    def _is_retry_of(self, write: Earlier) -> bool:
        return self._caller.had_raised if write.is_of_caller else write.note.interval.end < last_end()

    def _is_another_round(self, write: Earlier) -> bool:
        """An edit may have put the old write in `once`, as our refusals advise, or taken it out."""
        old, new = write.note.place, self._new.place
        if write.is_kept_by_once or old.step != new.step:
            return True
        if old.keys != new.keys:
            is_nested = all(one == other for one, other in zip(old.keys, new.keys, strict=False))
            return not (is_nested and self._is_retry_of(write))
        return old.round.is_surely_not(new.round)


def _written_elsewhere(old: WriteNote) -> ResumeError:
    return ResumeError(
        f"write_parquet: this code is running again, and has already written to {old.folder} "
        "with this call. It now names another folder, so the rows would be there twice. Nothing "
        f"was written. {advice.keep_values()}. To go on now, retry with the first folder's name "
        "written into the script"
    )


def _is_shared_by_rounds(in_folder: Sequence[Earlier]) -> bool:
    """Whether one call has written there in two rounds. A new listing alone makes a round look new."""
    places = {(each.note.folder, each.note.place) for each in in_folder}
    return len(places) > len({(folder, place.lines) for folder, place in places})


def _is_like(old: str, new: str, parts: list[str]) -> bool:
    """Whether the paths differ at most where the new one has these parts."""
    fixed = re.split("|".join(map(re.escape, parts)), new) if parts else [new]
    return bool(re.fullmatch("[^/]+".join(map(re.escape, fixed)), old))


def _may_have_rows(folder: str) -> bool:
    names = (name for _, _, names in os.walk(folder) for name in names)
    return not os.path.isabs(folder) or any(name.endswith(".parquet") for name in names)
