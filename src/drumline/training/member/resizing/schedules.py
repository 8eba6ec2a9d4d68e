"""Finds schedules that count steps, which would end elsewhere with another number of steps in an epoch."""

import sys
from collections.abc import Callable, Mapping

from drumline.errors import ResumeError
from drumline.training.member.carried.marks import Leaf
from drumline.training.member.resizing.differences import listed
from drumline.training.messages import Resumption


def stepped_schedulers(leaves: Mapping[str, Leaf], epoch: int) -> list[str]:
    """PyTorch's that have been stepped more than once in an epoch."""
    if not (torch := sys.modules.get("torch")):
        return []
    base, found = torch.optim.lr_scheduler.LRScheduler, []
    for name, (value, _) in leaves.items():
        if isinstance(value, base) and getattr(value, "last_epoch", 0) > epoch + 1:
            found.append(name)
    return found


def run_lengths(
    leaves: Mapping[str, Leaf],
    new: set[str],
    resumption: Resumption,
    epochs: int,
    count: Callable[[], set[int]],
) -> list[str]:
    """The numbers that are the run's length in steps: at the old size or, for the `new` ones, at this size.

    `count` gives the lengths that an epoch now has. It waits for all rows, so it is called only if needed.
    """
    step, before = resumption.position.step, resumption.state.batch_count
    numbers = {name: value for name, (value, _) in leaves.items() if type(value) is int and value > step}
    found = [name for name in numbers.keys() - new if before and numbers[name] == epochs * before]
    if epochs > 1 and (candidates := numbers.keys() & new):
        lengths = {epochs * (each - short) for each in count() for short in (0, 1)}
        found += [name for name in candidates if numbers[name] in lengths]
    return found


def refuse(names: list[str], rows_before: int, rows: int) -> None:
    raise ResumeError(
        f"a step had {rows_before} rows and would now have {rows}, so the schedule in {listed(names)} would "
        "not end with the run. Keep the rows of a step, as with epoch.batches(total // gang.size), or "
        "compute the rate from epoch.index and the share of len(batches) that is done. The checkpoint is kept"
    )
