"""When each try of a job ended. A file that changed before then was changed by the job, not by an edit."""

from msgspec import Struct

from drumline.runtime.connecting import connect
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import is_last_end_exact, last_end


class EndNote(Struct, frozen=True, tag="end 1"):
    at: float
    is_exact: bool = True  # Otherwise it may have been long before.


def note_last_end() -> None:
    """Call it before the program runs. The controller tells a retry only of the newest end."""
    if last_end():
        with connect() as session:
            log = job_log_of(session)
            ends = [note.at for call, note in log.notes(EndNote) if log.claim(call.index)]
            if last_end() not in ends:
                log.note(log.new_index(), _last())


def end_after(log: JobLog, time: float) -> EndNote:
    """That of the try which was running then. It must be an earlier one than this."""
    later = (note for _, note in log.notes(EndNote) if note.at > time)
    return min([_last(), *later], key=lambda note: note.at)


def _last() -> EndNote:
    return EndNote(last_end(), is_last_end_exact())
