"""`write_delta`. Executors write files that nothing names yet, and the program makes one commit.

A commit carries its write's tag, and is offered only as the successor of a version that lacks that tag. Only
one commit gets each number, so no attempt, however late, can repeat a write. See journal/delta-writes.md.
"""

import contextlib
import os
import pickle
import random
import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import islice, pairwise, product
from typing import Any, NamedTuple

import msgspec
import polars as pl

from drumline.data import actions
from drumline.data.files.hive import folder_name, partition_values
from drumline.data.files.named_partitions import NamedPartitions, Partitions
from drumline.data.lake.delta_log import Version, check_removable
from drumline.data.lake.delta_merge import Merge
from drumline.data.lake.delta_reads import SeenTable
from drumline.data.lake.delta_rows import NewFile, Shape, WriteDelta, is_among, key_text, table_type
from drumline.data.lake.delta_store import unescaped
from drumline.data.lake.listing import FILES, listing_of
from drumline.data.lake.snapshot import Entry
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan
from drumline.data.materializing import new_prefix
from drumline.data.planner.planner import plan_last_stage
from drumline.data.planner.query import Query, run_query
from drumline.data.seen import Read, advice
from drumline.data.stored_plans import StoredPlan, listings_of, reads_only_files, versions_of
from drumline.data.write.exits import delaying_exit
from drumline.data.write.output_folder import Folder
from drumline.data.write.publish import confirm, notes_for, with_few_keys
from drumline.data.write.staging import folders_of, for_each
from drumline.errors import DataLostError, Error, InputError, PlanError, ResumeError
from drumline.runtime.code.serialization import dumps
from drumline.runtime.replay import effects
from drumline.runtime.replay.deeds import Deed, Siblings, put_off
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.connecting import current_session
from drumline.runtime.variables.api import refuse_in_a_workers_import

_MODES = "error", "append", "overwrite", "merge"
_FORGETS = "delta.setTransactionRetentionDuration"


class Target(NamedTuple):
    name: str
    options: Mapping[str, Any]
    mode: str
    on: tuple[str, ...]
    keys: tuple[str, ...] | None  # None is the table's own.
    partitions: Partitions | None

    def folder(self) -> Folder:
        return Folder(self.name, self.options, operator="write_delta")

    def version(self, number: int | None = None) -> Version:
        return Version(self.folder(), self.options, number)

    def seen(self) -> SeenTable:
        return SeenTable(self.name, self.options)


@delaying_exit()
def write(plan: Plan, target: Target) -> None:
    refuse_in_a_workers_import("write_delta")
    target = target._replace(name=unescaped(target.name))
    if target.mode not in _MODES:
        raise PlanError(f"write_delta: mode must be one of {_MODES}, not {target.mode!r}.")
    if bool(target.on) != (target.mode == "merge"):
        raise PlanError(
            "write_delta: mode='merge' needs the key's columns in on=, and no other mode takes that."
        )
    if target.partitions is not None and target.mode != "overwrite":
        raise PlanError("write_delta: partitions= names what to replace, so it needs mode='overwrite'.")
    if (calls := put_off.get()) is not None:
        return calls.append(DeltaCall.of(plan, target, {"data": StoredPlan(plan)}))
    effects.begin("write_delta")
    call = DeltaCall.of(plan, target, {})
    _Attempt(call, Deed.begin(what=call.fields()["what"], tag=call.tag, is_delta=True)).make(plan)


@dataclass
class DeltaCall:
    """A write, with the version of the table that it was meant for."""

    inputs: dict[str, StoredPlan]  # Only if it is stored.
    target: Target
    named: dict[str, set[Any]]
    table_id: str
    base: int  # After it, even the job's own commits conflict.
    files: str  # Their folder. A later write's sorts later, so the rows' order never depends on a tag.
    tag: str
    prefix: str
    seen: int | None = None  # The oldest version on which its rows rest, if the plan alone shows that.

    @classmethod
    def of(cls, plan: Plan, target: Target, inputs: dict[str, StoredPlan]) -> "DeltaCall":
        folder, newest = target.folder(), target.version()
        if not newest.table:
            with folder.naming_errors():
                newest.check_is_vacant()
        if target.mode == "error" and newest.table and newest.snapshot.entries:
            raise PlanError(
                f"write_delta: {target.name} already has rows. Pass mode='append', mode='merge' with "
                "on=, or mode='overwrite', which deletes all old rows unless partitions= names some."
            )
        shape = _shape(plan, target, newest)
        tag, named = secrets.token_hex(8), _named(target.partitions, shape)
        lasting = target._replace(name=folder.url, keys=shape.keys, partitions=None)
        files, prefix = f"{FILES}{newest.number + 1:010}-{tag}", new_prefix(current_session())
        base, seen = _bases_of(plan, lasting, newest)
        return cls(inputs, lasting, named, newest.id, base, files, tag, prefix, seen)

    def fields(self) -> dict[str, Any]:
        name, own = self.target.name, {"tag": self.tag, "kept": [self.prefix], "is_delta": True}
        return {"what": f"the write to {name}", "name": name, **own}

    def make(self, deed: Deed, siblings: Siblings) -> None:
        if deed.ending:
            return
        attempt = _Attempt(self, deed)
        if (is_made := attempt.outcome()) is None:
            raise ResumeError(
                f"the stored write to {self.target.name} was cut off as it committed, and the table no "
                "longer shows whether it was made. If you know that it was not, --redo its step"
            )
        if not is_made:
            plan = self.inputs["data"].revived()
            attempt.make(plan, f"{self.prefix}{versions_of(plan)}-")


