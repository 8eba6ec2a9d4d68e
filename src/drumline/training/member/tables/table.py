"""`Table`: what `gang.table` returns."""

from collections import deque
from collections.abc import Mapping
from functools import partial
from typing import Any, NamedTuple, NoReturn, Protocol

import numpy as np

from drumline.runtime.arguments import whole_number
from drumline.training.collectives.mesh.rows import NO_KEYS, Lane, Update
from drumline.training.tables.ids import Ids, Pool, distinct, flatten, read_ids, sums_at
from drumline.training.tables.optimisers import checked_rate
from drumline.training.tables.shard import Shard


class Plan(NamedTuple):
    given: np.ndarray  # The keys of some ids, in their order.
    keys: np.ndarray  # The same, sorted and distinct.
    places: np.ndarray  # Of each of `given` in those.

    @classmethod
    def of(cls, given: np.ndarray) -> "Plan":
        return cls(given, *distinct(given))


class Ahead(NamedTuple):
    """The rows that a batch's columns name."""

    batch: object
    plan: Plan
    rows: np.ndarray


class Held(Protocol):
    """The gradients of a table that a PyTorch module wraps."""

    def end_step(self) -> None: ...


class Owner(Protocol):
    """The part of `Tables` that a table calls."""

    @property
    def place(self) -> object | None: ...
    @property
    def is_training(self) -> bool: ...
    @property
    def weight(self) -> int: ...
    def before_use(self, table: "Table", is_change: bool) -> None: ...
    def fetch(self, table: "Table", keys: np.ndarray) -> np.ndarray: ...
    def after_update(self) -> None: ...


