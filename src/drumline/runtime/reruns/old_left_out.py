"""Up to release 0.6.0, a write above an unfinished run left new input out. Its job ends by saying so."""

import os

from msgspec import Struct

from drumline.errors import ResumeError
from drumline.runtime.connecting import connect
from drumline.runtime.context import job_release
from drumline.runtime.reruns.job_log import job_log_of


class LeftOutNote(Struct, frozen=True, tag="left out 1"):
    table: str
    names: list[str]  # Emptied once the user has been told.


def check_nothing_was_left_out() -> None:
    if not int(os.environ.get("DRUMLINE_ATTEMPT", 0)) or (job_release() or 7) > 6:
        return
    with connect() as session:
        log, lacks = job_log_of(session), []
        for call, note in log.notes(LeftOutNote):
            if note.names:
                lacks.append(f"{note.table} may lack {', '.join(note.names)}")
                log.note(call.index, LeftOutNote(note.table, []))
    if lacks:
        raise ResumeError(
            f"under an earlier release, this job's writes left new input out: {'; '.join(lacks)}. All else "
            "has finished. If that input was marked as done, take the mark back for the next job"
        )
