"""`dl.later(rows.materialize)`: rows that belong to the job, and so pass from step to step."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

from drumline.data.dataset import Dataset
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan
from drumline.data.materializing import materialize_pinned, new_prefix
from drumline.data.stored_plans import StoredPlan, keep, versions_of
from drumline.errors import Error
from drumline.runtime.code import stored
from drumline.runtime.context import in_worker
from drumline.runtime.replay.deeds import Deed, Siblings
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.connecting import current_session


class JobsRows(Dataset):
    """A step's result. It reaches for its rows only when it is used."""

    def __init__(self, rows: StoredPlan) -> None:
        self.rows, self._schema = rows, rows.schema

    def __reduce__(self) -> tuple[Any, ...]:
        return JobsRows, (self.rows,)

    @cached_property
    def plan(self) -> Plan:  # type: ignore[override]
        if in_worker():
            raise Error("materialized rows cannot be passed to a task or a gang's function")
        return self.rows.revived()


@dataclass
class RowsCall:
    inputs: dict[str, StoredPlan]
    prefix: str
    is_result: bool  # Otherwise several calls of one step share the rows, which go when those have ended.

    @classmethod
    def of(cls, rows: StoredPlan, is_result: bool = True) -> "RowsCall":
        return cls({"data": rows}, new_prefix(current_session()), is_result)

    def fields(self) -> dict[str, Any]:
        return {"what": "materialize", "kept": [self.prefix], "is_result": self.is_result}

    def make(self, deed: Deed, siblings: Siblings) -> JobsRows:
        if deed.ending:
            made: JobsRows = stored.load_value(job_log().body(deed.ending))
            return made
        plan = self.inputs["data"].revived()
        prefix = f"{self.prefix}{versions_of(plan)}-"
        keep(rows := materialize_pinned(current_session(), pin(plan), prefix=prefix))
        result = JobsRows(StoredPlan(rows))
        deed.add("materialized", stored.store_value(result, "the materialized rows' plan"))
        return result
