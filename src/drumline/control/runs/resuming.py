"""Which run a name means, and whether a request may continue it. Pure."""

from collections.abc import Iterable

from drumline.control.jobs.jobs import Jobs
from drumline.control.machine.effects import NotYet
from drumline.control.machine.schema import RunRecord, number_of
from drumline.control.runs.generations import GangRun
from drumline.control.runs.index import RunIndex
from drumline.errors import ResumeError
from drumline.protocol.control_messages import (
    DATA_TERM,
    FILES_TERM,
    FINGERPRINT_TERM,
    OLD_RUN,
    FindCheckpoint,
    OpenRun,
    OtherDataError,
)


def oldest_first(runs: Iterable[GangRun]) -> list[GangRun]:
    """By when each was last opened, saved or returned. A retry comes back to a run with an older id."""
    return sorted(runs, key=lambda gang: (gang.record.ranked_at, number_of(gang.record.id)))


def find(runs: RunIndex, request: FindCheckpoint) -> GangRun | None:
    """The newest run of a name that has a checkpoint, or else the run with that id.

    A run that failed or was cancelled leaves a half-trained model, so an earlier finished one is preferred.
    """
    if request.is_id:
        if not ((own := runs.get(request.name)) and request.parent):
            return own
        wanted_run = request.parent, own.record.name, "finished"
        saved = (gang for gang in runs.children_of(request.parent) if gang.record.saved)
        later = (g for g in saved if (g.record.parent, g.record.name, g.record.state) == wanted_run)
        return oldest_first([own, *later])[-1]
    named = oldest_first(runs.named(request.name))[::-1]
    named = [gang for gang in named if gang.record.saved]
    if any(gang.record.state == "finished" for gang in named):
        wanted = {"finished"} if request.prefers_finished else {"finished", "open"}
        # A resumed run has another's checkpoint until it saves its own.
        named = [
            gang
            for gang in named
            if {gang.record.state, runs.get(gang.checkpoint_owner, gang).record.state} <= wanted
        ] or named
    if named and (other := runs.get(request.name)) and other.record.saved and other is not named[0]:
        raise ResumeError(
            f"{request.name!r} is the id of one run, and the name that an earlier release gave run "
            f"{named[0].record.id}. Load the first by its name, or the second by its id"
        )
    return named[0] if named else runs.get(request.name)


def trained(runs: RunIndex, name: str | None) -> list[GangRun]:
    """Those of a name that a resume could mean, the newest last."""
    named = oldest_first(runs.named(name))
    return [gang for gang in named if gang.record.generations and not gang.record.deleted]


def to_resume(runs: RunIndex, jobs: Jobs, request: OpenRun) -> RunRecord:
    """The run that `resume=True` continues. Raises `ResumeError` if there is none, or its terms differ."""
    if request.name is None:
        raise ResumeError("resume=True needs the name of the run to continue")
    named = [gang.record for gang in oldest_first(runs.named(request.name))]
    for record in named:
        if record.state == "open":
            job = jobs.running[record.job]
            if job.driver is None and not job.record.program:
                raise NotYet  # Its program may have gone while no controller led.
            raise ResumeError(f"{request.name!r} is still running, in job {record.job}")
    if not (candidates := trained(runs, request.name)):
        raise ResumeError(f"there is no saved checkpoint named {request.name!r} to resume")
    newest = candidates[-1].record
    if not newest.saved:  # Going back to an older run would pass its model off as this one's.
        raise ResumeError(f"the newest run named {request.name!r} ended before it saved a checkpoint")
    _check_terms(newest, request, f"cannot resume {request.name!r}", ignored="workers")
    return newest


def check_reopening(record: RunRecord, request: OpenRun) -> None:
    """For a restarted program. It has matched the call itself."""
    if record.name != request.name:
        raise ResumeError(
            f"call {record.index} of job {record.job} is run {record.id}, which has another name"
        )
    if record.saved and record.state == "open":
        refusal = f"job {record.job} was started again, and its call to train differs"
        _check_terms(record, request, refusal, ignored=FILES_TERM)


def _check_terms(record: RunRecord, request: OpenRun, refusal: str, ignored: str) -> None:
    if record.terms.get(FINGERPRINT_TERM) != request.terms.get(FINGERPRINT_TERM):
        raise ResumeError(f"{refusal}: {OLD_RUN.format(record.id)}")
    before = {"workers": str(record.workers)} | record.terms
    after = {"workers": str(request.workers)} | request.terms
    changed = [name for name in before | after if name != ignored and before.get(name) != after.get(name)]
    changes = "; ".join(f"{name} was {before.get(name)} and is now {after.get(name)}" for name in changed)
    if DATA_TERM in changed or FILES_TERM in changed:
        changes += ". To train its model on other rows, start a new run with init_from"
        raise OtherDataError(f"{refusal}: {changes} (run {record.id})")
    if changed:
        raise ResumeError(f"{refusal}: {changes}")
