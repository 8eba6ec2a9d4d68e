"""Whether a `write_parquet` call is one that has been made. No I/O. docs/reruns.md has the contract."""

from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.receipts import is_within
from drumline.data.reruns.clock_readings import Interval, Reading, are_same
from drumline.data.reruns.read_files import ReadFiles
from drumline.errors import ResumeError
from drumline.runtime.reruns import advice
from drumline.runtime.reruns.places import Round

MOST_INPUTS = 2000  # Groups of input files that are noted, so that a note has room.
_PLAN_DIGITS = 32  # Of a note's `query`. The rest stands for its refs and actors.
# A rewrite reads its own folder. A compaction does too, but a second one would change no row.
Kind = Literal["plain", "rewrite", "compaction"]


class Step(Struct, frozen=True, array_like=True):
    """Where a gang's member is."""

    run: int  # A digest of its id.
    rank: int
    step: int  # -1 in set-up.
    epoch: int
    is_in_batch: int


class Place(Struct, frozen=True, array_like=True):
    """Where the program is."""

    keys: tuple[str, ...]  # Of `once`.
    step: Step | None
    round: Round  # Of its loops. In a task, the task's function and arguments count too.
    lines: str  # A digest of the user's calls that are under way.


class WriteNote(Struct, frozen=True, tag="write 2"):
    """What a write is, stored before it begins. Only its receipt shows that it was made."""

    folder: str
    tag: str
    kind: Kind
    place: Place
    query: str  # A digest of its plan, apart from times and rows in memory.
    readings: list[Reading]
    interval: Interval
    rows: str  # A digest of its rows from memory, in any order, or "".
    # A digest of its input files, apart from its own folder's, or "". The job's own count by their `content`.
    other_files: str
    inputs: tuple[str, str]  # Its `input_digests`.
    order: str  # A digest of its rows from memory in their order.
    has_functions: bool
    replaces_rows: bool
    is_programs: bool  # No worker made it.
    keys: tuple[str, ...] = ()  # As in its place, for `once`.
    sources: list[str] = []  # The tags of the job's writes whose files it reads.
    input_forms: set[str] = set()  # What `other_files` is the digest of.
    content: str = ""  # The tag of the first write that gave these rows. A scratch folder is made again.
    starts_over: bool = False  # Once it is made, the folder's earlier receipts no longer count.
    finished: bool = False
    uses: bytes = b""  # What its functions used, once it has finished.
    height: int = 0  # Of its rows from memory.
    above: str = ""  # A digest of the script above it, and of all else that `submit` sent.
    outside: set[str] = set()  # The `file_forms` of its input that the job has not written.
    is_input_old: bool = False  # It reads files in its folder that are older than its process.
    keeps_rows: bool = False  # It reads its own folder, and no step of it can drop a row but a duplicate.
    table_before: str = ""  # A digest of the rows that it builds on, in a gang or if they are new.
    is_table_unread: bool = False  # It repeats a lost step, and nobody has read the files that it replaces.
    by_row: list[str] = []  # Digests of its `added_by_row` and of its whole plan, apart from paths.
    newest_ns: int = 0  # When the last of its files from other folders was changed.
    completes: str = ""  # The tag of the write whose files it has left out of its input.
    # Release 0.6.0 had no field from here on.
    exact: str = ""  # The `exact_digest` of its plan.
    steps: set[str] = set()  # A digest of each step of that.
    added_steps: set[str] = set()  # Those that get no row from its own folder.
    read: ReadFiles | None = None  # Its input that the job has not written.
    sequence: list[str] = []  # The readers and steps that rows from outside its folder pass, in their order.
    new_variables: set[str] = set()  # The program's variables whose new time or id it uses.
    listed: ReadFiles | None = None  # The files that its rows from memory may come from.

    @property
    def request(self) -> tuple[object, ...]:
        return self.query, self.rows, self.other_files, *self.readings


class Earlier(NamedTuple):
    """One of the job's writes."""

    number: int  # Its index in the job's log.
    note: WriteNote
    is_ahead: bool  # A lost attempt, task or gang made it, and the caller has not come to it again.
    is_in_this_attempt: bool = False  # Another call of this attempt has made it, or come to it.
    is_whole: bool = False  # Its files are there.
    is_kept_by_once: bool = False  # It will not be made again.
    is_of_caller: bool = False  # An earlier run of the caller's task made it, in this attempt.
    is_passed: bool = False  # The caller itself has made it, or come to it.
    is_of_lost_step: bool = False  # Of the caller's run, which has not come to it again.


