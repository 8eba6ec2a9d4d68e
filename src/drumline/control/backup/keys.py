"""Compares what the records and the backup know of jobs' keys. Their logs have a queue of their own."""

from collections.abc import Iterator

from drumline.control.jobs.keys import digest_of
from drumline.control.machine.state import ClusterState
from drumline.protocol import backup_messages as messages
from drumline.protocol.backup_messages import BackupListing, BackupOrder


def learn_keys(state: ClusterState, listing: BackupListing) -> None:
    keyed = [job.record for job in state.jobs.all.values() if job.record.user_key]
    state.keys.adopt(listing.keys, listing.exit_codes)
    own = {digest_of(each.user_key) for each in keyed}
    for key, (cluster, work) in listing.begun.items():
        if cluster != state.cluster.id and key not in own:
            state.keys.note_elsewhere(key, work)
    for series, names in listing.series.items():
        state.series.learn(series, names)


def orders_about_keys(state: ClusterState, listing: BackupListing, is_held: bool) -> Iterator[BackupOrder]:
    """For what the records know of keys and the backup lacks."""
    keys = state.keys
    if listing.lacks_tokens and (is_held or state.cluster.id in (each for each, _ in listing.begun.values())):
        yield messages.WriteTokens()
    missing = {
        name: code
        for name, code in keys.finished.items()
        if name not in listing.keys or (code and name not in listing.exit_codes)
    }
    if is_held and listing.has_plain_keys:
        yield messages.WriteKeys(
            dict.fromkeys(listing.keys, 0) | listing.exit_codes | keys.finished, are_all=True
        )
    elif missing:
        yield messages.WriteKeys(missing)
    if is_held and (lost := {key: work for key, work in keys.elsewhere.items() if key not in listing.begun}):
        yield messages.MarkLostLogs(lost)


def spent_logs(listing: BackupListing) -> list[tuple[str, str]]:
    finished = {name.partition("-")[0] for name in listing.keys}
    return [(key, name) for key, files in listing.logs.items() if key in finished for name in files]
