"""`Dataset.keep` and `dl.kept`. A call that may come twice has its tag beforehand, and that tag decides."""

import secrets
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from numbers import Real
from typing import Any, get_args

from drumline.data.kept.source import KeptSource, seen_of
from drumline.data.kept.writing import write
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan, Scan
from drumline.data.logical.regrouping import pending_groupings
from drumline.data.materializing import new_prefix
from drumline.data.planner.query import run_query
from drumline.data.seen import advice
from drumline.data.stored_plans import StoredPlan, all_sources, versions_of
from drumline.errors import InputError, PlanError
from drumline.protocol.kept_messages import (
    Exists,
    KeepOrder,
    KeepRows,
    ListKept,
    OpenKept,
    refusal,
    writer_of,
)
from drumline.protocol.types import Artifact
from drumline.rpc.frames import R, Request
from drumline.runtime.code import stored
from drumline.runtime.context import in_worker, is_workers_child
from drumline.runtime.replay import effects
from drumline.runtime.replay.deeds import Deed, Siblings, put_off
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.connecting import current_session
from drumline.runtime.session.session import Session
from drumline.runtime.session.session_calls import answering_session, call_in_session
from drumline.runtime.variables.api import refuse_in_a_workers_import

MAX_NAME_LENGTH, MAX_DAYS = 200, 36_500


def kept(name: str) -> Plan:
    _check_name("kept", name)
    if in_worker() or is_workers_child():
        raise PlanError(
            "kept: a worker's code runs again after a loss, when the name may have other rows. Call dl.kept "
            "in the program, and give that dataset to the task, actor, gang or function."
        )
    _check_folder(name := str(name), will_keep=False, session=(session := current_session()))
    try:
        artifact = _ask(OpenKept(session.caller, name))
    except InputError:
        seen_of(name).read(None)  # That there are none is also something to build on.
        raise
    seen_of(name).read(artifact.owner)
    return _rows(name, artifact)


def keep(plan: Plan, name: str, days: object, exists: Exists, dataset: Callable[[Plan], object]) -> Any:
    _check_name("keep", name)
    if isinstance(days, bool) or not isinstance(days, Real) or not 0 < float(days) <= MAX_DAYS:
        raise PlanError(f"keep: days must be a number above 0 and at most {MAX_DAYS:,}, not {days!r}.")
    if exists not in get_args(Exists):
        raise PlanError(f'keep: exists must be "error", "reuse" or "replace", not {exists!r}.')
    if pending_groupings(plan):
        raise PlanError("keep: kept rows are cut anew, so put repartition(by=) after keep or dl.kept.")
    refuse_in_a_workers_import("keep")
    if in_worker():
        call_in_session(None, _check_folder, str(name), True)
    else:
        _check_folder(str(name), will_keep=True, session=current_session())
    order = _order(plan, str(name), float(days), exists)
    if (calls := put_off.get()) is not None:
        prefix = new_prefix(current_session())
        return calls.append(KeepCall({"data": StoredPlan(plan)}, order, prefix, dataset))
    effects.begin("keep")
    deed = Deed.begin(**_fields(order))
    artifact = _keep(order, lambda: (plan, ""))
    deed.add("written")
    return dataset(_rows(order.name, artifact))


@dataclass
class KeepCall:
    """A `keep` that is stored, to be made exactly once."""

    inputs: dict[str, StoredPlan]
    order: KeepOrder
    prefix: str
    dataset: Callable[[Plan], object]  # Makes its result.

    def fields(self) -> dict[str, Any]:
        return _fields(self.order) | {"kept": [self.prefix]}

    def make(self, deed: Deed, siblings: Siblings) -> Any:
        if deed.ending:
            return stored.load_value(job_log().body(deed.ending))
        rows = self.dataset(_rows(self.order.name, _keep(self.order, self._revived)))
        deed.add("written", stored.store_value(rows, "the kept rows' plan") if deed.entry else b"")
        return rows

    def _revived(self) -> tuple[Plan, str]:
        plan = self.inputs["data"].revived()
        return plan, f"{self.prefix}{versions_of(plan)}-"


def is_made(deed: Deed) -> bool:
    """For a call that was cut off. What it has kept stays for as long as its job can go on."""
    return any(each.tag == deed.fields["tag"] for each in _ask(ListKept(deed.fields["name"])))


def _order(plan: Plan, name: str, days: float, exists: Exists) -> KeepOrder:
    """Refuses what it can before any work."""
    order = partial(KeepOrder, name, days, exists, secrets.token_hex(8))
    named = [each for each in _ask(ListKept(name)) if each.expires_at is not None]
    if not named or exists == "reuse":
        return order()
    read = {e.artifact.owner for e in all_sources(plan) if isinstance(e, KeptSource) and e.name == name}
    now, seen = named[0], seen_of(name)
    if exists == "error":
        raise InputError(refusal(order(), now.job))
    is_own = now.job == current_session().caller.job or now.version in seen.own()
    stale = [each.step for each in seen.reads()[""] if each.version != now.version and not is_own]
    if stale or (read and now.version not in read):
        seen.refused()
        remedy = advice(stale[0] if stale else "", is_stored=put_off.get() is not None)
        raise InputError(refusal(order(), now.job, remedy))
    return order(now.version)


def _check_folder(name: str, will_keep: bool, session: Session | None = None) -> None:
    if (session := session or answering_session.get()).keeps_runs:
        from drumline.runtime.session import private_sessions  # A program that joins a cluster is spared it.

        private_sessions.hold_kept_name(session, name, will_keep)


def _keep(order: KeepOrder, plan_and_prefix: Callable[[], tuple[Plan, str]]) -> Artifact:
    session, seen = current_session(), seen_of(order.name)
    try:
        if not (artifact := _ask(KeepRows(session.caller, order))):
            plan, prefix = plan_and_prefix()
            artifact = run_query(session, pin(plan), partial(write, order), prefix)
    except InputError:
        if order.exists == "replace":
            seen.refused()
        raise
    if writer_of(artifact).job == session.caller.job or order.exists != "reuse":
        seen.wrote(artifact.owner)
    return artifact


def _fields(order: KeepOrder) -> dict[str, Any]:
    return {"what": f"the keeping of {order.name!r}", "name": order.name, "tag": order.tag, "is_keep": True}


def _rows(name: str, artifact: Artifact) -> Plan:
    return Scan((), KeptSource(name, artifact))


def _ask(request: Request[R]) -> R:
    session = current_session()
    return session.run(session.leader.call(request))


def _check_name(operator: str, name: object) -> None:
    if not (isinstance(name, str) and name.isprintable() and 0 < len(name) <= MAX_NAME_LENGTH):
        raise PlanError(
            f"{operator}: a name is text of 1 to {MAX_NAME_LENGTH} printable characters, not {name!r:.250}."
        )
