"""Makes a job that another cluster left unfinished one of this cluster's, so that a submit retries it."""

from msgspec.structs import replace

from drumline.control.backup.descriptions import NO_JOB
from drumline.control.machine import schema
from drumline.control.machine.schema import (
    CallRecord,
    JobRecord,
    ProgressRecord,
    RunRecord,
    is_run_id,
    number_of,
)
from drumline.control.machine.state import ClusterState
from drumline.errors import Error
from drumline.protocol.job_log_messages import KeyFound
from drumline.protocol.types import Program


def adopt_job(state: ClusterState, key: str, program: Program, found: KeyFound) -> None:
    """Raises `Error`, and changes nothing, if a retry could do finished work again."""
    own = state.jobs.with_key(key)
    if own and (found.is_own or not found.writer) and not own.record.may_lack_calls:
        return
    if found.problem:
        raise _refusal(key, found.problem)
    if not found.writer:
        return
    (logged,), runs = schema.load(found.records, JobRecord), schema.load(found.records, RunRecord)
    if own and own.record.nonce != logged.nonce and state.calls.indices(own.record.id):
        raise _refusal(key, f"job {own.record.id} of this cluster has done other work under that key")
    calls = schema.load(found.records, CallRecord)
    if own and _has_gone_past(state, own.record, logged, calls):  # The backup has been put back.
        own.record.follows = found.writer
        return state.outbox.save(own.record)
    for run in runs:
        if run.id in state.runs.all and not _present_record(state, run):
            raise _refusal(key, f"this cluster has given the id of its run {run.id} to another run")
        if _was_superseded(state, run):
            raise _refusal(key, f"its finished run {run.id} of {run.name!r} is no longer in the backup")

    id = own.record.id if own else state.jobs.new_id()
    state.cluster.runs = max([state.cluster.runs, *(number_of(run.id) for run in runs if is_run_id(run.id))])
    state.outbox.save(state.cluster)
    state.calls.adopt(id, calls)
    outcomes = {each.id: each.progress for each in schema.load(found.records, ProgressRecord)}
    for run in runs:
        if not (record := _present_record(state, run)):  # Its call begins a new run, as after a deletion.
            if run.id in outcomes and run.id not in state.runs.all:  # A later step may compare its metrics.
                shown = replace(run, job=NO_JOB, index=number_of(run.id), parent=id, deleted=True)
                shown.settle_on(None)
                state.runs.adopt(shown, outcomes[run.id])
            continue
        if run.job == logged.id:
            state.runs.give_to_job(record, id, run.index)
        else:
            record.parent = id
        if record.state == run.state == "failed":
            record.error, record.cause, record.cancelled = run.error, run.cause, run.cancelled
        state.outbox.save(record)
    job = replace(logged, id=id, program=replace(program, variables={}), incarnation=None)
    job.follows, job.epoch = found.writer, state.cluster.epoch
    if job.state == "running":  # It may have gone on until now.
        job.state, job.error, job.ended_at = "failed", "its cluster was lost", state.events.wall_clock()
    state.jobs.adopt(job)  # Late, since a crash may keep only the first writes.
    state.keys.note_adopted(key)


def _has_gone_past(state: ClusterState, own: JobRecord, logged: JobRecord, calls: list[CallRecord]) -> bool:
    """Whether a later attempt here has all that the log has. An empty note is a body that has been freed."""
    notes = {each.index: each.note for each in state.calls.of_job(own.id)}
    is_later = own.nonce == logged.nonce and own.attempt > logged.attempt and not own.may_lack_calls
    return is_later and all(notes.get(each.index) in (each.note, b"") for each in calls)


def _present_record(state: ClusterState, run: RunRecord) -> RunRecord | None:
    if gang := state.runs.all.get(run.id):
        return (
            gang.record if (gang.record.name, gang.record.started_at) == (run.name, run.started_at) else None
        )
    # One that resumed a finished run, and added nothing, has no copy of its own.
    owner = state.runs.all.get(run.saved.owner) if run.saved and not run.parent else None
    return run if owner and owner.record.saved == run.saved and run.state == "finished" else None


def _was_superseded(state: ClusterState, run: RunRecord) -> bool:
    """Trained again, it could start from a later model, or take that one's place."""
    if run.name is None or run.state != "finished" or not run.saved or _present_record(state, run):
        return False
    named = (gang.record for gang in state.runs.all.named(run.name))
    return any(each.saved and each.ranked_at > run.ranked_at for each in named)


def _refusal(key: str, problem: str) -> Error:
    return Error(
        f"the key {key!r} belongs to an unfinished job on an earlier cluster, which cannot go on here: "
        f"{problem}. To run the program from its top, take out what must not be done again, and give it "
        "another key"
    )
