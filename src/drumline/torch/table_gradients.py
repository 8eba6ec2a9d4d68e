"""A table's gradients, between PyTorch's backward passes and its optimiser's step."""

from collections.abc import Iterable
from functools import cache, wraps
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, WeakValueDictionary

import numpy as np
import torch
from torch._compile import _disable_dynamo
from torch.autograd.grad_mode import _unsafe_preserve_version_counter
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from drumline.training.member.tables.table import Plan, Table

MARK = 2.0**-80  # Not zero, so that `zero_grad` shows, but too small to change a norm.
CHANGED = (
    "cannot follow clipping, scaling or another change of its gradients. Leave its module's parameter "
    "`anchor` out of that, and average with average_gradients or DDP"
)
ACCUMULATED = "cannot accumulate gradients over several batches. Take a larger batch, and split it in a step"
NOT_STEPPED = (
    "was updated in average_gradients, but no step of an optimiser that holds its module's parameters "
    "followed on those gradients. To skip a step, skip average_gradients too, on all ranks"
)
NOT_HELD = "learns when an optimiser that holds its module's parameters takes a step, and none holds them"
SCHEDULED = (
    "does not follow a change of the `lr` of the optimiser that holds its module's parameter `anchor`. Set "
    "table.rate in every step, or to keep that constant, give `anchor` an optimiser without a schedule"
)

_by_anchor: WeakValueDictionary[int, "TableGradients"] = WeakValueDictionary()
_by_address: WeakValueDictionary[int, "TableGradients"] = WeakValueDictionary()  # Of this step's marks.


class _Mark(torch.Tensor):
    """An anchor's gradient. It is too small for a clamp to change, so writes are counted or refused."""

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, arguments: Any = (), options: Any = None) -> Any:
        """Its views are marks too, and NumPy, which counts no writes, gets none that it can write to."""
        if function is torch.Tensor.__dlpack__ and (lender := _by_address.get(arguments[0].data_ptr())):
            lender._refuse(CHANGED)
        with torch._C.DisableTorchFunctionSubclass():
            result = function(*arguments, **(options or {}))
            if type(result) is torch.Tensor and result.numel() == 1 and result.layout == torch.strided:
                if owner := _by_address.get(result.data_ptr()):
                    owner._watch(result)
            elif type(result) is np.ndarray and result.ctypes.data in _by_address:
                # PyTorch would write to a read-only array, but it takes none with a negative stride.
                result = np.flip(result) if result.ndim else result
                result.flags.writeable = False
            return result

    @property
    def data(self) -> torch.Tensor:
        return self.detach()

    @data.setter
    def data(self, value: torch.Tensor) -> None:
        if value is not self:  # As from a `Module.to` that changes nothing.
            self.detach().copy_(value.detach())


