"""All of a member's tables, and when they exchange rows."""

import math
import zlib
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np

from drumline.runtime.arguments import whole_number
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.collectives.mesh.mesh import Mesh
from drumline.training.collectives.mesh.rows import NO_KEYS, dense_lane, round_trip
from drumline.training.collectives.stamp import Call
from drumline.training.member.loop.calls import Calls
from drumline.training.member.loop.epoch import Batch
from drumline.training.member.loop.events import Listener
from drumline.training.member.loop.rows import Rows
from drumline.training.member.loop.state import LoopState
from drumline.training.member.map_reduce.purity import refuse_in_piece
from drumline.training.member.map_reduce.sharing import MapReduce
from drumline.training.member.tables.states import TableStates
from drumline.training.member.tables.table import Ahead, Table
from drumline.training.messages import Launch
from drumline.training.tables.layout import MOST_ROWS, Layout
from drumline.training.tables.optimisers import RowSGD
from drumline.training.tables.shard import Init, Shard

MOST_BYTES_CARRIED = 2**26  # Beside a longer all-reduce, a round trip more counts for nothing.


class Tables(Listener):
    """Inside a step, updates wait for its all-reduce or its end, and bring back the next batch's rows.

    Whether to exchange goes only by calls that all ranks make, and never by ids or timing.
    """

    def __init__(
        self,
        launch: Launch,
        group: CollectiveGroup,
        state: LoopState,
        calls: Calls,
        rows: Rows,
        pieces: MapReduce,
        states: TableStates,
    ) -> None:
        self._launch, self._group, self.states = launch, group, states
        self._state, self._calls, self._rows, self._pieces = state, calls, rows, pieces
        self.all = states.tables
        self._mesh: Mesh | None = None
        self._step_rows: int | None = None  # None outside a step.

    @property
    def follows_steps(self) -> bool:
        return bool(self.all)

    def open_mesh(self) -> Mesh:
        self._mesh = self._mesh or Mesh(self._group, self._launch.peers, self._group._listener.key)
        return self._mesh

    def add(
        self,
        name: str,
        rows: int,
        width: int,
        ids: str | Sequence[str],
        optimiser: RowSGD | None,
        init: Init,
        seed: int | None,
    ) -> Table:
        columns, group = (ids,) if isinstance(ids, str) else tuple(ids), self._group
        if not all(isinstance(each, str) and each for each in (name, *columns)):
            raise TypeError(f"a table's name and its `ids` columns must be text, not {name!r} and {ids!r}")
        if not self._state.is_in_set_up:
            raise RuntimeError(f"the table {name!r} must be made above the loop over gang.epochs")
        if name in self.all:
            raise ValueError(f"there is already a table named {name!r}")
        if not isinstance(optimiser, RowSGD | None):
            raise TypeError(
                f"optimiser must be a dl.RowSGD, dl.RowAdagrad, dl.RowAdam or None, not {optimiser!r}"
            )
        layout, width = Layout(whole_number(rows, "rows", 1)), whole_number(width, "width", 1)
        if layout.rows > MOST_ROWS:
            raise ValueError(f"a table may have {MOST_ROWS:,} rows, not {rows:,}. Split it into several")
        if not (callable(init) or 0 <= (init := float(init)) < math.inf):
            raise ValueError(f"init must be a function of ids, or a number that is not negative, not {init}")
        seed = self._launch.spec.seed if seed is None else whole_number(seed, "seed", 0)
        self._calls.collective(self.open_mesh)
        terms = name, layout.rows, width, columns, optimiser, callable(init) or init, seed
        for rank, theirs in enumerate(self._calls.collective(group.all_gather, terms, "mesh")):
            if theirs != terms:
                raise ValueError(f"rank {group.rank} made the table {terms}, but rank {rank} made {theirs}")
        keys, seeds = layout.owned_by(group.rank, group.size), [zlib.crc32(name.encode()), seed]
        table = Table(self, name, columns, Shard(layout, width, keys, optimiser, init, seeds), group.size)
        self.states.add(table)
        # What a function refers to may have changed by the table's first use.
        if callable(init) and table._shard.has_rows:
            _ = table._shard.arrays
        return table

    @property
    def place(self) -> object | None:
        """A lookup and its update have the same. One of validation rows has none."""
        return None if self._state.validating else self._state.place_in_code

    @property
    def is_training(self) -> bool:
        return self._step_rows is not None and not self._state.validating

    @property
    def weight(self) -> int:
        """Of this rank's gradients."""
        return 1 if self._step_rows is None else self._step_rows

    def before_use(self, table: Table, is_change: bool) -> None:
        if self._pieces.is_computing:
            refuse_in_piece("use a table")
        if self.states.needs_rows(table, is_change):
            self._send()
            self.states.keep_rows(table)

    def fetch(self, table: Table, keys: np.ndarray) -> np.ndarray:
        return self._send({table: keys})[0]

    def after_update(self) -> None:
        if self._step_rows is None:
            self._send()

    def batch_taken(self, batch: Batch, rows: int) -> None:
        self.settle()
        self._step_rows = rows
        for table in self.all.values():
            table._ahead = table._next if table._next and table._next.batch is batch else None
            table._next = None
            table._of_step.clear()
        plans = {
            each: each._plan_ahead(batch) for each in self.all.values() if each._columns and not each._ahead
        }
        found = self._send({table: plan.keys for table, plan in plans.items()})
        for (table, plan), fetched in zip(plans.items(), found, strict=True):
            table._ahead = Ahead(batch, plan, fetched)

    def batch_ends(self) -> None:
        for table in self.all.values():
            if table._held:
                table._held.end_step()
        self._send()
        self._step_rows = None

    def batch_left(self) -> None:
        self._step_rows = None

    def loop_ends(self, is_late: bool) -> None:
        self._step_rows = None

    def settle(self) -> None:
        """Outside the steps: apply all that is still waiting."""
        self._step_rows = None
        self.batch_ends()

    def end_set_up(self) -> None:
        self.settle()
        self.states.end_set_up()

    def epoch_begins(self) -> None:
        self.states.begin_epoch()

    def batches_begin(self) -> None:
        self.settle()
        self.states.pass_start()

    epoch_ends = batches_begin

    def function_returns(self) -> None:
        self.end_set_up() if self._state.is_in_set_up else self.settle()

    def can_carry(self, array: Any, op: str, out: Any) -> bool:
        """Whether this all-reduce can share the round trip of an update."""
        if op not in ("sum", "mean") or not any(table._unsent for table in self.all.values()):
            return False
        given = np.asarray(array)
        fits = out is None or ((out.shape, out.dtype) == (given.shape, given.dtype) and out.flags.writeable)
        return bool(fits and given.dtype == np.float32 and given.nbytes <= MOST_BYTES_CARRIED)

    def all_reduce(self, array: np.ndarray, op: str, out: np.ndarray | None) -> np.ndarray:
        [sums] = self._send(dense=(array := np.asarray(array)), op=op)
        result = np.empty(array.shape, np.float32) if out is None else out
        result[...] = sums.ravel()[: array.size].reshape(array.shape)
        if op == "mean":
            result /= self._group.size
        return result

    def _send(
        self,
        wanted: Mapping[Table, np.ndarray] | None = None,
        dense: np.ndarray | None = None,
        op: str = "",
    ) -> list[np.ndarray]:
        """Send all updates. Returns the wanted rows, and then the sum of `dense`."""
        tables, wanted = self.all.values(), wanted or {}
        while any(len(table._unsent) > 1 for table in tables):
            self._exchange({table: NO_KEYS for table in tables if len(table._unsent) > 1})
        updated = {table: NO_KEYS for table in tables if table._unsent}
        plans, batch = {}, None
        if updated and self.is_training:
            lacking = [each for each in tables if each._columns and not (each._next or each in wanted)]
            if lacking and (batch := self._rows.next_batch()) is not None:
                plans = {table: table._plan_ahead(batch) for table in lacking}
        if not (updated or wanted):
            return []
        asked = {**updated, **{table: plan.keys for table, plan in plans.items()}, **wanted}
        found = self._exchange(asked, dense, f"{op} {len(wanted)} {len(plans)}")
        by_table = dict(zip(asked, found, strict=False))
        for table, plan in plans.items():
            table._next = Ahead(batch, plan, by_table[table])
        return [*(by_table[table] for table in wanted), *found[len(asked) :]]

    def _exchange(
        self, wanted: Mapping[Table, np.ndarray], dense: np.ndarray | None = None, terms: str = ""
    ) -> list[np.ndarray]:
        lanes, own_terms = zip(*(table._lane(keys) for table, keys in wanted.items()), strict=True)
        call = Call("tables", root=zlib.crc32(repr((terms, own_terms)).encode()))
        if dense is not None:
            lanes = *lanes, dense_lane(dense, self._group.size)
            call = call._replace(dtype="float32", shape=dense.shape)
        mesh = self.open_mesh()
        return self._calls.collective(mesh.call, call, partial(round_trip, mesh, lanes))
