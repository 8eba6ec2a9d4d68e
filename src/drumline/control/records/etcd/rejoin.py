"""How a stopped member may come back. No I/O.

A disk cannot prove that it is current, so no member simply restarts. While the others have a quorum it
is replaced, unless both show that they hold whatever it may have forgotten. When they have none, the
members compare logs and only a bare majority starts, the longest log first, so that Raft has no choice
but to elect a member with every acknowledged write.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from drumline.control.records.etcd.client import ListedMember
from drumline.control.records.etcd.wal import LogEnd

LONGEST_ABSENCE_S = 10.0
FOUNDING_TERM = 1  # The first leader's is higher.


class History(Struct, frozen=True):
    """Whose records a log holds. Raft cannot tell: any three founders at these addresses get the same ids."""

    cluster: str | None = None  # None if it is not known.
    is_stale: bool = False  # A node has shown that they lack a commit.

    def differs_from(self, other: "History") -> bool:
        return self.is_stale != other.is_stale or len({self.cluster, other.cluster} - {None}) > 1


class Standing(Struct, frozen=True):
    """What a controller says of its member."""

    running: bool = False
    serving: bool = False  # It has just made a read that took a quorum. Below, only `history` is then set.
    log: LogEnd | None = None
    damaged: bool = False  # It has files, and etcd cannot start from them or reads them wrongly.
    sealed: bool = False  # It has once caught up, and its files have not been replaced since.
    seats: dict[str, ListedMember] = {}  # The member list as it sees it while it runs, by controller.
    history: History | None = None  # None if it has no log.
    is_stuck: bool = False  # Its disk has not answered for `LONGEST_ABSENCE_S`.
    followed: frozenset[str] | None = None  # The starts without a quorum that its log has followed.

    @property
    def rank(self) -> tuple[bool, int, int]:
        term, index = (self.log.term, self.log.index) if self.log else (0, 0)
        return self.log is not None and not self.damaged, term, index


class StayDown(Struct, frozen=True):
    reason: str


class Bootstrap(Struct, frozen=True):
    """Start as one of a new cluster."""


class Replace(Struct, frozen=True):
    """Be removed, drop the disk, and join as a learner. `EtcdMember` keeps the seat instead if it can."""

    sponsor: str


class Resume(Struct, frozen=True):
    """Start from the disk."""


class StartEmpty(Struct, frozen=True):
    """Start under the old member id with no log. A quorum needs its vote, which the longest log gets."""

    view_of: str
    member_id: int


Action = StayDown | Bootstrap | Replace | Resume | StartEmpty


def name_start(prefix: str, mine: Standing, others: Iterable[Standing]) -> str:
    """For a start without a quorum. It lists the others' logs that this one is known to go on from."""
    same_history = (each for each in others if each.followed is not None and each.followed == mine.followed)
    covered = (each.log for each in same_history if each.log and each.rank <= mine.rank)
    return " ".join([prefix, *map(_stamp, covered)])


def can_follow(mine: Standing, starts: Iterable[str]) -> bool:
    """Any other start may have begun another history, which Raft would mix with this log."""
    if mine.followed is None or mine.log is None:
        return False
    return all(start in mine.followed or _stamp(mine.log) in start.split() for start in starts)


def _stamp(log: LogEnd) -> str:
    return f"{log.member_id:x}:{log.term}:{log.index}"


def choose_action(
    me: str, everyone: Sequence[str], heard: Mapping[str, Standing], absent_s: float, leaderless_s: float = 0
) -> Action:
    """`heard` has those that answer, `me` included. `absent_s` is how long any of the others has not.

    `leaderless_s` is how long all of the others have run without serving.
    """
    own, histories = heard[me].history, {id: each.history for id, each in heard.items() if each.history}
    if own and (strangers := [id for id, history in histories.items() if history.differs_from(own)]):
        # Joining them would drop this log, or mix it with theirs.
        if (
            any(heard[id].running for id in strangers)
            or len(histories) - len(strangers) <= len(everyone) // 2
        ):
            return StayDown(
                f"the records of {' and '.join(strangers)} are another cluster's, or one side's were found "
                "to be old. Stop each controller that has the wrong ones, and start it with its newest "
                "folder or an empty one"
            )
        heard = {**heard, **dict.fromkeys(strangers, Standing())}

    if len(stuck := [id for id in heard if heard[id].is_stuck]) == 1 and stuck != [me]:
        absent_s = absent_s if len(heard) < len(everyone) else LONGEST_ABSENCE_S
        heard = {id: each for id, each in heard.items() if id not in stuck}

    if sponsors := [id for id in everyone if id != me and id in heard and heard[id].serving]:
        return Replace(sponsors[0])

    if absent := [id for id in everyone if id not in heard]:
        # The absent one may hold the only copy of a write that a present one has forgotten.
        trusted = sum(standing.sealed and not standing.damaged for standing in heard.values())
        if trusted <= len(everyone) // 2 or absent_s < LONGEST_ABSENCE_S:
            return StayDown(f"waiting for {' and '.join(absent)}, which may hold newer records")
    elif all(standing.rank[1] <= FOUNDING_TERM and not standing.damaged for standing in heard.values()):
        return Bootstrap()

    ranked = sorted((id for id in everyone if id in heard), key=lambda id: heard[id].rank, reverse=True)
    best = heard[ranked[0]]
    if me == ranked[0]:
        return Resume()
    voters = {id: seat.member_id for id, seat in best.seats.items() if seat.votes}
    if not best.running or not voters:
        return StayDown(f"waiting for {ranked[0]}, which has the newest records, to start")

    present = [id for id in ranked if id in voters]
    stopped = [id for id in present if not heard[id].running]
    has_seat = (log := heard[me].log) is not None and log.member_id == voters.get(me)
    if len(present) - len(stopped) > len(voters) // 2 or stopped[:1] != [me]:
        # Two that run may not reach each other, or one's disk may hang. Then either is as good as absent.
        is_needed = leaderless_s >= LONGEST_ABSENCE_S and has_seat and heard[me].sealed
        return Resume() if is_needed else StayDown("waiting for the others to elect a leader")
    if has_seat:
        return Resume()
    return StayDown(f"waiting for {' and '.join(absent)}") if absent else StartEmpty(ranked[0], voters[me])


def must_stand_aside(mine: Standing, others: Mapping[str, Standing]) -> str | None:
    """Before a `Resume` beside two that run: the one with which this member could outvote a longer log."""
    running = sorted((id for id in others if others[id].running), key=lambda id: others[id].rank)
    if len(running) == 2 and others[running[1]].rank > max(mine.rank, others[running[0]].rank):
        return running[0]
    return None
