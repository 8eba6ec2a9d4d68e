"""What a write's functions used besides their rows: files, modules, variables and checkpoints."""

import contextlib
import time
from collections.abc import Iterator

import msgspec
from msgspec import Struct

from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.plan import Plan, Scan
from drumline.data.reruns import opened_files, side_files
from drumline.data.reruns.description import nodes_of, parts_of
from drumline.data.reruns.loaded_models import Load, loaded_models_of
from drumline.data.reruns.program_code import Code
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import last_end, variable_digests


class _Uses(Struct, frozen=True):
    began: float
    attempt: int
    side_files: dict[str, str]
    variables: dict[str, str]
    code: Code
    loads: list[Load]


@contextlib.contextmanager
def watching(log: JobLog, index: int, plan: Plan) -> Iterator[bytearray]:
    """The array is filled at the end."""
    uses, began = bytearray(), time.time()
    with loaded_models_of(log).watching(index, True) as loaded:
        yield uses
    texts = parts_of([settings_of(each) for each in nodes_of([plan]) if not isinstance(each, Scan)]).texts
    opened = set(opened_files.read_by_queries)
    read = side_files.digests_of(side_files.named_by(texts) | opened, began)
    if side_files.have_changed(opened, began):
        read |= side_files.digests_of([side_files.UNSEEN], began)
    variables = {name: value for name, value in variable_digests(log.session.key).items() if name in texts}
    code = Code.used_so_far(log.session)
    uses += msgspec.msgpack.encode(
        _Uses(began, log.session.caller.attempt, read, variables, code, loaded.all)
    )


def have_changed(log: JobLog, index: int, uses: bytes, is_needed: bool) -> bool:
    """`is_needed` if an unfinished run came after the write."""
    old = msgspec.msgpack.decode(uses, type=_Uses)
    is_retry, sent = old.began < last_end(), variable_digests(log.session.key)
    if any(sent.get(name) != value for name, value in old.variables.items()):
        return True
    if side_files.changes(old.side_files) or old.code.edit(log.session):
        return True
    if loaded_models_of(log).change(old.loads, index, old.attempt, is_retry):
        return True
    is_unseen = is_retry and any(map(side_files.is_unseen, old.side_files))
    return not is_needed and bool(log.has_begun_run or log.trained_by_workers or is_unseen)