class Situation(NamedTuple):
    history: list[Earlier]  # Those that have a receipt, oldest first.
    last_foreign: int  # How many of them came before the last write of another job.
    is_intact: bool  # The files of the folder's last write are as it left them.
    has_rows: bool
    inputs_ahead: list[Earlier]  # Those that are ahead, and wrote files that the new one reads.
    other_inputs: set[str]  # The `input_forms` of the rest of its input.
    may_be_fed_back: bool  # Its rows from memory may have been read from the folder.
    is_unopened: bool  # But this attempt is known not to have opened the folder's files.
    is_on_course: Callable[[Earlier], bool]  # Since that write there has been no retry, and no new run.
    is_needed: Callable[[Earlier], bool]  # The program is on its way to an unfinished run below it.
    are_functions_same: Callable[[Earlier], bool]  # Nothing that they used has changed.
    origins: Callable[[WriteNote], list[WriteNote]]  # It, and the writes that its rows come from by any way.
    replaced_tags: set[str]  # Of the files that it reads in its own folder.
    before_programs: set[str]  # The tags of those that the unsubmitted program's own write has followed.


def same_write(new: WriteNote, now: Situation) -> Earlier | None:
    """The write that the new one repeats. Raises `ResumeError` if that cannot be known."""
    starts = (at for at, each in enumerate(now.history) if _starts_over(each, new) and not each.is_ahead)
    since = now.history[max(starts, default=-1) + 1 :]
    here = [each for each in since if (each.note.folder, each.note.keys) == (new.folder, new.keys)]
    completed = {each.note.completes for each in here}
    ahead = [each for each in here if each.is_ahead and each.note.tag not in completed]
    # A change to a table has not reached a partition that was written again since.
    overtaken = [e for e in ahead if any(each.note.folder != new.folder for each in _overtakers(e, now))]
    ahead = [each for each in ahead if each not in overtaken]
    alike = [each for each in ahead if _is_same_call(each.note, new)]
    if new.kind == "compaction":
        is_done = now.is_intact and bool(now.inputs_ahead)
        done = (each for each in alike if is_done and not _overtakers(each, now))
        return next((each for each in done if each.note.place.round == new.place.round), None)
    keyed = [e for e in since if e.is_ahead and _has_got_a_key(e.note, new) and not now.is_on_course(e)]
    if new.kind == "plain":
        return _same_plain_write(new, now, ahead, alike, keyed)
    if found := _same_rewrite(new, now, alike):
        if not now.is_intact:
            raise ResumeError(
                f"write_parquet: this job has already changed the rows of {new.folder} in place, and its "
                "files have been changed by other means since. They may hold that result, or new input. "
                "Nothing was written. Check the rows, and submit what is left as a new job"
            )
        return found
    for each in (each for each in overtaken if each.note.kind == "rewrite"):
        if not now.replaced_tags <= {other.note.tag for other in _overtakers(each, now)}:
            raise ResumeError(
                f"write_parquet: this job has already changed the rows of {new.folder} in place, and has "
                "since written a part of them again, so only some have that change. Nothing was written. "
                "Write the changed rows to a folder of their own, or delete this one and fill it again"
            )
    if not new.place.step and any(each.is_in_this_attempt and _is_equal(each.note, new) for each in here):
        raise ResumeError(
            f"write_parquet: this job has made the same write over its own input in {new.folder} before, and "
            f"after a lost machine the two could not be told apart. Nothing was written. {_GIVE_KEYS}"
        )
    _check_not_at_another_step(new, here)
    doubts = [e for e in ahead if e in alike or e.note.kind == "rewrite" or _has_same_new_rows(e.note, new)]
    doubts += [each for each in keyed if _may_have_its_rows(each.note, new)]
    if doubts := [each for each in doubts if not is_same_run(each.note.place, new.place)]:
        _check_skipped(new, now, doubts)
    return None


