"""`write_parquet` as a program calls it: it is made, unless its receipt shows that it has been."""

import contextlib
import secrets
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import Any

from msgspec.structs import replace

from drumline.data import publish
from drumline.data.io.files import FileSource
from drumline.data.io.memory import FrameSource
from drumline.data.io.storage import File
from drumline.data.io.written_names import tag_in
from drumline.data.logical.fingerprint import plan_form, settings_of, source_form
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import ComputedColumns, Concat, Plan, Repartition, Scan, Sort, Unique
from drumline.data.old import writes as old_writes
from drumline.data.operators.partitions import check_keys
from drumline.data.output_folder import Folder
from drumline.data.planner.query import run_query
from drumline.data.reruns import arrivals, childrens_writes, growth, write_inputs
from drumline.data.reruns.callers import (
    Caller,
    Listings,
    current_caller,
    inputs_of,
    listings_of,
    reads_of,
    s3_of,
)
from drumline.data.reruns.description import (
    describe,
    digest_of,
    exact_digest,
    frame_sources,
    have_functions,
    input_digests,
    nodes_of,
    paths_form,
)
from drumline.data.reruns.forewarning import new_variables, warn_of_new_values
from drumline.data.reruns.ledger import Ledger, WriteCall, ask, ledger_of
from drumline.data.reruns.listings import FixedFiles
from drumline.data.reruns.queries import queries_of, with_fixed_files
from drumline.data.reruns.row_digests import table_digest
from drumline.data.reruns.write_rules import Kind, WriteNote
from drumline.errors import Error, InputError
from drumline.runtime.context import in_worker, parent_job
from drumline.runtime.reruns import clock
from drumline.runtime.reruns.draws import scratch_names_in
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.opened_folders import is_unopened
from drumline.runtime.reruns.places import current_place
from drumline.runtime.session import Session

_MOST_MEASURED_ROWS = 100_000  # Any more are data, and their floats count.


def write_once(
    session: Session,
    plan: Plan,
    name: str,
    overwrite: bool,
    options: Mapping[str, Any],
    keys: tuple[str, ...],
) -> None:
    if plan.schema is not None:
        check_keys(keys, plan.schema)
    log, folder, tag = job_log_of(session), Folder(name, options, keys), secrets.token_hex(8)
    publish.prepare(session, folder, overwrite)
    if not log.is_kept and not in_worker():  # Such a program is never started again, but its tasks may be.
        own = ledger_of(log).own_tags(each.write.tag for each in folder.receipts)
        ledger_of(log).programs_tags.add(tag)
        pinned = pin(plan)
        if parent_job():
            childrens_writes.begin(session, folder, tag, _rows_of(plan), [*_files_of(pinned)], s3_of(pinned))
        return _write(session, pinned, folder, tag, overwrite, publish.OwnTags((), own))
    pinned = _pinned(log, plan, folder)
    caller, sources = current_caller(is_writing=True), _with_etags(pinned)
    own_ns = [file.modified_ns for files in sources for file in files if folder.replaces(file.path)]
    note = _note_of(pinned, folder, tag, caller, reads_folder=bool(own_ns))
    if log.is_kept and old_writes.was_made(log, pinned.plan, folder, note):
        return None
    if note.kind == "rewrite":
        old_writes.check_tasks_rewrite(caller.scope, folder)
    lag_s = clock.of_host(0) if in_worker() or folder.destination.s3 else clock.lag_of_file_s(note.folder)
    note = replace(note, is_input_old=min(own_ns, default=0) / 1e9 + lag_s < note.interval.start)
    unopened = is_unopened(note.folder) or (caller.had_raised and _is_unread(folder))
    others = [[file for file in own if not folder.replaces(file.path)] for own in sources]
    outside = list(chain(*others))
    reads, whole = reads_of(sources, [pinned.plan]), folder.whole_writes()
    forms = arrivals.file_forms(outside)
    note = replace(note, newest_ns=max((file.modified_ns for file in outside), default=0))
    brought = ""
    warn_of_new_values(log, "write_parquet", name, [plan])
    if log.is_kept:
        note = replace(note, new_variables=new_variables(name, plan))
    if caller.step:
        brought = f"{note.height}x{digest_of([note.rows, arrivals.made_by_hand(outside)])[:16]}"
        if any(each.mark.moment == caller.mark.partition("_")[0] != "" for each in folder.receipts):
            note = replace(note, is_table_unread=_is_unread(folder))
        if folder.has_rows() and ask(session, Ledger.builds_on, caller, note.folder, reads):
            note = replace(note, table_before=table_digest(session, folder.url, options))
    is_filled_by_hand = not note.is_input_old and not folder.receipts
    if note.kind == "rewrite" and is_filled_by_hand and not note.table_before:
        note = replace(note, table_before=table_digest(session, folder.url, options))
    inputs, files, receipts = inputs_of(others), list(chain(*sources)), folder.receipts
    scratch = scratch_names_in(note.folder)
    s3 = s3_of(pinned)
    call = WriteCall(
        caller, note, reads, inputs, receipts, whole, overwrite, unopened, forms, brought, files, scratch, s3
    )
    first = ask(session, Ledger.to_complete, call) if note.by_row and note.kind == "rewrite" else None
    if first and (written := arrivals.before_growth(list(outside), first.outside, first.newest_ns)):
        pinned = growth.without_files(pinned, written)
        call = call._replace(note=replace(note, completes=first.tag))
    verdict = ask(session, Ledger.begin, call)
    if verdict.may_differ:
        session.print("stderr", f"write_parquet: {name} keeps what this call first wrote, which may differ")
    if verdict.is_made:
        return None
    lost_tags = [*verdict.lost_tags, *old_writes.tags_of(log)]
    own_tags = publish.OwnTags(lost_tags, verdict.own_tags, verdict.mark)
    with contextlib.ExitStack() as stack:
        uses = bytearray()
        if log.is_kept and note.has_functions:
            uses = stack.enter_context(write_inputs.watching(log, pinned.plan))
        _write(session, pinned, folder, tag, overwrite, own_tags)
    ask(session, Ledger.end, tag, bytes(uses))


