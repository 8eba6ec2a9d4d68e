"""An experiment: copy the feature rows to a second node, beside the map outputs or instead of them."""

import asyncio
import contextlib
import os

from drumline.data.engine.query import Query
from drumline.data.engine.stage import Stage
from drumline.data.engine.stores import object_names
from drumline.errors import Error
from drumline.wire.store_messages import CopyObjects

MODE = os.environ.get("DRUMLINE_SECOND_COPY")  # "beside" or "instead".


async def make(query: Query, rows: Stage) -> None:
    runtime, nodes = query.runtime, sorted(query.runtime.session.nodes)

    async def copy_from(holder: str) -> None:
        others = [node for node in nodes if node != holder]
        for task, output in enumerate(rows.outputs):
            if others and output and rows.holders[task] == holder:
                rows.visited.add(spare := others[task % len(others)])
                order = CopyObjects(object_names(rows.group, task, output), runtime.stores.address(holder))
                with contextlib.suppress(Error):
                    await runtime.stores.ask(spare, order)
                    rows.spares[task] = spare

    await asyncio.gather(*map(copy_from, nodes))
    if MODE == "instead":
        for stage in query.stages.values():
            for task in range(len(stage.needs)) if stage is not rows and not stage.is_broadcast else ():
                runtime.scheduler.release(stage, task)
        runtime.wake()