def _check_not_at_another_step(new: WriteNote, here: list[Earlier]) -> None:
    """A thread or the clock may choose the step in which a rank appends."""
    for old in (each.note.place for each in here if each.is_of_lost_step and new.keeps_rows):
        assert old.step and new.place.step
        if (old.lines, old.step.rank) == (new.place.lines, new.place.step.rank):
            raise ResumeError(
                f"write_parquet: the gang was started again, and this call had changed {new.folder} in its "
                f"lost step {old.step.step}. It now comes at another point, and might be applied twice. "
                "Nothing was written. Write in fixed steps, and wait for the write in its step. To go on "
                "now, write the table again above the loop, without the rows from gang.step on"
            )


_GIVE_KEYS = (
    'Give each such write a key, as in dl.once(f"clean {day}", lambda: rows.write_parquet(...)), around the '
    "task if one writes. Or write to a folder that the rows do not come from"
)


def write_to_complete(new: WriteNote, now: Situation) -> Earlier | None:
    """The same append, if no later write to the table and no unfinished run has built on it."""
    if len(now.history) <= now.last_foreign or not now.is_intact:
        return None
    old = (last := now.history[-1]).note
    is_same = old.by_row[:1] == new.by_row[:1] if old.kind == "plain" else old.by_row == new.by_row
    is_here = last.is_ahead and old.folder == new.folder and _is_at_same_place(last, new, now)
    return last if is_same and is_here and _has_steps_of(old, new) and not now.is_needed(last) else None


def content_of(new: WriteNote, now: Situation) -> str:
    """For a write that is to be made. It has an earlier one's rows if only their files have gone."""
    for each in now.history:
        old = each.note
        is_equal = _is_equal(old, new) and (old.order, old.place.round) == (new.order, new.place.round)
        if each.is_ahead and new.kind == "plain" and is_equal and now.are_functions_same(each):
            return old.content
    return new.tag


def is_same_run(one: Place, other: Place) -> bool:
    return bool(one.step and other.step and one.step.run == other.step.run)


def _same_rewrite(new: WriteNote, now: Situation, alike: list[Earlier]) -> Earlier | None:
    def is_repeat(old: WriteNote) -> bool:
        """The write that began a table comes back as an append, if the program asks whether it exists."""
        has_begun_it = old.kind == "plain" and _has_same_new_rows(old, new) and _has_steps_of(old, new)
        return has_begun_it or _is_equal(old, new) or _is_staged_alike(old, new, now)

    equal = (each for each in alike if is_repeat(each.note))
    found = next((each for each in equal if now.is_on_course(each) or now.are_functions_same(each)), None)
    return found or _standing(new, now, alike)


def _is_staged_alike(old: WriteNote, new: WriteNote, now: Situation) -> bool:
    """Whether only scratch names differ. A retry may have changed what a function uses."""
    firsts = now.origins(old)
    twins = (
        not e.has_functions and any(_has_work_of(first, e) for first in firsts) for e in _staged(new, now)
    )
    return bool(_staged(new, now)) and old.place == new.place and _has_work_of(old, new) and all(twins)


def _has_work_of(old: WriteNote, new: WriteNote) -> bool:
    is_alike = _has_query_of(old, new) if old.kind == new.kind else _has_steps_of(old, new)
    return is_alike and (old.rows, old.outside) == (new.rows, new.outside)


def _staged(new: WriteNote, now: Situation) -> list[WriteNote]:
    """The writes that its rows come from, other than through its own folder."""
    return now.origins(replace(new, sources=[tag for tag in new.sources if tag not in now.replaced_tags]))[1:]


def _has_begun_its_input(earlier: Earlier, new: WriteNote, now: Situation) -> bool:
    """Whether it staged a table's first rows, and comes back with that table as a further input."""
    old = earlier.note
    has_input = (old.rows, old.outside) == (new.rows, new.outside) and now.other_inputs <= old.input_forms
    is_alike = old.place == new.place and has_input and _has_steps_of(old, new)
    return is_alike and earlier.is_whole and old in now.origins(new) and now.are_functions_same(earlier)