def _is_unread(folder: Folder) -> bool:
    return not folder.destination.s3 and arrivals.were_never_read(folder.files())


def _pinned(log: JobLog, plan: Plan, folder: Folder) -> Pinned:
    """With an earlier attempt's listing, if an unfinished run needs that and no file would be lost by it."""
    if not log.is_kept:
        return pin(with_fixed_files(plan))
    settled = pin(queries_of(log).settle(plan))
    if not log.earlier:
        return settled
    present = settled
    if log.unfinished:
        with contextlib.suppress(InputError):  # A path with today's date may have no files yet.
            present = pin(with_fixed_files(plan))
    if any(_unread(listings_of(settled), folder)):
        settled = present = pin(with_fixed_files(plan))
    _leave_out(log.session, plan, folder, _files_of(present), _files_of(settled))
    return settled


def _leave_out(
    session: Session, plan: Plan, folder: Folder, listed: Iterable[File], read: Iterable[File]
) -> None:
    def are_gone() -> bool:
        with contextlib.suppress(InputError):
            return not remote <= {file.path for file in _files_of(pin(with_fixed_files(plan)))}
        return True

    written = {file.path for file in read}
    unread = arrivals.keep_unread(listed, written)
    if seen := arrivals.seen_by_program(unread, written):
        raise arrivals.listed_error(seen)
    remote = {path for path in unread if not path.startswith("/")}
    test = are_gone if remote and not in_worker() else None
    ask(session, Ledger.leave_out, folder.name, unread, written, test)
    if unread:
        session.print(
            "stderr", f"write_parquet: {folder.name} leaves out files that came after its first write"
        )


def _files_of(pinned: Pinned) -> Iterator[File]:
    return (file for _, files in listings_of(pinned) for file in files)


def _with_etags(pinned: Pinned) -> list[list[File]]:
    """Each source's files. A pin holds only their sizes and times."""
    remote = (each for each in pinned.pins if isinstance(each, FixedFiles) and not each.storage.is_local)
    listed = {file[:3]: file for each in remote for file in each.files()}
    return [[listed.get(file[:3], file) for file in files] for _, files in listings_of(pinned)]


