"""`write_parquet`. A write that may come twice has its tag beforehand, and that tag's receipt decides."""

import contextlib
import hashlib
import os
import pickle
import secrets
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import accumulate
from typing import Any, NamedTuple

from drumline.data.files.files import FileSource
from drumline.data.files.fixed_files import FixedFiles
from drumline.data.files.named_partitions import NamedPartitions
from drumline.data.files.written_names import WriteId, tag_in
from drumline.data.logical.pinning import Pinned, pin, windows_of
from drumline.data.logical.plan import Plan
from drumline.data.materializing import new_prefix
from drumline.data.operators.partitions import check_keys
from drumline.data.planner.query import run_query
from drumline.data.stored_plans import StoredPlan, listings_of, reads_only_files, versions_of
from drumline.data.write import publish
from drumline.data.write.exits import delaying_exit
from drumline.data.write.output_folder import Folder
from drumline.data.write.staging import Staging
from drumline.data.write.turns import Claim
from drumline.errors import Error, InputError, ResumeError
from drumline.runtime.code.serialization import dumps
from drumline.runtime.replay import effects
from drumline.runtime.replay.deeds import Deed, Siblings, put_off
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.connecting import current_session
from drumline.runtime.session.session import Session
from drumline.runtime.tasks.places import GangPlace

_BEGINNINGS = 3  # Of a write that stalls in its turn, and is stopped for another partition's sake.
_AGAIN = 1_000_000  # Is added to its attempt, so that no name is used twice.

_written: set[str] = set()  # The tags of this process's writes.


class Target(NamedTuple):
    name: str
    overwrite: bool
    options: Mapping[str, Any]
    keys: tuple[str, ...]
    named: NamedPartitions | None

    def folder(self) -> Folder:
        return Folder(self.name, self.options, self.keys, self.named)

    def prepared(self, session: Session) -> Folder:
        publish.prepare(session, folder := self.folder(), self.overwrite)
        return folder


@delaying_exit()
def write(session: Session, plan: Plan, target: Target) -> None:
    if plan.schema is not None:
        check_keys(target.keys, plan.schema)
    if (calls := put_off.get()) is not None:
        return calls.append(WriteCall.of(session, plan, target))
    if place := effects.begin_write():
        return _write_for_gang(session, plan, target, place)
    folder, id = target.prepared(session), WriteId(secrets.token_hex(8), session.caller.attempt)
    _check_has_seen(pinned := pin(plan), folder, target, is_stored=False)
    _write(session, pinned, folder, id, target, Deed.begin(what=f"the write to {target.name}", tag=id.tag))


def _write_for_gang(session: Session, plan: Plan, target: Target, place: GangPlace) -> None:
    """It is known by its run and folder. The rank and the step only tell a second write, which is refused."""
    if target.overwrite:
        raise Error(
            "write_parquet: a gang repeats its lost steps, so it cannot overwrite or name partitions. Give "
            "each of its writes a new folder, or return the rows and write them after dl.train"
        )
    if not place.is_deterministic:
        raise Error(
            "write_parquet: a gang with deterministic=False cannot write, since lost steps would leave rows "
            "of another model. Return the rows, and write them after dl.train"
        )
    folder = target.prepared(session)
    tag = hashlib.sha256(repr((place.run, folder.real_url, place.rank, place.step)).encode()).hexdigest()[:16]
    id = WriteId(tag, place.process)
    if tag not in _written and any(each.write.tag == tag and each.write != id for each in folder.receipts):
        return _written.add(tag)  # A lost step has made it.
    _write(session, pin(plan), folder, id, target, Deed())


@dataclass
class WriteCall:
    """A write that is stored, to be made exactly once."""

    inputs: dict[str, StoredPlan]
    target: Target
    tag: str
    prefix: str
    replaced: str  # The version of the files that it deletes.

    @classmethod
    def of(cls, session: Session, plan: Plan, target: Target) -> "WriteCall":
        folder = target.prepared(session)
        with folder.naming_errors():
            version = folder.version(target.overwrite)
        inputs, lasting = {"data": StoredPlan(plan)}, target._replace(name=folder.url)
        _check_has_seen(inputs["data"].pinned, folder, target, is_stored=True)
        return cls(inputs, lasting, secrets.token_hex(8), new_prefix(session), version)

    def fields(self) -> dict[str, Any]:
        name = self.target.name
        return {"what": f"the write to {name}", "name": name, "tag": self.tag, "kept": [self.prefix]}

    def make(self, deed: Deed, siblings: Siblings) -> None:
        session, name = current_session(), self.target.name
        if is_made := deed.ending or settle(deed):
            return
        if is_made is None:
            raise ResumeError(
                f"the stored write to {name} was cut off as it committed, and its receipt is not there. It "
                "may have been made and moved away. If you know that it was not, --redo its step"
            )
        folder = self.target.prepared(session)
        with folder.naming_errors():
            version = folder.version(self.target.overwrite)
        if version != self.replaced:
            raise ResumeError(
                f"{name} has changed since the write to it was stored, and that write would undo the change. "
                "Nothing was written. To read it anew, --redo its step"
            )
        plan, id = self.inputs["data"].revived(), WriteId(self.tag, session.caller.attempt)
        prefix = f"{self.prefix}{versions_of(plan)}-"
        _write(session, pin(plan), folder, id, self.target, deed, prefix)