def _same_plain_write(
    new: WriteNote, now: Situation, ahead: list[Earlier], alike: list[Earlier], keyed: list[Earlier]
) -> Earlier | None:
    for each in alike:
        old = each.note
        is_same_round = old.place.round == new.place.round
        if old.rows != new.rows or (
            old.has_functions and not (is_same_round and now.are_functions_same(each))
        ):
            continue
        is_equal = _is_equal(old, new) and old.inputs == new.inputs
        if is_equal and (old.order == new.order or now.is_on_course(each)) and _is_in_folder(each, now):
            return each
        is_input_gone = any(other.number > each.number for other in now.inputs_ahead)
        is_rest_same = now.other_inputs <= old.input_forms or now.is_on_course(each)
        if is_input_gone and is_rest_same and is_same_round and _has_query_of(old, new) and now.has_rows:
            return each
    if found := next((each for each in ahead if _has_begun_its_input(each, new, now)), None):
        return found
    keyed = [each for each in keyed if each.note.replaces_rows]  # One that began the table read none of it.
    from_memory = [e for e in [*ahead, *keyed] if e.note.rows and e.note.place.step == new.place.step]
    if not new.rows or not from_memory or any(each.note.rows == new.rows for each in from_memory):
        return None
    is_for_a_run = any(now.is_needed(each) and now.is_on_course(each) for each in from_memory)
    if not now.may_be_fed_back or (now.is_unopened and not is_for_a_run):
        return None
    if now.is_intact and any(_is_at_same_place(each, new, now) for each in alike):
        raise _other_input(new, "its rows from memory")
    # Tasks with other functions or arguments make other writes.
    is_same_task = any(e.is_of_caller or e.note.place.round == new.place.round for e in from_memory)
    if new.is_programs or (is_same_task and not new.place.step):
        _check_skipped(new, now, from_memory)
    return None


def _check_skipped(new: WriteNote, now: Situation, doubts: list[Earlier]) -> None:
    """Refuse unless these are other rounds of a loop, which the program has skipped by its own marks."""
    rounds = [note.place.round for note in (new, *(each.note for each in doubts))]
    is_new_round = all(each.note.place.round != new.place.round for each in now.history)
    is_same_loop = all(
        each.note.query == new.query or each.note.above == new.above or now.is_on_course(each)
        for each in doubts
    )
    if new.is_programs and is_new_round and is_same_loop and all(e.values and e.is_named for e in rounds):
        return
    raise ResumeError(
        f"write_parquet: this code is running again, and its earlier write to {new.folder} has already "
        "replaced what may be its input. This one differs, so it may be a second application or a new write. "
        "Nothing was written. To go on now, take the finished write out of the script and retry. Or first "
        "delete that folder, and put back any rows of it that the job reads. A dl.once that is added now "
        f"helps only later jobs. {_GIVE_KEYS}"
    )


def _has_got_a_key(old: WriteNote, new: WriteNote) -> bool:
    """Whether an edit may have put the old write in `once`, as our refusals advise."""
    return old.folder == new.folder and old.keys != new.keys and new.keys[: len(old.keys)] == old.keys


def _may_have_its_rows(old: WriteNote, new: WriteNote) -> bool:
    return old.kind == "rewrite" or _has_same_new_rows(old, new) or bool(old.outside & new.outside)


def _is_same_call(old: WriteNote, new: WriteNote) -> bool:
    """A rewrite's query may depend on what the table holds, so it is also known by its place."""
    if old.place.step != new.place.step:
        return False
    is_here = old.place.lines == new.place.lines if new.place.step else old.place == new.place
    return old.query == new.query or (new.kind == "rewrite" and old.kind != "compaction" and is_here)


def _has_same_new_rows(old: WriteNote, new: WriteNote) -> bool:
    has_rows = new.rows or new.other_files or (new.sequence and old.sequence[:1] == new.sequence[:1])
    return bool(has_rows) and (old.rows, old.other_files) == (new.rows, new.other_files)


def _is_equal(old: WriteNote, new: WriteNote) -> bool:
    return old.request == new.request and old.exact in ("", new.exact)


def _has_query_of(old: WriteNote, new: WriteNote) -> bool:
    """Apart from actors and scratch names."""
    if old.exact:
        return old.exact == new.exact
    return old.query[:_PLAN_DIGITS] == new.query[:_PLAN_DIGITS] and are_same(old.readings, new.readings)


