"""What `Dataset.keep` and `dl.kept` call."""

from functools import partial
from numbers import Real

from drumline.data.actions import pin
from drumline.data.kept.format import decode_contents
from drumline.data.kept.source import KeptSource, fetch, known_holders
from drumline.data.kept.writing import write
from drumline.data.logical.plan import Plan, Scan
from drumline.data.planner.query import run_query
from drumline.data.reruns.answers import answer
from drumline.errors import InputError, OutOfSpaceError, PlanError
from drumline.protocol.control_messages import SavedCheckpoint
from drumline.protocol.kept_messages import OpenKept, writer_of
from drumline.runtime.connecting import current_session
from drumline.runtime.session import Session
from drumline.runtime.variables.api import refuse_in_a_workers_import

MAX_NAME_LENGTH = 200
MAX_DAYS = 36_500


def keep(plan: Plan, name: str, days: object) -> Plan:
    _check_name("keep", name)
    if isinstance(days, bool) or not isinstance(days, Real) or not 0 < float(days) <= MAX_DAYS:
        raise PlanError(f"keep: days must be a number above 0 and at most {MAX_DAYS:,}, not {days!r}.")
    refuse_in_a_workers_import("keep")
    session = current_session()
    if not (earlier := session.run(session.leader.call(OpenKept(session.caller, str(name), float(days))))):
        pinned = pin(plan)
        answer(session, pinned, "batches", lambda _: None)  # So that a repeat above a rewrite is refused.
        try:
            run_query(session, pinned, partial(write, session, str(name), float(days)))
        except OutOfSpaceError as error:
            raise OutOfSpaceError(f"the disks have no room to keep {name!r}: {error}") from None
    found = earlier or _open(session, name)
    if (writer := writer_of(found.artifact.owner)) and (earlier or writer != session.caller):
        session.print("stderr", f"drumline: using the rows that job {writer.job} kept as {name!r}\n")
    return _scan(session, str(name), found)


def kept(name: str) -> Plan:
    _check_name("kept", name)
    session = current_session()
    return _scan(session, str(name), _open(session, name))


def _open(session: Session, name: str) -> SavedCheckpoint:
    if not (found := session.run(session.leader.call(OpenKept(session.caller, str(name))))):
        raise InputError(f"kept: no dataset is named {name!r}. `drumline datasets list` shows the names.")
    return found


def _scan(session: Session, name: str, found: SavedCheckpoint) -> Plan:
    artifact = found.artifact
    known_holders.update(zip(artifact.with_volumes(), [found.holders, *found.volumes], strict=True))
    root = fetch(name, session.key, artifact, artifact.root, lambda r: session.run(session.leader.call(r)))
    return Scan((), KeptSource(name, artifact, decode_contents(root)))


def _check_name(operator: str, name: object) -> None:
    if not (isinstance(name, str) and name.isprintable() and 0 < len(name) <= MAX_NAME_LENGTH):
        raise PlanError(
            f"{operator}: a name is text of 1 to {MAX_NAME_LENGTH} printable characters, not {name!r:.250}."
        )
