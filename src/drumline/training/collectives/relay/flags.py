"""How a team's replicas agree on a call's flags. No I/O.

Flags come from a member's clock, so only the leading replica's count. But either's part may be the first,
so both must put them in the same call. The leader proposes a later call, and confirms it if all accept in
time. It never waits for them. A replica that has accepted waits for the verdict, which is sent at once.
"""

from collections.abc import Collection
from dataclasses import dataclass

from drumline.training.collectives.relay.frames import NO_BYTES, Header, Kind, Send

MOST_CALLS_AHEAD = 256
CALLS_OF_A_LOST_TWIN = 2  # From the newest that is known here. It may have sent its parts of these.


@dataclass
class _Proposal:
    call: int
    flags: int
    awaited: set[int]


class FlagAgreement:
    def __init__(self, send: Send) -> None:
        self._send = send
        self._twins: set[int] = set()
        self._leads = True
        self._sent = -1  # The newest call whose flags are settled here.
        self._calls_ahead = 1
        self._proposal: _Proposal | None = None
        self._accepted: dict[int, int] = {}  # The proposer, by call.
        self._planned: dict[int, int] = {}  # Flags, by call.
        self._has_lost_twin, self._alone_from = False, 0

    def use(self, twins: Collection[int], leads: bool) -> None:
        if (set(twins), leads) != (self._twins, self._leads):
            self._cancel()
        self._has_lost_twin |= bool(self._twins - set(twins))
        self._twins, self._leads = set(twins), leads
        self._accepted = {call: relay for call, relay in self._accepted.items() if relay in twins}

    def forget_before(self, call: int) -> None:
        self._accepted = {each: relay for each, relay in self._accepted.items() if each >= call}
        self._planned = {each: flags for each, flags in self._planned.items() if each >= call}
        self._sent = call - 1

    @property
    def is_idle(self) -> bool:
        """Then a call for which no member wants a flag has none."""
        return not (self._accepted or self._planned)

    def is_undecided(self, call: int) -> bool:
        return call in self._accepted

    def settle(self, call: int, flags: int) -> None:
        """The call's result has come before the verdict."""
        del self._accepted[call]
        self._planned[call] = flags

    def flags_for(self, call: int, wanted: int, newest: int, is_late: bool = False) -> int:
        """`wanted` stay set until a result has had them. `newest` is the call that the gang is making."""
        if self._proposal and self._proposal.call <= call:
            self._cancel()
        self._sent, flags = call, self._planned.pop(call, 0)
        if self._has_lost_twin:
            self._has_lost_twin, self._alone_from = False, max(call, newest) + CALLS_OF_A_LOST_TWIN
        if self._leads and not self._twins:
            return flags if self._planned or is_late or call < self._alone_from else flags | wanted
        if self._leads and wanted & ~flags and not (self._proposal or self._planned):
            later = max(max(call, newest) + self._calls_ahead, self._alone_from)
            self._proposal = _Proposal(later, wanted & ~flags, set(self._twins))
            self._tell_twins(Kind.PROPOSE, self._proposal)
        return flags

    def on_frame(self, relay: int, header: Header) -> None:
        call, proposal = header.call, self._proposal
        is_about_own = proposal is not None and proposal.call == call
        if header.kind == Kind.PROPOSE:
            if is_in_time := call > self._sent:
                self._accepted[call] = relay
            self._send(relay, Header(Kind.ACCEPT if is_in_time else Kind.CANCEL, call, 0), NO_BYTES)
        elif header.kind == Kind.ACCEPT and proposal and is_about_own:
            proposal.awaited.discard(relay)
            if not proposal.awaited:
                self._planned[call], self._proposal = proposal.flags, None
                self._calls_ahead = max(1, self._calls_ahead * 3 // 4)
                self._tell_twins(Kind.CONFIRM, proposal)
        elif header.kind == Kind.CONFIRM and self._accepted.pop(call, None) is not None:
            self._planned[call] = header.flags
        elif header.kind == Kind.CANCEL:
            self._accepted.pop(call, None)
            if is_about_own:
                self._cancel()

    def _cancel(self) -> None:
        if proposal := self._proposal:
            self._proposal, self._calls_ahead = None, min(2 * self._calls_ahead, MOST_CALLS_AHEAD)
            self._tell_twins(Kind.CANCEL, proposal)

    def _tell_twins(self, kind: Kind, proposal: _Proposal) -> None:
        for twin in self._twins:
            self._send(twin, Header(kind, proposal.call, proposal.flags), NO_BYTES)