def _has_steps_of(old: WriteNote, new: WriteNote) -> bool:
    """Whether both do the same to the rows that they add, whichever files those are in."""
    if not old.exact:
        return set(old.readings) <= set(new.readings)
    rest = iter(new.sequence)
    is_in_order = all(each in rest for each in old.sequence)
    # A further step may be one that only a table with rows gets, or an edit.
    may_be_edit = (
        new.kind == "rewrite" and old.above != new.above and 0 < len(old.sequence) < len(new.sequence)
    )
    return is_in_order and not may_be_edit and new.added_steps <= old.steps <= new.steps


def _standing(new: WriteNote, now: Situation, alike: list[Earlier]) -> Earlier | None:
    """The first write at this place, if the same input has only been fetched or staged again."""
    changes = [(e, _change_since(e, new, now)) for e in alike if _is_at_same_place(e, new, now)]
    found = next((each for each, change in changes if not change), None)
    if changes and not found:
        raise _other_input(new, changes[0][1])
    return found


def _other_input(new: WriteNote, change: str) -> ResumeError:
    hint = advice.keep_values() + ", and let a gang write only what follows from its step" * bool(
        new.place.step
    )
    return ResumeError(
        f"write_parquet: this code is running again, and has already made this write to {new.folder}. It now "
        f"brings other files or rows, because of {change}. Nothing was written, and the folder has the first "
        f"write's rows. {hint}. To go on now, retry with the input and values as they were, or with the "
        "finished write taken out of the script"
    )


def _is_at_same_place(earlier: Earlier, new: WriteNote, now: Situation) -> bool:
    """Whether unchanged code has come there again."""
    if new.place.step:  # A retry may resume the run with other values, but cannot undo a rewrite.
        return new.kind == "rewrite" or now.is_on_course(earlier)
    return earlier.note.place == new.place and new.place.round.is_named and now.is_on_course(earlier)


def _change_since(earlier: Earlier, new: WriteNote, now: Situation) -> str:
    """What may give the new write other rows, if anything."""
    old = earlier.note
    if not (_has_steps_of(old, new) if old.kind == "plain" else _has_query_of(old, new)):
        return "a value or a path in its query"
    if old.rows != new.rows:
        return "its rows from memory"
    firsts = now.origins(old)
    files = {form for first in firsts for form in first.outside}
    if not new.outside <= files:
        return "the files that it reads"
    for each in _staged(new, now):
        if not (
            each.outside <= files and any(_has_query_of(e, each) and e.rows == each.rows for e in firsts)
        ):
            return "the rows that were staged for it"
    return ""


def check_leaves_nothing_out(old: WriteNote, new: WriteNote, now: Situation) -> None:
    """The old write stands for the new one, whose input the program may go on to mark as done."""
    is_equal = _is_equal(old, new) or (old.kind != new.kind and _has_same_new_rows(old, new))
    if not is_equal and not new.outside <= {form for each in now.origins(old) for form in each.outside}:
        raise _other_input(new, "the files that it reads")


def _overtakers(earlier: Earlier, now: Situation) -> list[Earlier]:
    """The writes that were made after it, though the caller has passed them on its way there."""
    later = now.history[now.history.index(earlier) + 1 :]
    return [e for e in later if e.is_passed or (e.is_in_this_attempt and not earlier.is_of_caller)]


def _starts_over(earlier: Earlier, new: WriteNote) -> bool:
    return earlier.note.starts_over and is_within(new.folder, earlier.note.folder)


def _is_in_folder(earlier: Earlier, now: Situation) -> bool:
    """Whether the folder has its rows, or what the job's later writes have made of them."""
    if earlier.is_whole:
        return True
    if earlier.note.tag in now.before_programs:
        return now.is_intact
    later = now.history[(at := now.history.index(earlier)) + 1 :]
    if not later or at < now.last_foreign or _overtakers(earlier, now):
        return False
    old, last = earlier.note, later[-1].note
    # A rewrite of its table may have dropped all its rows. That one checks its own files.
    is_dropped = last.kind == "rewrite" and not is_within(last.folder, old.folder) and not now.has_rows
    if not now.is_intact and not (is_dropped and old in now.origins(last)):
        return False

    def replaces_it(other: Earlier) -> bool:
        """Rows from memory may have been read from it, unless they are the same call's next round."""
        may_be_its = other.note.rows and other.note.place.lines != old.place.lines
        return _starts_over(other, old) and not may_be_its and old not in now.origins(other.note)

    return not any(map(replaces_it, later)) or any(each.is_kept_by_once for each in later)