def _bases_of(plan: Plan, target: Target, newest: Version) -> tuple[int, int | None]:
    """Rows that the plan reads from the table stand for it as it was then, unless that version was chosen."""
    if target.mode not in ("overwrite", "merge") or not newest.table:
        return newest.number, newest.number
    listings = filter(None, (listing_of(source) for _, source, _ in listings_of(pin(plan))))
    place, alike = target.seen().place, (each for each in listings if each.table.id == newest.id)
    own = [
        each for each in alike if SeenTable(each.table.location, each.table.storage_options).place == place
    ]
    base = min([newest.number, *(int(each.state) for each in own if not each.is_stated)])
    return base, min(each.newest_seen for each in own) if own and reads_only_files(plan) else None


def _shape(plan: Plan, target: Target, version: Version) -> Shape:
    if version.table:
        shape = version.shape(target.mode)
    else:
        own = plan.schema or actions.schema(plan)
        keys = tuple(target.partitions or ()) if target.keys is None else target.keys
        shape = Shape(pl.Schema({name: table_type(name, dtype) for name, dtype in own.items()}), keys)
    if target.keys not in (None, shape.keys):
        raise PlanError(f"write_delta: the table's partitions are by {list(shape.keys)}, not {target.keys}.")
    if unknown := [name for name in target.on if name not in shape.schema]:
        raise PlanError(f"write_delta: on names {unknown[0]!r}, which is not among {shape.schema.names()}.")
    if plan.schema is not None:
        shape.check(plan.schema)
    return shape


def _named(partitions: Partitions | None, shape: Shape) -> dict[str, set[Any]]:
    if partitions is None:
        return {}
    named = NamedPartitions.listed("write_delta", partitions, shape.schema)
    named.check_keys(shape.keys, "write_delta")
    return {
        key: {partition_values(name, {key: shape.schema[key]})[0].item() for name in names}
        for key, names in named.names.items()
    }


