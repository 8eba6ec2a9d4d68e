"""Merges the partial aggregates of large stored rows level by level, if they have few groups.

Every task then has nearly every group, so a shuffle would move the groups times the tasks. The plan fixes
which tasks are merged, and in what order, so no placement changes a sum. See journal/after-the-shuffle.md.
"""

import itertools
from dataclasses import replace
from functools import partial

from drumline.data.operators import blocks, groups
from drumline.data.planner import sizes
from drumline.data.planner.flow import Branch, Flow, Input
from drumline.data.planner.join_sides import can_be_sampled
from drumline.data.planner.node import NodePlanner

SAMPLED_BLOCKS = 16
FIRST_FAN_IN, FAN_IN = 16, 8  # Later levels have few tasks, and the cluster waits for them.
SHRUNK_SHARE = 3 / 4  # Of the sample. With more left, there are too many groups for an executor to hold.


async def merged_early(planner: NodePlanner, partials: Flow, merge: groups.Accumulate) -> Flow:
    """The same groups in the same order, in far fewer rows where that is possible."""
    is_stored = all(each.is_by_task and can_be_sampled(each) for each in partials.branches)
    if not (is_stored and await _distant_blocks_share_groups(planner, partials, merge)):
        return partials
    stored = await planner.store("partials 0", partials.then(None, merge, schema=None))
    for level in itertools.count(1):
        planner.query.read_once.add(stored.stage)
        fan_in = planner.choose(f"fan-in {level}", FAN_IN if level > 1 else FIRST_FAN_IN)
        flow = stored.in_runs_of_tasks(fan_in).then("merge groups", merge)
        flow = replace(flow, estimated_bytes=stored.size // fan_in, may_grow=True)
        if flow.partitions <= 2 * fan_in:
            break
        last, stored = stored, await planner.store(f"partials {level}", flow)
        planner.query.release_inputs(stored.stage)
        if not planner.choose(f"shrinks {level}", 2 * stored.rows < last.rows):
            return planner.reread(stored, f"partials {level}")
    return flow


async def _distant_blocks_share_groups(
    planner: NodePlanner, partials: Flow, merge: groups.Accumulate
) -> bool:
    sample = replace(partials, branches=tuple(map(_distant_blocks, partials.branches)))
    stage = await planner.run("overlap", sample, partial(groups.note_shrinking, merge), "sample")
    before, after = (sum(each.parts[at].rows for each in stage.outputs if each) for at in (-2, -1))
    return planner.choose("merges early", after <= SHRUNK_SHARE * before)


def _distant_blocks(branch: Branch) -> Branch:
    """As one partition."""
    spread = branch.inputs[:: sizes.ceil_div(len(branch.inputs), SAMPLED_BLOCKS)]
    refs: list[blocks.BlockRef] = [next(iter(each.value)) for each in spread]
    tasks = [each.tasks[0] for each in spread]
    return replace(branch, inputs=[Input(refs, sum(ref.part.size for ref in refs), tasks)])
