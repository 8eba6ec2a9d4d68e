"""What a node's report shows about the age of the controller's records.

Nodes are told only what is durable. So a commit that the records lack proves that they are old. Anything
else that they lack, such as a restart, only puts them in doubt.
"""

import re
from collections.abc import Iterator

from drumline.control.machine.schema import Doubt, is_run_id, number_of
from drumline.control.machine.state import ClusterState
from drumline.control.runs.resuming import oldest_first
from drumline.protocol.control_messages import Register
from drumline.protocol.kept_messages import is_kept

_VERDICT_WITHOUT_COMMIT = re.compile(r"node \S+ knows more, as it (has reached|runs|has seen term) [^.]+")
_HEARSAY = "it has heard of a saved checkpoint that the records lack"
_VERDICT_ON_HEARSAY = re.compile(rf"node (.+) knows more, as {_HEARSAY}\.")  # As every release has stored it.


def newer_copy(report: Register, state: ClusterState) -> str | None:
    """A saved checkpoint or kept rows on the node that the records lack."""
    for artifact, revision in ((c.artifact, c.revision) for c in report.copies if c.revision is not None):
        # Those that the records have dropped were noted at a time that the records know of.
        if is_kept(artifact) and revision > _latest_known(report, state) and artifact not in state.kept:
            return f"it holds the kept rows {artifact.run}"
        gang = state.runs.all.get(artifact.run)
        if gang and artifact.generation in gang.record.withdrawn:
            continue
        if gang and gang.record.saved and gang.owns_checkpoint:
            # A run that went on from these records has a later generation, but steps never go back.
            is_newer = artifact.order > gang.record.saved.order or artifact.step > gang.record.saved.step
        else:  # Even for a run that has ended: this leader may have ended it, on old records.
            is_newer = not gang.record.deleted if gang else state.runs.is_unissued(artifact.run)
        if is_newer:
            return f"it holds the saved step {artifact.step} of {artifact.run}"
    return None


def copy_past_backup(report: Register, state: ClusterState) -> str | None:
    """The node is of a cluster whose runs this one has adopted, which may only have lost its controller."""
    noted = (copy.artifact for copy in report.copies if copy.revision is not None)
    for artifact in noted if report.cluster in state.cluster.predecessors else ():
        if not ((gang := state.runs.all.get(artifact.run)) and (record := gang.record).restored):
            continue
        is_newest = oldest_first(state.runs.all.named(record.name))[-1:] == [gang]  # Or it is left behind.
        if is_newest and (not record.saved or artifact.step > record.saved.step):
            return f"holds the saved step {artifact.step} of {artifact.run}"
    return None


def newer_commit(report: Register, state: ClusterState) -> str | None:
    """Every node remembers the newest commit, so this works even while all of its holders are away."""
    if report.cluster not in (None, state.cluster.id):
        return "it belongs to a cluster of which there is no record"
    if proof := newer_copy(report, state):
        return proof
    # A commit up to here may be one that the records have, of which the node heard in a lost history.
    known = state.cluster.doubt.revision if state.cluster.doubt else state.membership.first_revision
    if report.witness and report.witness.revision > max(known, _last_told(report.witness.node, state)):
        return _HEARSAY
    return None


def foreign_copy(report: Register, state: ClusterState) -> str | None:
    """A checkpoint that was saved in a lost history. Its run's id may have been given to another since."""
    limit = _latest_known(report, state)
    for copy in (copy for copy in report.copies if copy.revision and copy.revision > limit):
        if is_run_id(run := copy.artifact.run) and copy.artifact != state.copies.recorded(
            copy.artifact.owner
        ):
            return f"it holds the saved step {copy.artifact.step} of {run}"
    return None


def is_given_up(report: Register, state: ClusterState) -> bool:
    """Whether an operator has confirmed the records while this node was away."""
    return (report.witness.epoch if report.witness else 0) < state.cluster.epoch


def doubt_records(reason: str, state: ClusterState) -> Doubt:
    cluster = state.cluster
    if not cluster.doubt:
        cluster.doubt = Doubt(reason, state.membership.first_revision, cluster.runs)
        state.outbox.save(cluster)
        state.events.add("records in doubt", cluster.id, f"{reason}. See `drumline confirm-records`")
    return cluster.doubt


def condemn(node: str, proof: str, state: ClusterState) -> str:
    verdict = (
        f"the controller's disk is old or was emptied: node {node} knows more, as {proof}. "
        "It serves nothing, lest it go back on a saved checkpoint. Put its newest folder back "
        "(with three controllers, each one's), "
        "or take models out of the nodes' folders with `drumline checkpoints salvage`, and start a new "
        "cluster in another folder"
    )
    if proof == _HEARSAY:
        verdict += ". If that node is wrong, start every node, and then run `drumline confirm-records`"
    state.cluster.stale = verdict
    state.outbox.save(state.cluster)
    return verdict


def lone_witness(state: ClusterState) -> str | None:
    """The node on whose word alone the records are condemned, if no copy of a checkpoint backs it."""
    return found[1] if (found := _VERDICT_ON_HEARSAY.search(state.cluster.stale or "")) else None