class TableGradients:
    """The anchor stands for the rows. What is done to its gradient is done to theirs, or is refused."""

    def __init__(self, table: Table, anchor: torch.nn.Parameter) -> None:
        self._table = table
        self._held: list[tuple[Plan, np.ndarray]] = []
        self._of_pass: list[tuple[Plan, np.ndarray]] = []
        self._marked: tuple[torch.Tensor, int, float] | None = None  # The anchor's gradient, as it was left.
        self._marks: list[tuple[torch.Tensor, int]] = []
        self._awaits_step = self._has_had_gradients = self.has_optimiser = False
        self._last_lr: WeakKeyDictionary[Optimizer, float] = WeakKeyDictionary()
        self.bind(anchor)
        _follow_optimisers()
        _follow_arrays()

    def bind(self, anchor: torch.nn.Parameter) -> None:
        self.anchor, _by_anchor[id(anchor)] = anchor, self

    def add(self, plan: Plan, rows: np.ndarray) -> None:
        """Call in a backward pass."""
        if not self._of_pass:
            if self._awaits_step:
                self._refuse(NOT_STEPPED)
            self._follow_anchor()
            self._note()
            later = torch.autograd.Variable._execution_engine.queue_callback
            later(lambda: later(self._end_pass))  # After DDP's, which writes the gradients.
        self._of_pass.append((plan, rows))

    def before_average(self, weight: int) -> None:
        """The update goes ahead of the optimiser's step, to share the round trip of the other gradients."""
        self._follow_anchor()
        if not self._awaits_step:
            self._apply(weight)

    def after_average(self) -> None:
        if self.anchor.grad is None:  # No rank had one, so the update was empty.
            self._table._uncount_update()
        self._awaits_step = self.anchor.grad is not None
        self._mark()

    def on_step(self, optimiser: Optimizer) -> None:
        if getattr(optimiser, "grad_scale", None) is not None:  # A fused one unscales by itself.
            self._refuse(CHANGED)
        self._follow_anchor()
        self._refuse_schedule(optimiser)
        if self._marked and not self._awaits_step:
            self._apply(self._table._owner.weight)
            self._table._owner.after_update()
        self.anchor.grad, self._marked, self._awaits_step, self.has_optimiser = None, None, False, True

    def end_step(self) -> None:
        """No checkpoint holds gradients, so those that are left must never be used."""
        if self._has_had_gradients and not self.has_optimiser:
            self._refuse(NOT_HELD)
        if self._awaits_step:
            self._refuse(NOT_STEPPED)
        self._held, self._of_pass, self._marked = [], [], None
        for each, address in self._marks:  # The loop may keep one in a variable, which is saved.
            each.__class__ = torch.Tensor
            _by_address.pop(address, None)
        self._marks = []

    def _refuse_schedule(self, optimiser: Optimizer) -> None:
        """A first step passes, since the one before it may have set the rate in a lost process."""
        table = self._table
        group = next(g for g in optimiser.param_groups if any(each is self.anchor for each in g["params"]))
        lr, last = float(group.get("lr") or 0), self._last_lr.get(optimiser)
        if last is not None and lr != float(group.get("initial_lr") or last):
            assert table._shard.optimiser
            if not table._was_rate_set and table.rate == table._shard.optimiser.rate:
                self._refuse(SCHEDULED)
        self._last_lr[optimiser], table._was_rate_set = lr, False

    def _follow_anchor(self) -> None:
        if self.anchor.grad is None or not self.anchor.grad.item():
            if self._awaits_step:
                self._refuse(NOT_STEPPED)
            self._held, self._marked = [], None
        elif not self._is_as_left():
            self._refuse(CHANGED if self._marked else ACCUMULATED)

    def _is_as_left(self) -> bool:
        now, was = self.anchor.grad, self._marked
        return now is None or bool(was and was[0] is now and was[1:] == (now._version, now.item()))

    def _end_pass(self) -> None:
        if not self._is_as_left():  # `autograd.grad` adds to no gradient.
            self._held += self._of_pass
            self._has_had_gradients = True
            self._mark()
        self._of_pass = []

    def _mark(self) -> None:
        if self.anchor.grad is not None:
            # Views of one of DDP's buckets share their count of writes with the other tables' anchors.
            with _unsafe_preserve_version_counter(self.anchor.grad):
                self.anchor.grad.detach().fill_(max(MARK, torch.finfo(self.anchor.dtype).tiny))
            if type(self.anchor.grad) is torch.Tensor:
                self._watch(self.anchor.grad)
        self._note()

    def _watch(self, mark: torch.Tensor) -> None:
        self._marks.append((mark, address := mark.data_ptr()))
        mark.__class__, _by_address[address] = _Mark, self

    def _note(self) -> None:
        now = self.anchor.grad
        self._marked = None if now is None else (now, now._version, now.item())

    def _apply(self, weight: int) -> None:
        held, self._held = self._held, []
        self._table._queue_mean(held, weight)

    def _refuse(self, why: str) -> NoReturn:
        raise RuntimeError(f"the table {self._table.name!r} {why}")


def _held_by(optimiser: Optimizer) -> list[TableGradients]:
    return tables_among(each for group in optimiser.param_groups for each in group["params"])


def tables_among(parameters: Iterable[torch.Tensor]) -> list[TableGradients]:
    return [found for each in parameters if (found := _by_anchor.get(id(each))) and found.anchor is each]


def _before_step(optimiser: Optimizer, arguments: Any, options: Any) -> Any:
    if not (tables := _held_by(optimiser)):
        return None
    closure, calls = arguments[1] if arguments[1:] else options.get("closure"), 0

    def step_tables() -> Any:
        nonlocal calls
        if (calls := calls + 1) > 1:
            tables[0]._refuse("cannot learn with an optimiser that calls its closure several times")
        loss = closure() if callable(closure) else None
        for each in tables:
            each.on_step(optimiser)
        return loss

    if not callable(closure):
        return step_tables()
    if arguments[1:]:
        return (arguments[0], step_tables, *arguments[2:]), options
    return arguments, options | {"closure": step_tables}


@cache
def _follow_arrays() -> None:
    """A mark that comes back from NumPy is a view of it again, whose writes are counted."""
    from_numpy = torch.from_numpy

    @wraps(from_numpy)
    def as_tensor(array: Any) -> torch.Tensor:
        is_suspect = _by_address and type(array) is np.ndarray and array.size == 1
        owner = _by_address.get(array.ctypes.data) if is_suspect else None
        if owner and owner.anchor.grad is not None:
            return owner.anchor.grad.detach().view(array.shape)
        return from_numpy(array)

    as_tensor.__qualname__ = "from_numpy"  # By which a pickle finds it.
    torch.from_numpy = _disable_dynamo(as_tensor)  # type: ignore[arg-type]


@cache
def _follow_optimisers() -> None:
    """A skipped step must be told from a table that no optimiser holds, and PyTorch has no hook for that."""
    add = Optimizer.add_param_group

    def add_param_group(self: Optimizer, param_group: dict[str, Any]) -> None:
        add(self, param_group)
        for each in _held_by(self):
            each.has_optimiser = True

    Optimizer.add_param_group = add_param_group  # type: ignore[method-assign]
    register_optimizer_step_pre_hook(_before_step)
