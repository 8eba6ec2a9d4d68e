"""A member's part in a move: it probes its machine, and runs the steps that two generations compare."""

import signal
from time import monotonic

from drumline.cgroups import available_memory_bytes, usable_memory_bytes
from drumline.errors import GangFailedError
from drumline.linux import anonymous_bytes
from drumline.rpc.channel import Channel
from drumline.rpc.idle import is_readable
from drumline.training.checkpoints.format import Position
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.file_guard import FileGuard
from drumline.training.member.probe import time_arithmetic, time_links
from drumline.training.member.summaries import WholeState
from drumline.training.member.tracking import Tracker
from drumline.training.messages import Launch
from drumline.training.move_messages import AwaitOrder, Compare, Paused, Probe, Probed

MOST_LINKS_PROBED = 6
RECURRING_SIGNALS = signal.SIGALRM, signal.SIGCHLD, signal.SIGPROF, signal.SIGVTALRM


class Orders:
    """Carries out the driver's orders between two steps. Every rank must make the same calls at one step.

    While `compared_from` is set, no snapshot may be taken: the gang on
    trial starts from the last one, and its steps must not reach a checkpoint before they are accepted.
    """

    def __init__(
        self, launch: Launch, link: DriverLink, group: CollectiveGroup, tracker: Tracker, key: bytes
    ) -> None:
        self.steps_to_compare = launch.trial_steps  # From the next snapshot, or a trial's start.
        self._launch, self._link, self._group, self._key = launch, link, group, key
        self._channel: Channel | None = None
        self._call_id = 0
        self.compared_from: Position | None = None
        self._halfway = 0, 0.0  # A step, and when it ended.
        self._state = WholeState(tracker)
        try:
            self._guard = FileGuard() if launch.trial_steps else None
        except OSError as error:
            raise GangFailedError(f"this kernel cannot guard files from its set-up code: {error}") from None

    def before_steps(self) -> None:
        """The code above the loop has run. The steps may write what the old members wrote in them."""
        self.check_denied_writes()
        if guard := self._guard:
            self._guard = None
            guard.lift()

    def check_denied_writes(self) -> None:
        """Halt if the guard has denied one, whether or not the function caught that error."""
        if self._guard and (harm := self._guard.first_harm()):
            self._link.halt_for(GangFailedError(f"its set-up code would {harm}"))

    def has_arrived(self) -> bool:
        """True on rank 0 if an order is waiting."""
        if self._group.rank:
            return False
        if self._channel is None:
            self._channel = Channel.open(self._launch.driver, self._key, timeout_s=None)
        self._call_id = self._call_id or self._channel.begin(AwaitOrder(self._link.sender))
        return is_readable(self._channel.sock)

    def carry_out(self) -> None:
        order = self._channel.finish(AwaitOrder, self._call_id) if self._channel else None
        self._call_id = 0
        match self._group.broadcast(order):
            case Probe() as probe:
                self._probe(probe)
            case Compare(steps):
                self.steps_to_compare = steps

    def at_checkpoint(self, position: Position) -> None:
        if self.steps_to_compare:
            self.compared_from = position

    def on_step(self, step: int) -> None:
        """After the last step that is compared, blocks until the driver lets the member go on."""
        assert self.compared_from
        done = step - self.compared_from.step
        if done == self.steps_to_compare // 2:  # A new member's first steps wait for rows and cold caches.
            self._halfway = step, monotonic()
        if done == self.steps_to_compare:
            step_s = (monotonic() - self._halfway[1]) / (step - self._halfway[0])
            self._link.channel.call(Paused(self._link.sender, self.compared_from, step_s, *self._digests()))
            self.compared_from, self.steps_to_compare = None, 0

    def _digests(self) -> tuple[dict[str, str], str | None]:
        if not self._launch.spec.deterministic:
            return {}, "with deterministic=False, the steps of new members cannot be checked"
        digests, obstacle = self._state.digests()
        return digests, obstacle or _handled_signal() or self._lack_of_memory()

    def _lack_of_memory(self) -> str | None:
        """Old and new members share the machines that the gang keeps."""
        if self._launch.trial_steps:
            return None
        peers = self._launch.peers
        neighbours = sum(peer.host == peers[self._group.rank].host for peer in peers)
        needed = neighbours * anonymous_bytes()
        if needed > min(available_memory_bytes(), usable_memory_bytes() - needed):
            return "its machine has no memory for a second set of members"
        return None

    def _probe(self, probe: Probe) -> None:
        rank, nodes = self._group.rank, [peer.node for peer in self._launch.peers]
        # Of each link's two ends, the higher rank measures it, so that a hub does not measure them all.
        linked = {nodes[peer] for peer in self._group.linked_ranks if peer < rank} - {nodes[rank]}
        targets = sorted(linked)[:MOST_LINKS_PROBED]
        if nodes.index(nodes[rank]) == rank:
            targets += sorted(probe.addresses.keys() - set(nodes))
        round_trips_s = time_links(targets, probe.addresses, self._key)
        self._group.barrier()  # A member that computes would lengthen the round trips that others still time.
        speed, core_share = time_arithmetic() if probe.times_arithmetic else (None, None)
        self._link.notify(Probed(self._link.sender, speed, core_share, round_trips_s))


def _handled_signal() -> str | None:
    """A handler makes a call that waits for the file guard fail with EINTR, which `os.rename` would raise."""
    handled = (each.name for each in RECURRING_SIGNALS if callable(signal.getsignal(each)))
    return next((f"it handles {name}, which could interrupt new members' writes" for name in handled), None)
