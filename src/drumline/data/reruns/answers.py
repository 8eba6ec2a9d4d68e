"""A query that runs again above a write which has replaced its rows gets the answer that it first got."""

import pickle
from collections.abc import Callable, Collection
from typing import TypeVar

from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan
from drumline.data.reruns.callers import current_caller, lasting_digest, listings_of, reads_of
from drumline.data.reruns.description import (
    fixed_sources,
    have_functions,
    nodes_of,
    request_form,
)
from drumline.data.reruns.kept_work import KeptWork, pickled_answer
from drumline.data.reruns.ledger import Ledger, ask
from drumline.runtime.context import in_worker
from drumline.runtime.reruns.job_log import job_log_of
from drumline.runtime.session import Session

T = TypeVar("T")


def answer(session: Session, pinned: Pinned, action: object, work: Callable[[str], T]) -> T:
    """`action` tells the queries of one plan apart. A result other than a number or a frame is not kept.

    `work` takes the prefix for its query.
    """

    def run() -> T:
        return KeptWork(session, pinned, action).answer(work) if action != "batches" else work("")

    if not in_worker() and not job_log_of(session).is_kept:
        return run()
    reads = reads_of([files for _, files in listings_of(pinned)], [pinned.plan])
    if not reads.folders:
        return run()
    caller, question = current_caller(), lasting_digest([action, request_form(pinned.plan)])
    has_functions = have_functions([pinned.plan])
    if (kept := ask(session, Ledger.recorded_answer, caller, question, reads, has_functions)) is not None:
        result: T = pickle.loads(kept)
    else:
        kept = pickled_answer(result := run())
    ask(session, Ledger.record_answer, caller, question, reads, kept)
    return result


def check_read(session: Session, plans: Collection[Plan]) -> None:
    """For a run's input, whose files are fixed."""
    files = [source.files() for source in fixed_sources(nodes_of(plans))]
    ask(session, Ledger.check_read, current_caller(), reads_of(files, plans))