class Table:
    """Rows of float32, spread over the gang. All ranks make the same calls, each with its own ids."""

    __slots__ = (
        *("_ahead", "_bounds", "_columns", "_held", "_looked_up", "_name", "_next"),
        *(
            "_of_step",
            "_optimiser_steps",
            "_owner",
            "_rate",
            "_shard",
            "_unsent",
            "_updates",
            "_was_rate_set",
            "_is_afresh",
        ),
    )

    def __init__(self, owner: Owner, name: str, columns: tuple[str, ...], shard: Shard, ranks: int) -> None:
        self._owner, self._name, self._columns, self._shard = owner, name, columns, shard
        self._bounds = [shard.layout.owned_by(rank, ranks).start for rank in range(ranks + 1)]
        self._rate = float(shard.optimiser.rate) if shard.optimiser else 0.0
        self._is_afresh = False  # During set-up, if `init_from` has no table of this name.
        self._was_rate_set = False  # Since the last step of a PyTorch optimiser.
        self._updates = self._optimiser_steps = 0
        self._unsent: deque[tuple[Update, float, int]] = deque()  # Each with its rate and optimiser's step.
        self._of_step: deque[tuple[Update, float]] = deque(maxlen=4)  # Its last updates, with their rates.
        # Of the batch in hand and the next. All ranks have these or none has, so all know when to exchange.
        self._ahead: Ahead | None = None
        self._next: Ahead | None = None
        # Where the last lookup since an update was, and what it found, unless it was not the only one there.
        self._looked_up: tuple[object, tuple[Ids, Plan] | None] | None = None
        self._held: Held | None = None

    @property
    def name(self) -> str:
        return self._name

    @property
    def rows(self) -> int:
        return self._shard.layout.rows

    @property
    def width(self) -> int:
        return self._shard.width

    @property
    def updates(self) -> int:
        """How many it has had, also in the run that it started from."""
        return self._updates

    @property
    def rate(self) -> float:
        """The rate of later updates. It begins as the optimiser's, and checkpoints keep it."""
        return self._rate

    @rate.setter
    def rate(self, rate: float) -> None:
        self._rate, self._was_rate_set = checked_rate(rate), True

    def lookup(self, ids: Any, pool: Pool = None) -> np.ndarray:
        """Return the vectors of a batch's ids, or of any array of ids. With `pool`, each list gives one.

        If the table has `ids` columns, then inside a step it takes only ids that the batch has there, whose
        rows have already arrived.
        """
        return self._look_up(ids, pool, may_be_ahead=True)[0]

    def fetch(self, ids: Any, pool: Pool = None) -> np.ndarray:
        """A `lookup` that takes any ids, and costs a round trip."""
        return self._look_up(ids, pool, may_be_ahead=False)[0]

    def update(
        self, gradients: np.ndarray, ids: Any = None, pool: Pool = None, *, mean_over: int | None = None
    ) -> None:
        """Take one step of the optimiser, on all ranks' gradients added by row. Every later lookup sees it.

        The gradients are those of the last lookup's result, or of what `ids` and `pool` would give.
        With `mean_over`, such as the batch's length, the sums are divided by the total over all ranks.
        """
        if ids is not None:
            found, plan = self._plan(ids, pool)
        elif pool:
            raise TypeError("update takes `pool` only with `ids`: it knows how the last lookup pooled")
        elif self._looked_up and self._looked_up[0] == self._owner.place and self._looked_up[1]:
            found, plan = self._looked_up[1]
        else:
            raise RuntimeError(
                f"the table {self._name!r} cannot tell which ids these gradients are of: this step has not "
                "made exactly one lookup since its last update. Call update(gradients, ids)"
            )
        gradients = np.asarray(gradients).astype(np.float32, casting="same_kind", copy=False)
        if gradients.shape != (shape := (*found.shape, self.width)):
            raise ValueError(
                f"the table {self._name!r} needs gradients of shape {shape}, not {gradients.shape}"
            )
        weight = 0 if mean_over is None else whole_number(mean_over, "mean_over", 0)
        self._queue(Update(plan.keys, sums_at(plan.places, found.spread(gradients), len(plan.keys)), weight))
        self._owner.after_update()

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            f"the table {self._name!r} lives in the gang, and cannot be copied or pickled. Every checkpoint "
            "holds it: see dl.load_checkpoint(name).tables"
        )

    def __repr__(self) -> str:
        return f"Table({self._name!r}, rows={self.rows}, width={self.width})"

    def _look_up(self, ids: Any, pool: Pool, may_be_ahead: bool) -> tuple[np.ndarray, Plan]:
        owner = self._owner
        owner.before_use(self, is_change=False)
        found, plan = self._plan(ids, pool)
        if not (may_be_ahead and owner.is_training and (ahead := self._ahead)):
            rows = owner.fetch(self, plan.keys)
        elif plan is ahead.plan:
            rows = ahead.rows
        else:
            at = ahead.plan.keys.searchsorted(plan.keys)
            if len(at) and (at[-1] == len(ahead.rows) or (ahead.plan.keys[at] != plan.keys).any()):
                raise ValueError(
                    f"{self._what} got an id that the batch did not have there: only those are sent ahead. "
                    "Compute the ids in the dataset, call table.fetch, or make the table without `ids`"
                )
            rows = ahead.rows.take(at, 0)
        if (place := owner.place) is not None:
            is_first = not (self._looked_up and self._looked_up[0] == place)
            self._looked_up = place, (found, plan) if is_first else None
        return found.shaped(rows.take(plan.places, 0)), plan

    @property
    def _what(self) -> str:
        columns = f", whose ids are in the column {' or '.join(map(repr, self._columns))},"
        return f"the table {self._name!r}{columns if self._columns else ''}"

    def _plan(self, ids: Any, pool: Pool) -> tuple[Ids, Plan]:
        if isinstance(ids, Mapping):
            if len(self._columns) != 1:
                raise TypeError(f"the table {self._name!r} has no single `ids` column, so give it the ids")
            if self._columns[0] not in ids:
                raise KeyError(f"{self._what} got a batch that has only {', '.join(ids)}")
            ids = ids[self._columns[0]]
        found = read_ids(ids, pool, self.rows, self._what)
        given, ahead = self._shard.layout.keys_of(found.flat), self._ahead
        return found, ahead.plan if ahead and np.array_equal(ahead.plan.given, given) else Plan.of(given)

    def _plan_ahead(self, batch: Mapping[str, Any]) -> Plan:
        """Bad ids are left out. They are an error only if they are looked up."""
        keys = [NO_KEYS]
        for ids in (flatten(batch[column])[0].ravel() for column in self._columns if column in batch):
            if len(ids) and ids.dtype.kind in "iu":
                is_sound = ids.min() >= 0 and ids.max() < self.rows
                keys.append(
                    self._shard.layout.keys_of(ids if is_sound else ids[(ids >= 0) & (ids < self.rows)])
                )
        return Plan.of(np.concatenate(keys))

    def _queue(self, update: Update) -> None:
        if not self._shard.optimiser:
            raise RuntimeError(f"the table {self._name!r} has no optimiser, so it cannot be updated")
        self._owner.before_use(self, is_change=True)
        self._updates += 1
        self._optimiser_steps += 1
        self._unsent.append((update, self._rate, self._optimiser_steps))
        self._of_step.append((update, self._rate))
        self._ahead = self._next = self._looked_up = None

    def _uncount_update(self) -> None:
        self._updates -= 1
        self._optimiser_steps -= 1

    def _queue_mean(self, held: list[tuple[Plan, np.ndarray]], weight: int) -> None:
        """Queue the mean of the ranks' held gradients, as `average_gradients` weighs them."""
        if not (held and weight):
            return self._queue(Update(weight=weight))
        plan, gradients = held[0]
        if held[1:]:
            plan = Plan.of(np.concatenate([each.given for each, _ in held]))
            gradients = np.concatenate([each for _, each in held])
        sums = sums_at(plan.places, gradients, len(plan.keys))
        sums *= np.float32(weight)
        self._queue(Update(plan.keys, sums, weight))

    def _lane(self, wanted: np.ndarray) -> tuple[Lane, str]:
        """It takes the oldest unsent update. With it comes what must be equal on all ranks."""
        update, rate, step = self._unsent.popleft() if self._unsent else (Update(), 0.0, 0)
        lane = Lane(self.width, self._bounds, update, wanted, partial(self._shard.apply, rate, step))
        return lane, f"{self._name} {rate} {step}"
