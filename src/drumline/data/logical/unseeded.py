"""Keeps a `sample` without a seed from passing for a fresh draw, which it is in Polars."""

from weakref import WeakKeyDictionary

from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import Plan, walk
from drumline.errors import PlanError
from drumline.runtime.context import in_worker

_sampled: "WeakKeyDictionary[Plan, set[str]]" = WeakKeyDictionary()  # Fingerprints, by the first source.


def refuse_unless_first(plan: Plan) -> None:
    """One fixed draw is as good as a fresh one. Calls in workers cannot be counted, so none is the first."""
    seen, own = _sampled.setdefault(next(walk(plan)), set()), fingerprint(plan, ())
    if in_worker() or own in seen:
        raise PlanError(
            "sample: without a seed, every call takes the same rows, so that a restarted job does too. "
            "In a task or a gang, and to sample a dataset again, pass seed=: another for other rows, or 0 "
            "for the same."
        )
    seen.add(own)
