"""The writes of a job that release 0.5.0 or an earlier one began. They left notes, but no receipts."""

import hmac

from msgspec import Struct

from drumline.data.io.written_names import MARK_DIGITS, marks_in, writes_among
from drumline.data.logical.plan import Plan
from drumline.data.output_folder import Folder
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.description import describe, digest_of, request_form
from drumline.data.reruns.write_rules import WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.tasks.notes import current_keys


class OldWriteNote(Struct, frozen=True, tag="write 1"):
    """The fields that are still read."""

    folder: str
    digest: str  # Of the plan, apart from any times in it.
    finished: bool = False
    readings: list[Reading] = []
    interval: Interval = Interval(0, 0)
    keys: tuple[str, ...] = ()
    listed: str = ""  # A digest of its input. Release 0.3.0 kept none.
    frames: str = ""  # A digest of the rows in memory that it reads, if any.
    replaces: str = ""  # Set if it changed its own input.
    workers_tag: str = ""  # If a worker made it, under keys of `once`.


def tags_of(log: JobLog) -> list[str]:
    return [_tag_of(log, call.index) for call, _ in log.notes(OldWriteNote)]


def was_made(log: JobLog, plan: Plan, folder: Folder, new: WriteNote) -> bool:
    """For a write of the program. Raises `ResumeError` if it cannot be known."""
    if not (notes := log.notes(OldWriteNote)) or log.has_written_in(new.folder):
        return False
    whole = {write.tag[-MARK_DIGITS:] for write, lacks in writes_among(folder.files()).items() if not lacks}
    made = {
        call.index: old
        for call, old in notes
        if (old.folder, old.keys, old.workers_tag) == (folder.url, current_keys.get(), "")
        and log.is_unclaimed(call.index)
        and (old.finished or _tag_of(log, call.index) in whole)
    }
    if not made or not folder.has_rows():
        return False
    index, old = next(iter(made.items()))
    described = describe(request_form(plan))
    is_equal = old.digest == digest_of([described.digest, described.unstable])
    is_needed = any(run > index for run in log.runs_ahead())
    is_retry = old.interval.end < last_end()
    if new.kind == "rewrite" or (new.rows and old.frames and not is_equal):
        if (is_retry and not is_equal) or not (is_needed or old.keys):
            raise ResumeError(
                f"write_parquet: an earlier release began this job, and its write to {folder.name} may "
                "be one that has already replaced its own input. Nothing was written. Check the rows, and "
                "submit what is left as a new job"
            )
        return log.claim(index)
    is_there = _tag_of(log, index) in whole or any(each.replaces for each in made.values())
    if old.listed:
        is_same = old.readings == new.readings and (old.listed == new.inputs[0] or new.kind == "compaction")
    else:  # Equal writes may be rounds on other rows.
        is_same = is_needed and len(made) == 1
    # This release may digest a function otherwise, but only a retry can have changed one.
    is_same = is_same and (is_needed and (is_equal or not is_retry) if new.has_functions else is_equal)
    return is_there and is_same and log.claim(index)


def check_tasks_rewrite(scope: str, folder: Folder) -> None:
    """Release 0.5.0 marked the names of the files that a task had changed in place."""
    marks = set(map(marks_in, folder.files())) if scope else ()
    if any(each[at:].startswith(scope) for each in marks for at in range(0, len(each), MARK_DIGITS)):
        raise ResumeError(
            f"write_parquet: an earlier release began this job, and a task has already changed {folder.name} "
            "in place. Nothing was written. Check the rows, and submit what is left as a new job"
        )


def _tag_of(log: JobLog, index: int) -> str:
    """A job from before 0.5.0 has no nonce."""
    if log.nonce:
        return hmac.digest(log.nonce.encode(), f"write {index}".encode(), "sha256").hex()[:16]
    session = log.session
    return hmac.digest(session.key, f"{session.caller.job}/write {index}".encode(), "sha256").hex()[:8]
