"""How far a leader trusts its wall clock about the spans that an earlier leader began."""

from drumline.control.machine.outbox import Outbox

DOUBT_SHARE, LONGEST_DOUBT_S = 0.02, 600.0


class Clock:
    """A span's end moves with each jump of the wall clock, so a steady clock counts it down.

    Nothing steady covers the time between two leaders. The longer that seems, the longer a leader runs
    before it ends an inherited span, since its clock may yet be set back. No jump brings such an end forward.
    """

    def __init__(self, outbox: Outbox, gap_s: float) -> None:
        self._outbox, self._jumped_s = outbox, 0.0
        self._trusted_at = min(gap_s * DOUBT_SHARE, LONGEST_DOUBT_S)

    @property
    def is_trusted(self) -> bool:
        return self._outbox.now >= self._trusted_at

    def note_jump(self, forward_s: float) -> float:
        """Returns how far it moves the ends of inherited spans."""
        before_s, self._jumped_s = self._jumped_s, self._jumped_s + forward_s
        return max(self._jumped_s, 0) - max(before_s, 0)