class _Attempt:
    """One process's try at a write. Its files have a folder of their own."""

    def __init__(self, call: DeltaCall, deed: Deed) -> None:
        self._call, self._target, self._deed, self._id = call, call.target, deed, secrets.randbits(62)
        self._folder = call.target.folder()
        self._files, self._all_attempts = self._folder.destination, f"{self._folder.path}/{call.files}"
        self._merge: Merge | None = None
        self._reader = ""  # The step whose read is the oldest that counts.
        self._new: list[NewFile] = []
        self._sizes: dict[str, int] = {}  # Of all files in its folder.
        self._offered: list[int] = []  # A process that has no log knows them only by this.
        self._may_be_live = False  # Whether the log may name them.
        self.newest = call.target.version()

    def outcome(self) -> bool | None:
        """Whether the write has been made by now. None if the table's log can no longer tell."""
        if (maker := self.newest.maker_of(self._call.tag)) is not None:
            self._finish(maker)
            return True
        with self._folder.naming_errors():
            return False if all(map(self._would_show, _open_offers(self._deed))) else None

    def _would_show(self, offer: Mapping[str, Any]) -> bool:
        newest, number = self.newest, offer["number"]
        if newest.number >= number:  # A table may forget old tags.
            logged = self._files.read(newest.log_file(number))
            if f'"{self._call.tag}"'.encode() in logged if logged else _FORGETS in newest.settings:
                return False
        if offer["table"]:
            return bool(offer["table"] == newest.id)
        return not offer["file"] or self._files.is_file(offer["file"])  # A new table may have been moved.

    def make(self, plan: Plan, prefix: str = "") -> None:
        with self._folder.naming_errors():
            try:
                self._write(plan, prefix)
            except Exception:
                with contextlib.suppress(Error, OSError):  # The attempt that has made it deletes our files.
                    self.newest = self._target.version()
                    if not self._may_be_live and self.outcome():
                        return
                raise
            finally:
                if not self._may_be_live:
                    with contextlib.suppress(OSError):
                        self._files.delete_folder(f"{self._all_attempts}/{self._id}")
                        if not self._files.s3:
                            os.rmdir(self._all_attempts)

    def _write(self, plan: Plan, prefix: str) -> None:
        call, target = self._call, self._target
        self._check_is_same_table()
        shape = _shape(plan, target, self.newest)
        if target.mode == "merge":
            self._merge, prefix = Merge(plan, shape, target.on), ""
        if target.mode != "append":
            self._check_has_seen()
        check_removable(old := self._replaced(self.newest))
        plan, origin = self._merge.rewritten(self.newest, old) if self._merge else (plan, plan)
        self._stage(plan, origin, shape, prefix)
        self.newest, pause_s = target.version(), 0.05
        while (maker := self.newest.maker_of(call.tag)) is None:
            self._check_may_follow(shape, old)
            if not self._offer(shape, old):
                time.sleep(random.SystemRandom().uniform(0, pause_s := min(2 * pause_s, 2.0)))
                self.newest = target.version()
        self._finish(maker)

    def _replaced(self, version: Version) -> list[Entry]:
        if self._target.mode == "append" or not version.table:
            return []
        if self._merge:
            return self._merge.holders(version)
        return [each for each in version.snapshot.entries if is_among(each.partition, self._call.named)]

    def _check_has_seen(self) -> None:
        """Since the job's read, only its own commits and compactions may have touched these rows."""
        call, last, seen = self._call, self.newest.number, self._target.seen()
        reads = seen.reads(self.newest.id, self._folders()) if call.seen is None else [Read(call.seen, "")]
        first, self._reader, _ = min([*reads, Read(call.base, "")], key=lambda each: each.version)
        if first >= last:
            return
        own = {each for each in seen.own(self.newest.id) if first < each <= call.base}
        if self._change(first, own):
            harmless = own | set(filter(self.newest.changes_no_row, range(first + 1, last + 1)))
            if change := self._change(first, harmless):
                raise self._conflict(change)

    def _folders(self) -> list[str]:
        """The partitions in which it replaces rows."""
        named = dict(islice(self._merge.inner.items(), 1)) if self._merge else self._call.named
        names = ([folder_name(key, key_text(value)) for value in values] for key, values in named.items())
        return [] if self._target.mode == "append" else ["/".join(each) for each in product(*names)]

    def _change(self, first: int, harmless: set[int]) -> str:
        """What the other commits after that version have done to the files that this write replaces."""
        for start, stop in pairwise([first, *sorted(harmless), self.newest.number + 1]):
            if start == stop - 1:
                continue
            try:
                before, after = (self._replaced(self._target.version(each)) for each in (start, stop - 1))
            except (InputError, DataLostError, PlanError, KeyError) as error:
                return f"has changed, and can no longer be compared with version {start} ({error}),"
            if change := _difference(before, after):
                return change
        return ""

    def _check_is_same_table(self) -> None:
        if self._call.table_id not in ("", self.newest.id):
            raise self._conflict("has been deleted or made anew")

    def _check_may_follow(self, shape: Shape, old: Sequence[Entry]) -> None:
        """Others' commits do not matter, as long as this write would still replace just the same files."""
        self._check_is_same_table()
        if self.newest.table and self.newest.shape(self._target.mode) != shape:
            raise self._conflict("has got other columns or partitions")
        if change := _difference(old, self._replaced(self.newest)):
            raise self._conflict(change)

    def _conflict(self, what: str) -> Error:
        if not (is_stored := bool(self._call.inputs)):  # A stored call's rows stay as old as they are.
            self._target.seen().refused()
        return (ResumeError if is_stored else Error)(
            f"write_delta: {self._target.name} {what} since it was read for this write, which would undo "
            f"that change. Nothing was written. {advice(self._reader, is_stored)}"
        )

    def _stage(self, plan: Plan, origin: Plan, shape: Shape, prefix: str) -> None:
        table, own = self._folder.path, f"{self._call.files}/{self._id}"
        self._files.make_folder(f"{table}/{own}")
        self._files.check_store(f"{table}/{own}/probe", copies=False)

        async def work(query: Query) -> list[NewFile]:
            flow = await plan_last_stage(query)
            flow = await with_few_keys(query, flow, shape.keys) if shape.keys else flow
            sink = WriteDelta(
                self._files, table, own, shape, self._call.named, await notes_for(query, origin, {})
            )
            parts = (await query.run("last", flow, sink, "write_delta")).parts
            return [msgspec.msgpack.decode(part.layout, type=NewFile) for part in parts if part.layout]

        self._new = run_query(current_session(), pin(plan), work, prefix)
        for_each(self._files.sync, folders_of(f"{table}/{each.path}" for each in self._new))

    def _offer(self, shape: Shape, old: Sequence[Entry]) -> bool:
        """Whether this commit got the next number. Then `newest` has it."""
        tried, table = self.newest, self._folder.path
        found = self._files.entries(f"{self._all_attempts}/{self._id}", recursive=True)
        self._sizes = {each.path: each.size for each in found}
        if missing := [
            each.path for each in self._new if self._sizes.get(f"{table}/{each.path}") != each.size
        ]:
            raise Error(
                f"write_delta: {missing[0]}, which a node wrote, is not in {table}. All nodes must share "
                "that folder, and no vacuum may take new files. Nothing was written."
            )
        own: dict[str, Any] = {"maker": self._id, "number": tried.number + 1}
        offer = {**own, "table": tried.id, "file": min(self._sizes, default="")}
        if self._deed.entry:  # A later process must know of this number before it is tried.
            body = dumps((replace(self._call, inputs={}), shape), "storage_options")
            self._deed.add("committing", body, **offer)
        (session := current_session()).run(confirm(session))
        self._may_be_live = True
        self.commit(shape, self._new, old, self._call.tag)
        if (maker := self.newest.maker_of(self._call.tag)) == self._id:
            return True
        if maker is None and not self._would_show(offer):
            raise self._doubt("The table no longer shows it.")
        self._may_be_live = False
        self._deed.add("stopped", **own)
        return False

    def commit(self, shape: Shape, new: Sequence[NewFile], old: Sequence[Entry], tag: str) -> None:
        """Returns once the next number has been taken, by this commit or another."""
        tried, failure = self.newest, None
        self._offered.append(tried.number + 1)
        try:
            tried.commit(shape, new, old, tag, self._id)
        except Exception as error:  # Only the log can tell: an answer may be lost, or a checkpoint fail.
            failure = error
        with contextlib.suppress(Error):
            self.newest = self._target.version()
        if self.newest.number <= tried.number:
            raise self._doubt(failure)

    def _doubt(self, cause: object) -> Error:
        return Error(
            f"write_delta: the commit to {self._target.name} was not confirmed, and may have been made. Look "
            f"at the table before you repeat the call. {cause}"
        )

    def _finish(self, maker: int) -> None:
        """No other attempt can commit now, so their files go, with those of tasks that ran twice."""
        table, offers = self._folder.path, [each.fields for each in self._deed.find("committing")]
        with self._folder.naming_errors():
            self.newest.sync({*(each["number"] for each in offers), *self._offered, self.newest.number})
        numbers = self._offered if maker == self._id else [e["number"] for e in offers if e["maker"] == maker]
        for number in numbers[-1:]:
            self._target.seen().wrote(self.newest.id, number, self._folders())
        with contextlib.suppress(OSError):
            for each in self._files.entries(self._all_attempts):
                if each.is_folder and os.path.basename(each.path.rstrip("/")) != str(maker):
                    self._files.delete_folder(each.path.rstrip("/"))
            if maker == self._id:
                for_each(self._files.delete, self._sizes.keys() - {f"{table}/{e.path}" for e in self._new})
                self._files.delete_empty_folders(self._all_attempts)
        self._deed.add("written")


