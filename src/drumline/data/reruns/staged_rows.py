"""Rows that the program has staged under a fresh name count by their bytes, since the name says nothing."""

import functools
import hashlib
import os
from collections.abc import Collection, Sequence

import xxhash

from drumline.data.io.files import FileSource
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan
from drumline.data.reruns.description import digest_of, fixed_sources, nodes_of, request_form
from drumline.data.reruns.fresh_names import digest_without, fresh_names
from drumline.data.reruns.queries import COMPARED_BYTES


def staged_digest(plans: Collection[Plan]) -> str:
    """Of the plans and their input, whose files must be fixed. Empty if none is staged and readable."""
    nodes = nodes_of(plans)
    sources = fixed_sources(nodes)
    staged = {
        each: each.files() for each in sources if each.storage.is_local and fresh_names(each.named_paths)
    }
    if not staged or sum(file.size for files in staged.values() for file in files) > COMPARED_BYTES:
        return ""
    names = fresh_names(path for each in staged for path in each.named_paths)
    try:
        contents = [
            [(digest_without(names, os.path.dirname(file.path)), _digest(*file[:3])) for file in files]
            for files in staged.values()
        ]
    except OSError:
        return ""

    def paths_of(source: FileSource) -> Sequence[str]:
        return [digest_without(names, source.named_paths)] if source in staged else source.named_paths

    others = [(each.pin(), each.versions()) for each in sources if each not in staged]
    rows = [node.version for node in nodes if isinstance(node, Materialized)]
    return digest_of([[request_form(plan, paths_of) for plan in plans], contents, others, rows])


@functools.lru_cache(maxsize=2**14)
def _digest(path: str, size: int, modified_ns: int) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()