def bear_out(report: Register, state: ClusterState) -> None:
    """A copy or a second witness makes the verdict final."""
    witness, node = lone_witness(state), report.node.id
    if not witness or is_given_up(report, state) or report.cluster not in (None, state.cluster.id):
        return
    if proof := newer_copy(report, state):
        condemn(node, proof, state)
    elif node != witness and newer_commit(report, state):
        condemn(node, f"{_HEARSAY}, and so has node {witness}", state)


def lift_verdict(state: ClusterState) -> str | None:
    """Leave only a doubt, for the operator's confirmation to end. Returns the verdict."""
    doubt_records(f"node {lone_witness(state)} knows more than they do, as {_HEARSAY}", state)
    verdict, state.cluster.stale = state.cluster.stale, None
    return verdict


def lift_old_verdict(state: ClusterState) -> None:
    """0.4.0 condemned records for any sign of a lost history. Nodes will say again if there is a commit."""
    if sign := _VERDICT_WITHOUT_COMMIT.search(state.cluster.stale or ""):
        state.cluster.stale = None
        doubt_records(sign[0], state)
        state.outbox.save(state.cluster)


def catch_up(report: Register, state: ClusterState) -> None:
    """Move past the numbers that the node has seen in a history that the records lack, if it has."""
    if not (sign := next(_signs_of_lost_history(report, state), None)):
        return
    cluster = state.cluster
    if not is_given_up(report, state):
        doubt = doubt_records(f"node {report.node.id} knows more than they do, as {sign}", state)
        doubt.epoch = max(doubt.epoch, report.witness.epoch if report.witness else 0)
        if report.witness and report.witness.deeds > cluster.deeds:
            state.jobs.doubt_calls()
    if report.highest_term > state.term or _is_other_term(report, state):
        state.skip_term(report.highest_term)
    state.outbox.skip_to(_highest_revision(report))
    cluster.deeds = max(cluster.deeds, report.witness.deeds if report.witness else 0)
    cluster.runs = max([cluster.runs, *map(number_of, _runs_of(report))])
    reason = "the controller's records have lost a part of its history"
    for caller in [*report.drivers, *(lease.caller for lease in report.leases)]:
        cluster.jobs = max(cluster.jobs, number_of(caller.job))
        if (job := state.jobs.running.get(caller.job)) and caller.attempt > job.record.attempt:
            state.jobs.end(job, "failed", reason)
    for lease in report.leases:
        gang = state.runs.all.get(lease.pool) if lease.kind == "gang" else None
        if gang and lease.generation >= gang.record.generations:
            state.generations.abort(gang, gang.record.current, reason)
            gang.record.generations = lease.generation + 1
            state.outbox.save(gang.record)
    state.outbox.save(cluster)


def _signs_of_lost_history(report: Register, state: ClusterState) -> Iterator[str]:
    """Terms and revisions alone would not do: an old disk overtakes them by being restarted or written to."""
    cluster, record = state.cluster, state.membership.records.get(report.node.id)
    if report.node.incarnation > (record.info.incarnation if record else 0):
        yield f"it has reached incarnation {report.node.incarnation}"
    for caller in [*report.drivers, *(lease.caller for lease in report.leases)]:
        job = state.jobs.all.get(caller.job)
        if number_of(caller.job) > cluster.jobs or (job and caller.attempt > job.record.attempt):
            yield f"it runs attempt {caller.attempt} of job {caller.job}"
    for lease in report.leases:
        gang = state.runs.all.get(lease.pool) if lease.kind == "gang" else None
        if gang and lease.generation >= gang.record.generations:
            yield f"it runs generation {lease.generation} of run {lease.pool}"
    yield from (f"it knows of a run {run}" for run in _runs_of(report) if number_of(run) > cluster.runs)
    if report.highest_term > state.term or _is_other_term(report, state):
        yield f"it has followed another leader in term {report.highest_term}"
    witness, is_late = report.witness, _highest_revision(report) > _latest_known(report, state)
    if is_late or (witness and witness.revision > _last_told(witness.node, state)):
        yield "it has been in the cluster at a time of which there is no record"
    if witness and witness.deeds > cluster.deeds:
        yield "it has heard of a job's call or end of which there is no record"
    if witness and witness.epoch > cluster.epoch:
        yield "it has heard of a later confirmation"


def _is_other_term(report: Register, state: ClusterState) -> bool:
    recorded = state.cluster.term_ids.get(report.highest_term)
    return bool(report.term_id and recorded) and recorded != report.term_id


def _runs_of(report: Register) -> list[str]:
    pools = (lease.pool for lease in report.leases if lease.kind == "gang")
    return list(filter(is_run_id, [*pools, *(copy.artifact.run for copy in report.copies)]))


def _highest_revision(report: Register) -> int:
    return max([report.witness.revision if report.witness else 0, *(c.revision or 0 for c in report.copies)])


def _latest_known(report: Register, state: ClusterState) -> int:
    """The highest revision that the node's copies can have, by the records."""
    is_same_node = report.witness and report.witness.node == report.node.id  # A folder may change its id.
    return _last_told(report.node.id, state) if is_same_node else state.outbox.revision


def _last_told(node: str, state: ClusterState) -> int:
    record = state.membership.records.get(node)
    return state.membership.last_told(record) if record else 0
