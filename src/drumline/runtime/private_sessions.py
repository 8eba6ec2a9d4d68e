"""Sessions on private clusters, and the way from one to the named runs that earlier programs left."""

import contextlib
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

from drumline.errors import ClusterUnavailableError, Error
from drumline.launch import kept, sizes
from drumline.launch.discovery import Endpoint, find_cluster
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import LocalCluster, Sizing
from drumline.launch.private import PrivateCluster
from drumline.protocol.control_messages import DeleteCheckpoint
from drumline.protocol.status_messages import GetStatus
from drumline.runtime.session import Session

_names_lock = threading.Lock()
_sizings: dict[Path, Sizing] = {}  # By folder, the size that this program asked for.


def start_private(nodes: int | None, slots: int | None, memory: str | int | None) -> Session:
    """The cluster takes a folder that outlasts it, so that named runs are kept."""
    sizing = Sizing(nodes, slots, memory)
    try:
        return _start_in_kept_folder(sizing)
    except OSError as error:
        _say(f"Checkpoints will end with this program, since there is no folder to keep them in: {error}")
    return _session_on(PrivateCluster(nodes, slots, memory))


@contextlib.contextmanager
def session_of_run(session: Session, name: str, is_new: bool) -> Iterator[Session]:
    """`session` itself, unless the run is kept in another folder, as after programs ran side by side."""
    assert session.dir
    with _names_lock:
        if is_new:
            kept.note_name(session.dir, name)
        dir = kept.folder_of(name)
    if is_new or dir is None or dir == session.dir:
        yield session
    else:
        with _visit(dir, name, _sizings[session.dir]) as other:
            yield other


def _start_in_kept_folder(sizing: Sizing) -> Session:
    for claim in kept.claims(sizing.nodes or sizes.default_nodes()):
        try:
            if not _is_up(claim.dir):
                return _start_in(claim, sizing)
        except Error:
            # An unusable folder must stop only the programs that ask for its runs.
            if not kept.has_names(claim.dir):
                raise
        claim.close()
    raise AssertionError("a new folder is neither up nor named")


def _start_in(claim: kept.Claim, sizing: Sizing) -> Session:
    _sizings[claim.dir] = sizing
    return _session_on(PrivateCluster(sizing.nodes, sizing.slots, sizing.memory, claim))


def _visit(dir: Path, name: str, sizing: Sizing) -> Session:
    try:
        with contextlib.suppress(BlockingIOError):
            claim = kept.Claim(dir)
            if not _is_up(dir):
                return _start_in(claim, sizing)
            claim.close()
        endpoint = find_cluster(dir)
        assert endpoint
        return _join(endpoint)
    except Error as error:
        raise ClusterUnavailableError(f"{name!r} is kept in {dir}, which cannot be used: {error}") from None


def _is_up(dir: Path) -> bool:
    """As after `drumline up --dir`."""
    return bool(LocalCluster(ClusterFolder(dir)).running())


def _session_on(cluster: PrivateCluster) -> Session:
    with contextlib.ExitStack() as unless_connected:
        unless_connected.callback(cluster.close)
        session = _join(cluster.endpoint)
        unless_connected.callback(session.close)
        if kept.has_names(cluster.dir):
            session.run(_delete_unnamed_runs(session))
        _say(f"Started a private Drumline cluster in {cluster.dir}")
        session.dir, session.keeps_runs = cluster.dir, cluster.claim is not None
        session.at_close.callback(cluster.close)
        unless_connected.pop_all()
    return session


def _join(endpoint: Endpoint) -> Session:
    return Session(endpoint.addresses, endpoint.token.encode())


async def _delete_unnamed_runs(session: Session) -> None:
    """Those that earlier programs left in a folder that stays."""
    for gang in (await session.leader.call(GetStatus())).gangs:
        if gang.name is None and gang.saved_step is not None and gang.has_ended:
            await session.leader.call(DeleteCheckpoint(gang.run))


def _say(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
