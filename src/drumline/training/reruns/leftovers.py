"""Files that may hold the result of a run whose place another takes. That one must not start from them."""

import os
import re

from drumline.runtime.reruns import clock, files
from drumline.runtime.reruns.file_watcher import ANY_FILE, LATER_FILE, SPARED_FILE, Leftover, stamp_of
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.once import recorded_after
from drumline.runtime.reruns.tries import end_after
from drumline.runtime.reruns.uses import is_sent
from drumline.training.reruns.notes import CallNote
from drumline.training.reruns.stored import Stored, stored_runs_of

# Such a file may hold older rows too, and a table's log may name it.
_OF_A_TABLE = re.compile(r"\.(parquet|avro|orc|metadata\.json)$|/_delta_log/")
_MOST_LEFTOVERS = 200  # They must fit in one message to a member's watcher.
_LAST_WRITE_S = 30.0  # For so long after its job's end, a member that has not heard of that may go on.


def leftovers_of(log: JobLog, old: Stored, attempt_began: float) -> dict[str, Leftover]:
    """The files that a run wrote, and that are as it or a later one left them, on whichever host."""
    later = [old, *(each for each in stored_runs_of(log).earlier if log.is_unclaimed(each.call.index))]
    later += (each for each in stored_runs_of(log).gone if each.call.index > old.call.index)
    uses, contents, found = old.uses, old.contents(log), dict[str, Leftover]()
    ended = end_after(log, old.note.taken_at).at if old.precedes_retry else attempt_began
    until = min(ended + files.CLOCK_LAG_S, attempt_began)
    began = (old.note.rows if isinstance(old.note, CallNote) else old.note).interval.end
    # A file that the run made may have taken the place of one that it read.
    read = (name for name, digest in uses.inputs.items() if digest != files.MISSING and "*" not in name)
    has_inputs = all(is_sent(name) or os.path.exists(files.path_of(name)) for name in read)
    has_later_once = recorded_after(log, old.call.index)
    for name in sorted([*uses.outputs, *uses.unseen], key=lambda name: name not in uses.updated):
        if len(found) == _MOST_LEFTOVERS:
            break
        stamp, at = stamp_of(path := files.path_of(name)), files.changed_at(name)
        is_own = any(files.has(name, left) for left in {each.uses.outputs.get(name) for each in later})
        can_go = (name in contents or (name in uses.created and has_inputs)) and not _OF_A_TABLE.search(path)
        if has_later_once and uses.outputs.get(name):  # That would not write it again.
            can_go &= files.has(name, uses.outputs[name])
        if stamp and not is_own and old.call.state != "finished" and uses.outputs.get(name) == "":
            # It was cut off before it could note digests, so the time decides. In doubt the file is barred.
            is_put_back = name in contents and files.has(name, files.digest_of(contents[name]))
            is_put_back |= stamp[1] < (began - files.CLOCK_LAG_S) * 1e9 and at >= until
            is_own = at < min(ended + _LAST_WRITE_S, attempt_began) and not is_put_back
            can_go &= at < until
        aside = files.beside(name, f"before-{old.call.run}-was-replaced") if can_go else ""
        elsewhere = stamp, began - clock.of_host(0), until - clock.of_host(0)
        found[path] = stamp if is_own else None, contents.get(name), aside, elsewhere
    for path in _saved_below(old, min(ended, attempt_began))[: _MOST_LEFTOVERS - len(found)]:
        found.setdefault(path, (stamp_of(path), None, "", None))
    if uses.has_child and old.note.ended_at:  # It may have looked anywhere.
        start, end = old.note.ended_at - files.TICK_S, min(ended, attempt_began)
        known = [name for name in [*uses.inputs, *uses.logs] if start <= files.changed_at(name) < end]
        for name in known[: _MOST_LEFTOVERS - len(found)]:
            found.setdefault(files.path_of(name), (None, None, "", None))
        found[LATER_FILE] = _between(old, start, end)
    if old.call.state != "finished":
        starts = [note.rows.interval.start for _, note in log.notes(CallNote)]
        last = min(
            ended + _LAST_WRITE_S, attempt_began, *(each for each in starts if each > old.note.taken_at)
        )
        found[f"{ANY_FILE}{old.call.run}"] = _between(old, began, last)
    return found


def removable(run: Stored) -> list[str]:
    """Those of its own files that a trial may remove, since their copies lie elsewhere."""
    return sorted(filter(files.is_small, {*run.uses.outputs, *run.uses.logs}))[:_MOST_LEFTOVERS]


def sparing(run: Stored, since: float, until: float) -> dict[str, Leftover]:
    """For a trial of that run, which may remove no other file from between those times."""
    own = (os.path.realpath(files.path_of(name)) for name in removable(run))
    return dict.fromkeys((SPARED_FILE + path for path in ["", *own]), _between(run, since, until))


def _between(run: Stored, start: float, end: float) -> Leftover:
    """By the clock of the disk that has the run's files."""
    uses = run.uses
    known = (name for name in [*uses.outputs, *uses.glances, *uses.inputs] if not is_sent(name))
    lag_s = clock.lag_of_file_s(files.path_of(next(known, ".")))
    return None, None, "", (None, start - lag_s, end - lag_s)


def _paths_in(names: list[str], left_out: set[str]) -> list[str]:
    """A name that ends with a slash stands for its folder's entries."""
    paths = []
    for name in names:
        path = files.path_of(name)
        paths += [os.path.join(path, each) for each in files.entries_of(path)] if name[-1] == "/" else [path]
    return [path for path in paths if files.name_of(path) not in left_out]


def _saved_below(old: Stored, until: float) -> list[str]:
    """The files that came after the run's end where it had looked, as when the program saves its model."""
    if not old.note.ended_at:  # The program never heard of an end.
        return []
    unread = _paths_in(old.uses.changed_glances(), {*old.uses.inputs, *old.uses.logs})
    return [path for path in unread if old.note.ended_at - files.TICK_S <= files.changed_at(path) < until]