def _difference(before: Sequence[Entry], after: Sequence[Entry]) -> str:
    changed = {(e.path, e.deleted) for e in before} ^ {(e.path, e.deleted) for e in after}
    return f"has changed, as {min(changed)[0]} shows," if changed else ""


def _open_offers(deed: Deed) -> list[Mapping[str, Any]]:
    """The commits that were about to be made, and that nobody has seen fail."""
    lost = {(each.fields["maker"], each.fields["number"]) for each in deed.find("stopped")}
    offers = (each.fields for each in deed.find("committing"))
    return [each for each in offers if (each["maker"], each["number"]) not in lost]


def settle(deed: Deed) -> bool | None:
    """Whether a write that was cut off has been made. If not, it never will be. None if nothing shows it."""
    if not (offers := _open_offers(deed)):
        return False
    call, shape = pickle.loads(job_log().body(deed.find("committing")[-1]))
    attempt = _Attempt(call, deed)
    if (is_made := attempt.outcome()) is False and attempt.newest.number < offers[-1]["number"]:
        attempt.commit(shape, [], [], f"{call.tag}-stop")  # It takes the number that a paused writer wants.
        is_made = attempt.outcome()
    for each in offers if is_made is False else ():
        deed.add("stopped", maker=each["maker"], number=each["number"])
    return is_made
