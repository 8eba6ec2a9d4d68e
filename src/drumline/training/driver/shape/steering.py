"""Tells the policy what the controller has to offer, and carries out its standing orders."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from drumline.errors import Error
from drumline.protocol.move_messages import CouldSpread, IdleSlots, Offer, Survey
from drumline.protocol.sharing import most_sharing
from drumline.protocol.types import Lease
from drumline.rpc.frames import Request
from drumline.runtime.leases.groups import admission
from drumline.training.driver.run_state import RunState
from drumline.training.driver.shape.policy import Outlook
from drumline.training.messages import MemberProgress

T = TypeVar("T")

LOOK_S, LEADER_TIMEOUT_S = 0.5, 5.0
SURVEY_S, SURVEY_S_PER_NODE = 1.5, 0.01
FIRST_LOOKS, MOST_LOOKS = 4, 1200  # In a row that find room. They double, in case those slots come and go.


class Steering:
    """One generation's. Slots above a rank's own are not leased, so any job gets them without a wait."""

    def __init__(self, run: RunState, leases: Sequence[Lease]) -> None:
        self._run, self._session, self._policy = run, run.session, run.policy
        self._name, self._generation = leases[0].pool, leases[0].generation
        self._least = max(lease.slots for lease in leases)
        run.progress.shape = run.progress.shape if self._policy.restart_for else None
        self._policy.begin(self._least, most_sharing(self._session.nodes.values(), self._least))
        chosen = sum(room for *_, room in self._policy.wish)
        self._is_cramped = sum(bool(lease.slots) for lease in leases) not in (len(leases), chosen)
        self._offers: Mapping[str, Offer] = {}
        self._began_at, self._start_s = time.monotonic(), 0.0  # Until its first step.
        self._steps, self._seconds, self._useful_slots = 0, 0.0, 0
        self._widths: dict[str, int] = {}  # By node.
        self._widths_changed = asyncio.Event()

    def outlook(self) -> Outlook:
        run, progress = self._run, self._run.progress
        epochs_left = progress.epochs - progress.epoch
        epoch_s = (progress.left_s or 0) / max(epochs_left, 1) if progress.epochs > 1 else 0
        restart_s = run.pace.last_s + self._start_s if run.restarts.limit else math.inf
        sums = self._steps, self._seconds
        return Outlook(
            time.monotonic(), *sums, self._offers, progress.left_s, epoch_s, restart_s, self._useful_slots
        )

    def on_progress(self, report: MemberProgress, steps: int | None, leads: bool) -> None:
        """`steps` is None for a member's first report, which includes its set-up."""
        self._start_s = self._start_s or time.monotonic() - self._began_at
        self._useful_slots = max(self._useful_slots, report.useful_slots)
        if steps is not None and leads and not report.sender.rank:
            self._steps += steps
            self._seconds += report.data_s + report.compute_s + report.all_reduce_s

    async def await_width(self, node: str, now: int) -> int:
        while self._widths.get(node, now) == now:
            await self._widths_changed.wait()
        return self._widths[node]

    async def steer(self, ranks: Callable[[], Counter[str]], want_end: Callable[[str], None]) -> None:
        """`want_end` is called again and again while the gang should save and start again."""
        in_a_row, survey_at = 0, time.monotonic() + LOOK_S
        looks = min(FIRST_LOOKS * 2**self._run.spreads, MOST_LOOKS)
        while True:
            if self._policy.limits.most > self._least:
                await self._set_widths(ranks())
            await asyncio.sleep(LOOK_S)
            asked = admission(self._session, self._name, self._generation, None, False)
            if self._start_s and time.monotonic() >= survey_at:
                if (offers := await self._ask(Survey(asked))) is not None:
                    self._offers = {each.node: each for each in offers}
                survey_at = time.monotonic() + max(SURVEY_S, SURVEY_S_PER_NODE * len(self._offers))
            if self._is_cramped:
                in_a_row = (in_a_row + 1) * bool(await self._ask(CouldSpread(asked)))
            if in_a_row >= looks:
                self._run.spreads += in_a_row == looks
                self._policy.wish = []
                want_end("its ranks spread out over more slots")
            elif self._policy.restart_for:
                want_end(self._policy.restart_for)

    async def _set_widths(self, ranks: Counter[str]) -> None:
        idle = await self._ask(IdleSlots(self._session.caller, self._name, list(ranks))) or {}
        most = self._policy.most
        widths = {node: min(most, self._least + slots // ranks[node]) for node, slots in idle.items()}
        if widths and widths != self._widths:
            self._widths = widths
            self._widths_changed.set()
            self._widths_changed = asyncio.Event()

    async def _ask(self, request: Request[T]) -> T | None:
        with contextlib.suppress(Error, TimeoutError):  # Training goes on while no controller leads.
            return await self._session.leader.call(request, LEADER_TIMEOUT_S)
        return None
