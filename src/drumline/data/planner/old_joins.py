"""Plans a join as releases 0.1.0 and 0.2.0 did, for the runs that they began. Its choices must not change."""

from drumline.data.operators import joins
from drumline.data.operators.joins import LEFT, RIGHT
from drumline.data.planner import sizes
from drumline.data.planner.flow import Flow
from drumline.data.planner.joins import JoinPlanner, keeps_all_rows
from drumline.data.planner.shuffle_joins import require_schema, shuffle_join


class OldJoinPlanner(JoinPlanner):
    async def broadcast_early(self, right: Flow) -> None:
        pass

    async def build(self, left: Flow, right: Flow) -> Flow:
        planner, flows = self.planner, [left, right]
        for side in (RIGHT, LEFT):
            if not self._is_worth_measuring(flows, side):
                continue
            stored = await planner.store_input(side, flows[side])
            flows[side] = planner.reread(stored, f"input {side}")
            if stored.size <= sizes.BROADCAST_BYTES:
                require_schema(stored.schema)
                rows, needs = await planner.broadcast(stored.as_one())
                step = joins.BroadcastJoin(self.spec, side, rows)
                return flows[1 - side].then(self.node.operator, step, needs, may_grow=True)
        return await shuffle_join(planner, self.spec, flows)

    def _is_worth_measuring(self, flows: list[Flow], side: int) -> bool:
        how, limit = self.node.how, sizes.BROADCAST_BYTES
        left, right = (flow.estimated_bytes for flow in flows)
        is_left_small = not flows[LEFT].may_grow and left <= limit < right // 4
        if how == "inner" and (is_left_small if side == RIGHT else left > 4 * limit):
            return False
        may_fit = flows[side].estimated_bytes <= 2 * limit or not keeps_all_rows(self.node.inputs[side])
        return how in joins.STREAMS[1 - side] and may_fit
