"""A job's record, entries and sealed bodies, as release 8 of jobs stores them. Never write the file again."""

from pathlib import Path

import msgspec

from drumline.control.machine import schema
from drumline.protocol.call_messages import GetCleanEnds, LoggedCall
from drumline.runtime.replay.job_log import JobLog
from drumline.steps.progress import Progress, RunStep, Try

FIXTURE = Path(__file__).with_name("job-entries-8.bin")
VARIABLES = {"JOB": "j1", "ATTEMPT": "2", "ADDRESS": "unused:1", "TOKEN": "a made-up token"}


def test_they_open_whole(monkeypatch):
    records = msgspec.msgpack.decode(FIXTURE.read_bytes())
    (job,), calls = schema.load(records, schema.JobRecord), schema.load(records, schema.CallRecord)

    def answer(_, request):
        if isinstance(request, GetCleanEnds):
            return job.clean_ends
        listed = (each for each in calls if request.start <= each.index < request.stop)
        return [LoggedCall(each.index, each.note) for each in sorted(listed, key=lambda each: each.index)]

    monkeypatch.setattr(JobLog, "_ask", answer)
    for name, value in VARIABLES.items():
        monkeypatch.setenv(f"DRUMLINE_{name}", value)
    log = JobLog()
    progress = Progress(log.entries, log.clean_ends)
    assert (job.release, job.exit_means) == (8, "sequel")
    assert progress.next_move(Try(0, {})) == RunStep("second")
    assert log.body(progress.steps["first"].result) == b"its result"
