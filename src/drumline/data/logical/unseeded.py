"""Keeps a `sample` without a seed from passing for a fresh draw, which it is in Polars."""

from drumline.data.files.files import FileSource
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import Plan, sources_of
from drumline.data.sources.source import Source
from drumline.errors import PlanError
from drumline.runtime.context import in_worker

_sampled: set[str] = set()  # Fingerprints.


def refuse_unless_first(plan: Plan) -> None:
    """One fixed draw is as good as a fresh one. Calls in workers cannot be counted, so none is the first."""
    if in_worker() or (own := fingerprint(plan, list(map(_identity, sources_of(plan))))) in _sampled:
        raise PlanError(
            "sample: without a seed, every call takes the same rows, so that a restarted job does too. "
            "In a task or a gang, and to sample a dataset again, pass seed=: another for other rows, or 0 "
            "for the same."
        )
    _sampled.add(own)


def _identity(source: Source) -> bytes:
    """Equal for a reader that is made anew on the same input. It lists no files."""
    if isinstance(source, FileSource):
        return repr((source.label, [file[:3] for file in source.sampled_files])).encode()
    return source.pin()