def overlap_among(calls: Sequence[Any]) -> str | None:
    """Why these stored calls cannot be made side by side, if one writes where another writes or reads."""
    writes = (each for each in calls if isinstance(each, WriteCall) or each.fields().get("is_delta"))
    urls = [(each.target.folder().real_url, each) for each in writes]
    writers, real = dict(urls), cache(os.path.realpath)

    def rival_of(call: object, folder: str) -> WriteCall | None:
        ways_up = accumulate(folder.split("/"), lambda above, name: f"{above}/{name}")
        return next((writers[e] for e in ways_up if e in writers and writers[e] is not call), None)

    for url, call in urls:
        if rival := rival_of(call, url):
            return f"the writes to {rival.target.name} and {call.target.name} overlap. Give each its own step"
    for call in calls if writers else ():
        files = (
            file for rows in call.inputs.values() for *_, own in listings_of(rows.pinned) for file in own
        )
        for folder in {os.path.dirname(file.path) for file in files if file.path.endswith(".parquet")}:
            if rival := rival_of(call, real(folder) if folder.startswith("/") else folder):
                return f"one replaces {rival.target.name}, which another reads. Give the write its own step"
    return None


def settle(deed: Deed) -> bool | None:
    """Whether a write that was cut off has been made. None if nothing shows it: no receipt is no evidence."""
    doubts = {each.fields["staging"] for each in deed.find("committing")}
    doubts -= {each.fields["staging"] for each in deed.find("stopped")}
    if not doubts:
        return False
    folder = pickle.loads(job_log().body(deed.find("committing")[-1])).folder()
    with folder.naming_errors():
        uncommitted = {each.path.rpartition("/")[2] for each in folder.stagings() if each.is_uncommitted()}
    publish.prepare(current_session(), folder)  # It finishes each commit, or stops it for good.
    if any(each.write.tag == deed.fields["tag"] for each in folder.receipts):
        for staging in doubts:  # Its removal may have been cut off, and other libraries would read it.
            with contextlib.suppress(OSError):
                Staging(folder.destination, f"{folder.path}/{staging}").settle()
        deed.add("written")
        return True
    with folder.naming_errors():
        for staging in sorted(doubts):
            proof = Staging(folder.destination, f"{folder.path}/{staging}").proof_of_stop
            if staging in uncommitted or folder.destination.is_file(proof):
                deed.add("stopped", staging=staging)
                folder.destination.delete(proof)
                doubts.remove(staging)
    return None if doubts else False


def _write(
    session: Session,
    pinned: Pinned,
    folder: Folder,
    id: WriteId,
    target: Target,
    deed: Deed,
    prefix: str = "",
) -> None:
    for path in _unread(pinned, folder):
        if tag_in(path) not in _written:
            raise Error(
                f"write_parquet: these rows were read from {folder.name} before {path} came or changed, and "
                "the write would delete that file. Nothing was written. Read the folder again."
            )
    _written.add(id.tag)
    folder.note_own(id.tag)

    def note(kind: str) -> None:
        """A later process looks for the receipt there."""
        deed.add(kind, dumps(target._replace(name=folder.url), "storage_options"), staging=id.staging)

    with folder.naming_errors():
        replaced = folder.version(target.overwrite) if target.named else ""
    for left in reversed(range(_BEGINNINGS)):
        write = partial(publish.write_parquet, folder=folder, id=id, overwrite=target.overwrite)
        try:
            run_query(session, pinned, partial(write, note=note if deed.entry else None), prefix)
            break
        except publish.StoppedError:
            if not (left and target.named and _is_undisputed(folder := target.prepared(session), replaced)):
                raise
        id, prefix = id._replace(attempt=id.attempt + _AGAIN), prefix and f"{prefix}again-"
    deed.add("written")


def _is_undisputed(folder: Folder, replaced: str) -> bool:
    """Whether the write that has stopped this one was for other partitions."""
    with folder.naming_errors():
        claim = Claim.of(folder)
        return folder.version(True) == replaced and all(claim and claim.spares(e) for e in folder.others)


def _check_has_seen(pinned: Pinned, folder: Folder, target: Target, is_stored: bool) -> None:
    """A plan that reads the old files itself, and no rows but those of files, is judged by `_unread`."""
    if target.overwrite and not (reads_only_files(pinned.plan) and _sources_in(pinned, folder)):
        with folder.naming_errors():
            folder.check_has_seen(is_stored)


def _sources_in(pinned: Pinned, folder: Folder) -> list[tuple[Plan, FileSource, list[Any]]]:
    return [
        (plan, source, files)
        for plan, source, files in listings_of(pinned)
        if any(folder.replaces(file.path) for file in (*files, *source.sampled_files))
    ]


def _unread(pinned: Pinned, folder: Folder) -> Iterator[str]:
    """The files that a source in the folder would read if it were listed now."""
    own = _sources_in(pinned, folder)
    read = {file[:3] for *_, files in own for file in files}
    for plan, source, _ in own:
        window = source.window if isinstance(source, FixedFiles) else windows_of(plan).get(source)
        with contextlib.suppress(InputError):  # It has no files left.
            now = source.listing.files(window)[0]
            yield from (each.path for each in now if each[:3] not in read and folder.replaces(each.path))
