"""Finds out from a node's report that the controller's records are older than the cluster."""

from drumline.control.membership import Membership
from drumline.control.schema import number_of
from drumline.control.state import ClusterState
from drumline.protocol.control_messages import Register


def newer_knowledge(report: Register, state: ClusterState) -> str | None:
    """What the node knows that the records lack. Nodes are told only what is durable, so this is proof.

    Terms and revisions alone would not do: an old disk overtakes them by being restarted or written to.
    """
    cluster, membership, jobs, runs = state.cluster, state.membership, state.jobs, state.runs
    if report.cluster not in (None, cluster.id):
        return "it belongs to a cluster of which there is no record"
    record = membership.records.get(report.node.id)
    if report.node.incarnation > (record.info.incarnation if record else 0):
        return f"it has reached incarnation {report.node.incarnation}"
    for caller in [*report.drivers, *(lease.caller for lease in report.leases)]:
        job = jobs.all.get(caller.job)
        if number_of(caller.job) > cluster.jobs or (job and caller.attempt > job.record.attempt):
            return f"it runs attempt {caller.attempt} of job {caller.job}"
    for lease in report.leases:
        gang = runs.all.get(lease.pool)
        if lease.kind == "gang" and (
            lease.generation >= gang.record.generations if gang else runs.is_unissued(lease.pool)
        ):
            return f"it runs generation {lease.generation} of run {lease.pool}"
    for copy in report.copies:
        artifact, gang = copy.artifact, runs.all.get(copy.artifact.owner)
        if copy.revision is None:
            continue
        if gang and gang.record.saved and gang.owns_checkpoint:
            # A run that went on from these records has a later generation, but steps never go back.
            is_newer = artifact.order > gang.record.saved.order or artifact.step > gang.record.saved.step
        else:  # Even for a run that has ended: this leader may have ended it, on old records.
            is_newer = not gang.record.deleted if gang else runs.is_unissued(artifact.owner)
        if is_newer or copy.revision > state.outbox.revision:
            return f"it holds the saved step {artifact.step} of {artifact.owner}"
    if _heard_of_unrecorded_commit(report, membership):
        return "it has heard of a saved checkpoint that the records lack"
    return f"it has seen term {report.highest_term}" if report.highest_term > state.term else None


def _heard_of_unrecorded_commit(report: Register, membership: Membership) -> bool:
    """Every node remembers the newest commit, so this works even while all of its holders are away."""
    if (witness := report.witness) is None:
        return False
    heard = [witness.revision]
    if witness.node == report.node.id:  # A folder may have passed to another id.
        heard += [copy.revision or 0 for copy in report.copies]
    record = membership.records.get(witness.node)
    return max(heard) > (membership.last_told(record) if record else 0)
