"""Sessions on private clusters, and the way from one to the named runs that earlier programs left."""

import contextlib
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from drumline.errors import ClusterUnavailableError, Error, ResumeError
from drumline.launch import kept, sizes
from drumline.launch.discovery import Endpoint, find_cluster
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import LocalCluster, Sizing
from drumline.launch.private import PrivateCluster
from drumline.protocol.call_messages import RUN_ID
from drumline.protocol.control_messages import DeleteCheckpoint, FindCheckpoint, NextRank
from drumline.protocol.status_messages import GangStatus, GetStatus
from drumline.runtime.session.session import Session

_names_lock, _visits_lock = threading.Lock(), threading.Lock()
_visits: dict[Path, Session] = {}
_visitors: Counter[Path] = Counter()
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
def session_to_train(session: Session, name: str, resume: bool) -> Iterator[Session]:
    """`session` itself, unless the run to resume is in another folder, as after programs ran side by side."""
    assert session.dir
    dir = _folder_of(session, FindCheckpoint(name), resume=True) if resume else session.dir
    with contextlib.nullcontext(session) if dir == session.dir else visit(session, dir, name) as found:
        is_noted = not resume or dir in kept.folders_of(name)
        if is_noted:
            _note_name(found, name)
        yield found
        if is_noted:  # A run that did not finish ranks by its start.
            _note_name(found, name)


def prepare_for_worker(session: Session, name: str, resume: bool) -> None:
    """Call it before a worker's run begins, and after its end."""
    assert session.dir
    if resume and (dir := _folder_of(session, FindCheckpoint(name), resume=True)) != session.dir:
        raise ResumeError(f"{name!r} is kept in {dir}, so only the program itself can resume it")
    _note_name(session, name)


def hold_kept_name(session: Session, name: str, will_keep: bool) -> None:
    """No cluster reads another's rows, so a name of kept rows belongs to one folder, which then stays."""
    assert session.dir
    mark = f"\0{name}"  # Apart from the names of runs.
    if will_keep and not kept.folders_of(mark):
        with _names_lock:
            kept.note_name(session.dir, mark, 0)
    if others := kept.folders_of(mark).keys() - {session.dir}:
        raise ClusterUnavailableError(
            f"the rows {name!r} are kept in {min(others)}, and this program has another private cluster. "
            "Share that one: set DRUMLINE_DIR to its folder, and run `drumline up`"
        )


def find_run(session: Session, question: FindCheckpoint) -> tuple[Path | None, str | None]:
    """The folder that has the run, and for an id with a folder, the id there. That is "" if it is gone."""
    if (found := RUN_ID.fullmatch(question.name)) and found["folder"]:
        is_own = session.dir and session.dir.name == found["folder"]
        dir = session.dir if is_own else kept.folder_called(found["folder"])
        return dir, found["id"] if dir else ""
    return _folder_of(session, question, resume=False), None


@contextlib.contextmanager
def visit(session: Session, dir: Path, name: str) -> Iterator[Session]:
    """A session on another folder's cluster. This program's visits share it, and the last one ends it."""
    with _visits_lock:
        if dir not in _visits:
            visiting = _visit(dir, name, _sizings.get(session.dir or dir, Sizing(None, None, None)))
            if use := session.workers.libraries:
                visiting.use_libraries(use.libraries)
            _visits[dir] = visiting
        _visitors[dir] += 1
    error = None
    try:
        yield _visits[dir]
    except BaseException as raised:
        error = raised
        raise
    finally:
        with _visits_lock:
            _visitors[dir] -= 1
            if not _visitors[dir]:
                _visits.pop(dir).close(error)


def _note_name(session: Session, name: str) -> None:
    """Ranks rise through all folders of a name, whatever the clock does."""
    assert session.dir
    with _names_lock:
        highest = max(kept.folders_of(name).values(), default=0)
        kept.note_name(session.dir, name, session.run(session.leader.call(NextRank(highest))))


def _folder_of(session: Session, question: FindCheckpoint, resume: bool) -> Path:
    """Asks the folders that have used the name, until none that is left can have a newer run."""
    assert session.dir
    folders = kept.folders_of(question.name)
    if len(folders) < 2:
        return next(iter(folders), session.dir)

    def rank(run: GangStatus, dir: Path) -> float:
        return min(run.ranked_at or run.ended_at or 0, folders[dir])  # 0.4.0 gave no ranks.

    found: list[tuple[GangStatus, Path]] = []
    for dir, used_at in folders.items():
        if any(rank(run, own) > used_at and (resume or run.state == "finished") for run, own in found):
            break
        with (
            contextlib.nullcontext(session)
            if dir == session.dir
            else visit(session, dir, question.name) as at
        ):
            runs = at.run(at.leader.call(GetStatus(is_whole=True))).gangs
        found += ((run, dir) for run in runs if run.name == question.name and run.saved_step is not None)
    if not resume and any(run.state == "finished" for run, _ in found):  # As one controller chooses.
        passed = ("failed", "cancelled", *(("queued", "reserving", "running") * question.prefers_finished))
        found = [each for each in found if each[0].state not in passed]
    return max(found, key=lambda each: rank(*each))[1] if found else session.dir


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
        session = _join(endpoint)
        session.dir, session.keeps_runs = dir, True
        return session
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
    for gang in (await session.leader.call(GetStatus(is_whole=True))).gangs:
        if gang.name is None and gang.saved_step is not None and gang.has_ended:
            await session.leader.call(DeleteCheckpoint(gang.run))


def _say(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