def _note_of(pinned: Pinned, folder: Folder, tag: str, caller: Caller, reads_folder: bool) -> WriteNote:
    plan, nodes = pinned.plan, nodes_of([pinned.plan])
    kind: Kind = "plain"
    changes = [n for n in nodes if not isinstance(n, Scan | Repartition | Sort | Unique | Materialized)]
    if reads_folder:
        has_other_input = not all(folder.replaces(file.path) for file in _files_of(pinned))
        kind = "rewrite" if changes or has_other_input else "compaction"
    origins = [node.result.query.pinned.plan for node in nodes if isinstance(node, Materialized)]
    request = [[plan_form(each, _settings) for each in (plan, *origins)], folder.partition_by]
    described = describe(request)
    frames = frame_sources(plan)
    steps, added_steps, sequence = _steps_of(pinned, folder)
    added = None if caller.step else growth.added_by_row(pinned, folder)
    return WriteNote(
        folder.real_url,
        tag,
        kind,
        caller.place,
        described.digest + described.unstable,
        described.readings,
        described.interval,
        rows=_rows_of(plan),
        other_files="",  # The ledger knows which writes left them.
        inputs=input_digests([plan]),
        order=digest_of([each.pin() for each in frames]),
        has_functions=have_functions([plan, *origins] if kind == "rewrite" else [plan]),
        replaces_rows=folder.has_rows(),
        is_programs=not caller.lineage,
        height=sum(each.height for each in frames),
        above=current_place().above,
        keeps_rows=reads_folder and all(isinstance(each, Concat | ComputedColumns) for each in changes),
        exact=exact_digest(request),
        by_row=[exact_digest(plan_form(each, _without_paths)) for each in (added, plan)] if added else [],
        steps=steps,
        added_steps=added_steps,
        sequence=sequence,
    )


def _rows_of(plan: Plan) -> str:
    frames = frame_sources(plan)
    return digest_of([(each.schema, each.unordered_digest()) for each in frames]) if frames else ""


def _steps_of(pinned: Pinned, folder: Folder) -> tuple[set[str], set[str], list[str]]:
    """A note's `steps`, `added_steps` and `sequence`."""
    own = {source for source, files in listings_of(pinned) if any(folder.replaces(e.path) for e in files)}
    digests, on_table, on_others, sequence = dict[Plan, str](), set[Plan](), set[Plan](), []
    for node in nodes_of([pinned.plan]):
        inputs = [node.result.query.pinned.plan] if isinstance(node, Materialized) else node.inputs
        if (isinstance(node, Scan) and node.source in own) or not on_table.isdisjoint(inputs):
            on_table.add(node)
        if not isinstance(node, Scan | Concat | Materialized | Sort | Repartition):
            digests[node] = exact_digest([node.operator, _settings(node)])[:16]
        if node not in on_table or not on_others.isdisjoint(inputs):
            on_others.add(node)
            sequence.append(
                exact_digest(source_form(node.source))[:16] if isinstance(node, Scan) else digests.get(node)
            )
    added = {digest for node, digest in digests.items() if node not in on_table}
    return set(digests.values()), added, list(filter(None, sequence))


def _settings(node: Plan) -> object:
    """What a step does, whatever rows it gets."""
    if not isinstance(node, Scan):
        return None if isinstance(node, Materialized) else list(settings_of(node).values())
    if isinstance(source := node.source, FileSource):
        return source_form(source), paths_form(source)
    return "frame" if isinstance(source, FrameSource) else source_form(source)


def _without_paths(node: Plan) -> object:
    return source_form(node.source) if isinstance(node, Scan) else _settings(node)


def _write(
    session: Session, pinned: Pinned, folder: Folder, tag: str, overwrite: bool, own: publish.OwnTags
) -> None:
    for path in _unread(listings_of(pinned), folder):
        if tag_in(path) not in {*own.all, *own.lost, *_written}:
            raise Error(
                f"write_parquet: these rows were read from {folder.name} before {path} came or changed, and "
                "the write would delete that file. Nothing was written. Read the folder again."
            )
    _written.add(tag)
    run_query(session, pinned, lambda query: publish.write_parquet(query, folder, tag, overwrite, own))


_written: set[str] = set()  # The tags of this process's writes.


def _unread(listings: Listings, folder: Folder) -> Iterator[str]:
    """The files that a source in the folder would read if it were listed now."""
    own = [(source, files) for source, files in listings if any(folder.replaces(each.path) for each in files)]
    read = {file[:3] for _, files in own for file in files}
    for source, _ in own:
        with contextlib.suppress(InputError):  # It has no files left.
            now = FixedFiles(source).files()
            yield from (each.path for each in now if each[:3] not in read and folder.replaces(each.path))
