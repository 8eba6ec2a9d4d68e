"""When a team gets a replica, when that is trusted, and which of the two is dropped. No I/O.

Events enter through `ReplicasState.handle`, which returns instructions for `performer.py`.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from itertools import count

from drumline.errors import GangFailedError
from drumline.protocol.move_messages import TOO_FEW_SLOTS
from drumline.training.collectives.relay import reports
from drumline.training.collectives.relay.frames import CALLS_KEPT
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.team_end import MOST_BACKLOG_BYTES
from drumline.training.driver.generation_state import DriverFailed, NoBetterCause
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas import timing
from drumline.training.driver.replicas.slow_teams import SlowTeams
from drumline.training.driver.replicas.teams import Replica, Stage, Team
from drumline.training.driver.replicas.timing import Backoff, Times, in_ms
from drumline.training.failures import SpreadError
from drumline.training.guard_orders import APPENDING
from drumline.training.messages import MemberCutOff, Sender
from drumline.training.repeats import Differs, Judge, RepeatAgainError, Undecided, some_of

LONGEST_TRIAL_S = 600.0
CALM_S, FRESH_S = 15.0, 1.0
MOST_RACING = 1 / 4  # Of the teams, since a new replica's fetching slows the others.
# A missed result is a doubt at first. It is certain once a silent link would have been reported.
STRANDED_S, SURELY_STRANDED_S = 1.0, 6.0
SAME_STATE = "new members had the same state"
WANTED = "another gang is waiting for the free slots"


class ReplicasState:
    """Owns a generation's layout. A team has one leading replica, and at most one other.

    A new replica contributes nothing until all its state matches its twin's, and any doubt drops it. A loss
    goes on to the generation only if it leaves a team with no trusted replica.
    """

    def __init__(
        self,
        teams: Sequence[tuple[tuple[int, ...], str]],
        judge: Judge,
        keeps_replicas: bool,
        obstacle: str | None = None,
        slow_teams: SlowTeams | None = None,
    ) -> None:
        """`teams` has each one's ranks and node. With an `obstacle`, it only says why the gang stays.

        Without `slow_teams`, no node is left for being slow.
        """
        wait_s = timing.FIRST_REPLICA_WAIT_S if keeps_replicas else timing.FIRST_WAIT_S
        self.teams = [
            Team(ranks, Replica(id, node, Stage.COUNTING, holds_appends=False), Backoff(wait_s))
            for id, (ranks, node) in enumerate(teams)
        ]
        self.layout: Layout | None = None
        self.restart: SpreadError | None = None  # Why the gang should save and start again.
        self._team_of = dict(enumerate(self.teams))  # By the id of each replica that has not been dropped.
        self._judge, self._keeps_replicas, self._obstacle = judge, keeps_replicas, obstacle
        self._ids, self._slow = count(len(teams)), slow_teams or SlowTeams()
        self._slow.begin()
        self._leaves_slow_nodes = bool(slow_teams) and not keeps_replicas
        self._checks = Backoff(timing.CHECK_AGAIN_S)
        self._shunned: dict[str, float] = {}  # Until when.
        self._now_s = self._no_room_until_s = self._waited_s = self._troubled_s = 0.0
        self._refused_s = -math.inf  # When a replica last found no place.
        self._received = 0  # By the relay that is furthest ahead.
        self._keeps_rows = False  # Whether a node will read again the rows that it fetches now.
        self._has_stepped = self._is_ending = self._wants_relays = self._spans_machines = False
        # From then on no replica may take over. The end would stop it midway through the code below the loop.
        self._is_closing = False
        self._out: list[m.Instruction] = []

    @property
    def checkpoint_holds(self) -> set[tuple[Team, float]]:
        """One for each lost replica. It may not have compared all that counted, and its survivor is alone."""
        if self._is_ending or self._now_s < self._no_room_until_s:
            return set()
        return {(team, team.unchecked_until_s) for team in self.teams if self._now_s < team.unchecked_until_s}

    @property
    def is_calm(self) -> bool:
        """Whether no node has been slow, or had to be left, for a while."""
        return self._now_s - self._troubled_s > CALM_S

    def nodes_to_restart_without(self) -> list[str]:
        """There are none unless a slow team has found no node with room for it."""
        due = {} if self._is_ending else self._slow.due(self.teams)
        if any(team.second for team in self.teams) or all(team.refusal != TOO_FEW_SLOTS for team in due):
            return []
        return [*(team.leader.node for team in due), *self._shunned_now()]

    def new_id(self) -> int:
        """For a relay, or for a second set of members."""
        return next(self._ids)

    def handle(self, event: m.Event) -> list[m.Instruction]:
        self._out, is_frequent = [], False
        match event:
            case m.Ticked():
                self._on_tick(event)
            case m.RelaysStarted(layout):
                self._on_relays(layout)
            case m.Closing():
                self._is_closing = self._is_ending = True
            case m.RoomWithout(nodes) if nodes == self.nodes_to_restart_without():
                self._leave_by_restart(nodes)
            case m.Leave(node, reason):
                self._leave(node, reason)
            case m.Stay(node):
                for team in self.teams:
                    team.must_leave &= team.leader.node != node
            case m.SlotsWanted():
                self._no_room_until_s = self._now_s + timing.NO_ROOM_WAIT_S
                for team in self.teams:
                    if second := team.second:
                        is_ahead = (
                            second.stage is Stage.COUNTING and second.is_level and not team.leader.is_level
                        )
                        self._drop(team, team.leader if is_ahead else second, WANTED)
            case _ if found := self._find(getattr(event, "replica", -1)):
                is_frequent = isinstance(event, m.Stepped | m.Reported)
                self._on_replica(*found, event)
        if self._out or not is_frequent:
            self._arrange()
        return self._out

    def _find(self, id: int) -> tuple[Team, Replica] | None:
        team = self._team_of.get(id)
        return (team, next(each for each in team.replicas if each.id == id)) if team else None

    def _on_replica(self, team: Team, replica: Replica, event: m.Event) -> None:
        match event:
            case m.Stepped(_, steps, own_s, rows_s, queued_s):
                self._has_stepped |= steps > 0
                size = len(team.ranks)
                replica.times = replica.times.plus(
                    Times(rows_s=rows_s / size)
                    if self.layout
                    else Times(steps / size, own_s / size, queued_s=queued_s / size)
                )
            case m.Placed(_, node):
                self._on_placed(team, replica, node)
            case m.Refused(_, reason):
                self._on_refused(team, replica, reason)
            case m.Started(_, address):
                replica.address = address
                self._enter(replica, Stage.LINKING)
            case m.Reported(_, report):
                self._on_report(team, replica, report)
            case m.StateTaken(_, obstacle):
                self._on_state_taken(team, obstacle)
            case m.Digested(_, digests, obstacle):
                replica.digests = digests
                self._compare(team, obstacle)
            case m.LoopEnded(_, step):
                self._on_loop_ended(team, replica, step)
            case m.Lost(_, reason, cause):
                if not self._drop(team, replica, reason):
                    self._out.append(m.Escalate(cause))

    # Choosing.

    def _on_tick(self, tick: m.Ticked) -> None:
        self._now_s += m.TICK_S
        was_waiting = any(team.waiting for team in self.teams)  # So no spell is longer than a tick.
        self._waited_s += m.TICK_S * was_waiting
        self._keeps_rows = bool(tick.epochs_left)
        for team in self.teams:
            team.waiting = None
            if team.second:
                self._review(team, team.second, may_wait=not was_waiting)
        if any(team.second or team.must_leave for team in self.teams):
            self._troubled_s = self._now_s
        are_timed = not (tick.lacks_rows or any(team.waiting for team in self.teams))
        if self._is_ending:
            self.restart = None
        if self._is_ending or not self._has_stepped:
            return
        has_room = are_timed and self._now_s >= self._no_room_until_s
        free = [t for t in self.teams if has_room and not t.second and self._now_s >= t.backoff.until_s]
        for team in free:
            if (self._keeps_replicas and not tick.rows_need_slots) or team.must_leave:
                self._add(team)
        if self._leaves_slow_nodes and not self.restart:
            if not are_timed:
                self._slow.interrupt()
            self._slow.tick(self.teams, self._spans_machines)
            self._replace_slow([team for team in free if not (team.second or team.must_leave)])

    def _replace_slow(self, free: Sequence[Team]) -> None:
        due = self._slow.due(self.teams)
        most = max(int(len(self.teams) * MOST_RACING), 1) - sum(bool(team.second) for team in self.teams)
        for team in [team for team in due if team in free][: max(most, 0)]:
            team.cause, team.slowness = f"node {team.leader.node} is slow, with {due[team]}", due[team].times
            self._troubled_s = self._now_s
            self._add(team)

    def _leave_by_restart(self, nodes: list[str]) -> None:
        """A restart has no way back, so a replica must first show that new members get the same state."""
        due = self._slow.due(self.teams)
        worst, slow = next(each for each in due.items() if each[0].refusal == TOO_FEW_SLOTS)
        cause = f"node {worst.leader.node} is slow, with {slow}"
        if not self._slow.is_checked and (self._now_s < self._checks.until_s or self.teams[0].must_leave):
            return
        if self._now_s > self._refused_s + FRESH_S:  # A node with room for the team may have come since.
            self._add(worst)
        elif self._slow.is_checked:
            self.restart = SpreadError(f"it moves to other nodes, because {cause}", slow_nodes=nodes)
            for team, slow in due.items():
                team.slowness = slow.times
                self._slow.note_try(team, is_last=True)
        else:
            self._checks.begin(self._now_s)
            self.teams[0].cause, self.teams[0].is_checked_only = cause, True
            self._add(self.teams[0])

    def _leave(self, node: str, reason: str) -> None:
        """The controller places no replica on that node."""
        for team in self.teams:
            if team.second and team.second.node == node and team.second.stage is not Stage.RETIRING:
                self._drop(team, team.second, reason)
            if team.leader.node == node and not team.must_leave:
                team.must_leave, team.cause, team.slowness = True, reason, 1
                team.refusal, team.backoff = "", Backoff(team.backoff.first_s)

    def _add(self, team: Team) -> None:
        if self._obstacle:
            return self._stay(team, self._obstacle)
        team.second = replica = Replica(self.new_id(), since_s=self._now_s, heard_s=self._now_s)
        self._team_of[replica.id] = team
        left = [each.leader.node for each in self.teams if each.second and each.cause]
        left += (each.leader.node for each in self._slow.due(self.teams))
        shunned = [] if team.must_leave or team.is_checked_only else [*self._shunned_now(), *left]
        self._out.append(m.Place(replica.id, self.teams.index(team), shunned, team.is_checked_only))

    def _shunned_now(self) -> list[str]:
        return [node for node, until in self._shunned.items() if until > self._now_s]

    # A new replica's trial.

    def _on_placed(self, team: Team, replica: Replica, node: str) -> None:
        replica.node, because = node, f", because {team.cause}" if team.cause else ""
        self._out.append(m.Note("copy started", f"starts a replica of {team} on node {node}{because}"))
        if self.layout:
            self._out.append(m.Start(replica.id))
        elif not self._wants_relays:
            self._wants_relays = True
            self._out.append(m.StartRelays())

    def _on_refused(self, team: Team, replica: Replica, reason: str) -> None:
        self._refused_s, self._no_room_until_s = self._now_s, self._now_s + timing.NO_ROOM_WAIT_S
        backoff = replace(team.backoff, until_s=self._no_room_until_s + m.TICK_S)  # Other teams ask first.
        self._drop(team, replica, reason)
        team.backoff = backoff  # Asking costs nothing, so the wait does not grow.

    def _on_relays(self, layout: Layout | None) -> None:
        if not layout:
            self._obstacle = "its relays could not start"
            for team in self.teams:
                if team.second:
                    self._drop(team, team.second, self._obstacle)
            return
        self.layout, self._spans_machines = layout, not self._wants_relays
        self._slow.interrupt()  # Its times were of steps, and are now of calls.
        for team in self.teams:
            team.leader.address, team.leader.heard_s = layout.relays[team.leader.id].address, self._now_s
            if team.second and team.second.node:
                self._out.append(m.Start(team.second.id))

    def _ask_for_state(self, team: Team, replica: Replica) -> None:
        if not team.asked_for:
            team.asked_for = replica
            self._out.append(m.Order(team.leader.id, "hand over"))

    def _on_state_taken(self, team: Team, obstacle: str | None) -> None:
        asked_for, team.asked_for, team.leader.digests = team.asked_for, None, None
        if not (replica := team.second) or replica.stage is not Stage.AWAITING_STATE:
            return
        if replica is not asked_for:  # Its relay may lack the results since that state.
            self._ask_for_state(team, replica)
        elif obstacle:
            self._drop(team, replica, obstacle)
        else:
            self._enter(replica, Stage.COMPARING)
            self._out.append(m.LaunchFrom(replica.id, team.leader.id))

    def _compare(self, team: Team, obstacle: str | None) -> None:
        if not (replica := team.second) or replica.stage is not Stage.COMPARING:
            return
        if obstacle:
            self._drop(team, replica, obstacle)
        elif team.leader.digests and replica.digests:
            match self._judge.compare(team.leader.digests, replica.digests, replica.first_try):
                case Differs(names):
                    self._drop(team, replica, f"new members got other values for {some_of(names)}")
                case Undecided(names):
                    replica.first_try, replica.digests = replica.digests, None
                    text = f"replicates {team} again, to see whether {some_of(names)} differ every time"
                    self._out += m.Note("copy started", text), m.TryAgain(replica.id, self.new_id())
                case _ if team.is_checked_only:
                    self._slow.is_checked = True
                    self._drop(team, replica, SAME_STATE)
                case _:
                    self._slow.is_checked |= team is self.teams[0]
                    self._enter(replica, Stage.CATCHING_UP)
                    team.refusal, team.unchecked_until_s = "", 0
                    self._measure(team)
                    self._out.append(m.Order(replica.id, "accept"))

    def _on_report(self, team: Team, replica: Replica, report: reports.Report) -> None:
        twin = next((each for each in team.replicas if each is not replica), None)
        match report:
            case reports.RelayProgress():
                self._on_progress(team, replica, report)
            case reports.ReplicaHeld(harm, delivered):
                replica.harm, replica.held_at = harm, delivered
                replica.would_append |= replica.holds_appends and harm.startswith(APPENDING)
                is_relieved = twin is team.second and twin and twin.stage is Stage.RETIRING
                if replica.would_append and replica.alone_since is not None:
                    reason = f"the replica of {team} would {harm}, as its lost twin may have"
                    self._out.append(m.Escalate(NoBetterCause(reason)))
                elif is_relieved and harm.startswith(("append", "contact")):  # Its twin does that too.
                    self._drop(team, replica, f"its code would {harm}")
                elif is_relieved and twin:
                    self._drop(team, twin, "it has been replaced")
                elif replica.stage < Stage.CATCHING_UP:
                    self._drop(team, replica, f"its code would {harm}")
            case reports.LinkLost(id, is_silent) if found := self._find(id):
                other_team, other = found
                reason = f"node {replica.node} lost its link to node {other.node}"
                ends = [(other_team, other), (team, replica)]
                ends.sort(key=lambda end: (end[1].is_trusted, not end[1].is_stranded(m.TICK_S)))
                if not any(self._drop(*end, reason) for end in ends):
                    rank, peer = team.ranks[0], other_team.ranks[0]
                    cut_off = MemberCutOff(
                        Sender("", 0, rank), f"rank {rank} lost rank {peer}", peer, is_silent
                    )
                    self._out.append(m.Escalate(cut_off))
            case reports.CallsUnmatched(text):
                if replica.stage is Stage.COUNTING or not self._drop(team, replica, text):
                    self._out.append(m.Escalate(DriverFailed(GangFailedError(text))))
            case reports.ReplicaDiffers(where):
                self._on_difference(team, replica, twin, where)
            case reports.ResultsDiffer(where):
                self._out.append(
                    m.Escalate(NoBetterCause(f"two hubs gave other sums before the ranks {where}"))
                )

    def _on_difference(self, team: Team, replica: Replica, twin: Replica | None, where: str) -> None:
        if twin and (team.lost_replica or replica.stage is twin.stage is Stage.COUNTING):
            caveat = ", but may hold numbers that one twin sent alone" * team.lost_replica
            error = GangFailedError(
                f"the two replicas of {team}, on nodes {replica.node} and {twin.node}, gave other numbers "
                f"when they {where}. The checkpoint is kept{caveat}. With replicas, what a rank sends may "
                "not depend on a clock, its machine or state that no checkpoint holds. Otherwise a machine "
                "is faulty"
            )
            self._out.append(m.Escalate(DriverFailed(error)))
        elif replica.stage < Stage.RETIRING or (
            replica is team.leader and twin and twin.stage is Stage.RETIRING
        ):
            self._drop(team, replica, f"new members gave other numbers when they {where}")
        else:  # What counted came from a replica that is now in doubt, or gone.
            doubt = RepeatAgainError(f"two replicas of {team} gave other numbers when they {where}")
            self._out.append(m.Escalate(DriverFailed(doubt)))

    def _on_progress(self, team: Team, replica: Replica, progress: reports.RelayProgress) -> None:
        is_news = progress.version != replica.progress.version
        self._received = max(self._received, progress.received)
        if progress.lacking is None or progress.lacking + CALLS_KEPT >= self._received:
            replica.missed_s = None
        elif replica.missed_s is None or progress.lacking != replica.progress.lacking:
            replica.missed_s = self._now_s
        replica.progress, replica.heard_s = progress, self._now_s
        if replica.is_stranded(SURELY_STRANDED_S):
            reason = f"the replica of {team} on node {replica.node} missed a sum"
            if not self._drop(team, replica, reason):
                self._out.append(m.Escalate(NoBetterCause(reason)))
            return
        replica.times = replica.times.plus(Times(progress.calls, progress.own_s))
        if replica.lag and (not replica.behind or replica.behind[-1][1] < progress.received):
            replica.behind.append((self._now_s, progress.received))
        while replica.behind and replica.behind[0][1] <= progress.delivered:
            replica.behind.popleft()
        if replica is team.leader:  # Each district's first hub times its teams.
            for id, arrivals in progress.arrivals.items():
                if found := self._find(id):
                    timed = Times(0, 0, arrivals.count, arrivals.turn_s)
                    found[1].times = found[1].times.plus(timed)
        if replica.holds_appends and replica.alone_since is not None:
            self._review_appends(replica, replica.alone_since)
        for each in self.teams if is_news else [team]:
            if each.second:
                self._advance(each, each.second)

    def _review_appends(self, heir: Replica, alone_since: int) -> None:
        """Once all relays have shut its twin out, that can have been given at most the next result.

        A leading twin that had no other team to wait for can have gone on for any number of calls.
        """
        if heir.twins_last_call is None and (len(self.teams) > 1 or heir.had_follower):
            if all(team.leader.progress.version >= alone_since for team in self.teams):
                heir.twins_last_call = self._received + 1
        elif heir.twins_last_call is not None and heir.progress.delivered > heir.twins_last_call:
            heir.holds_appends = False
            self._out.append(m.Order(heir.id, "let append"))

    def _advance(self, team: Team, replica: Replica) -> None:
        """Take the steps that wait for a report."""
        leader, stage = team.leader, replica.stage
        if team.waiting and all(each.is_level for each in team.replicas):
            team.waiting = None
            self._arrange()
        if stage is Stage.LINKING and self._is_known(replica.awaited):
            self._enter(replica, Stage.AWAITING_STATE)
            self._ask_for_state(team, replica)
        elif (
            stage is Stage.CATCHING_UP
            and replica.is_level
            and not replica.harm
            and self._is_known(replica.awaited)
        ):
            self._enter(replica, Stage.COUNTING if self._keeps_replicas else Stage.RACING)
            replica.behind.clear()  # If the gang has stood still, the few results that it lacks are old.
            self._measure(team)
            if self._keeps_replicas:
                self._out.append(m.Note("replica ready", f"has a replica of {team} on node {replica.node}"))
        elif stage is Stage.RELIEVING and leader.progress.version >= replica.awaited:
            self._take_over(team, replica)
        elif stage is Stage.RETIRING and leader.progress.delivered > replica.awaited:
            self._drop(team, replica, "it has been replaced")

    def _review(self, team: Team, replica: Replica, may_wait: bool) -> None:
        """Take the steps that wait for time to pass."""
        leader, seconds = team.leader, self._now_s - replica.since_s
        if replica.progress.backlog_bytes > MOST_BACKLOG_BYTES:
            self._drop(team, replica, f"new members fell {MOST_BACKLOG_BYTES >> 20} MiB of sums behind")
        elif (
            replica.harm
            and leader.progress.delivered > max(replica.progress.delivered, replica.held_at)
            and not self._is_silent(leader)
        ):
            # Only now, in case its twin had been lost.
            self._drop(team, replica, f"its code would {replica.harm}")
        elif replica.stage is Stage.COUNTING:
            self._review_replicas(team, replica)
        elif replica.is_trusted and self._is_silent(leader) and not self._is_silent(replica):
            self._drop(team, leader, f"node {leader.node} fell silent", is_shunned=True)
        elif seconds > LONGEST_TRIAL_S or (replica.progress.version >= 0 and self._is_silent(replica)):
            reason = f"new members made no progress on node {replica.node}"
            self._drop(team, replica, reason, is_shunned=not team.is_checked_only)  # It may lack slots there.
        elif replica.stage is Stage.CATCHING_UP and seconds >= timing.RACE_S and not replica.is_level:
            self._catch_up(team, replica, may_wait)
        elif replica.stage is Stage.RACING:
            self._judge_race(team, replica, seconds)
        elif replica.stage is Stage.RELIEVING and seconds >= m.TICK_S:
            self._take_over(team, replica)

    def _catch_up(self, team: Team, replica: Replica, may_wait: bool) -> None:
        old, new, lag_s = team.leader.recent, replica.recent, replica.lag_s(self._now_s)
        if min(old.calls, new.calls) < timing.FEWEST_CALLS:
            return
        gained_per_s, step_s = (
            (new.calls - old.calls) / (self._now_s - replica.since_s),
            self._step_s(replica, old),
        )
        lacks_rows = self._lacks_rows(team, replica)
        is_urgent = team.must_leave or not self._keeps_replicas
        within_s = timing.LONGEST_CATCHING_UP_S if is_urgent else timing.LONGEST_UNHURRIED_S
        is_near_pace = new.own <= timing.NEAR_PACE * step_s and (team.must_leave or not lacks_rows)
        is_fit = is_near_pace and (self._keeps_replicas or new.own <= (1 - timing.LEAST_GAIN) * old.own)
        gains_alone = not is_urgent and new.own < timing.GAINS_ALONE * step_s
        is_far = replica.lacked_rows_at_s and lag_s > timing.LONGEST_CATCHING_UP_S  # Too far to wait for.
        # Its node keeps the rows that it reads, so following the gang is how it fetches them.
        longest_s = timing.LONGEST_FETCHING_LAG_S if self._keeps_rows else timing.LONGEST_HEIRS_LAG_S
        if replica.is_waited_for and is_near_pace:
            team.waiting = team.leader if may_wait else None
        elif gained_per_s * within_s > replica.lag:
            self._measure(team)
        elif team.must_leave or (is_fit and not (gains_alone or is_far)):
            replica.is_waited_for, team.waiting = True, team.leader if may_wait else None
        elif gained_per_s > 0 or ((lacks_rows or gains_alone) and lag_s < longest_s):
            replica.is_waited_for = False
            self._measure(team)
        elif self._keeps_replicas and lag_s < longest_s and replica.keeps_pace(self._now_s, timing.NEAR_PACE):
            replica.is_waited_for = False  # Its twin may be in a stretch of quicker calls.
            self._measure(team)
        else:
            self._lose_race(team, replica, old.own, new.own)

    def _lacks_rows(self, team: Team, replica: Replica) -> bool:
        """Or did so lately that its times may still show it."""
        if replica.recent.lacks_rows_beside(team.leader.recent):
            replica.lacked_rows_at_s = self._now_s
        return bool(replica.lacked_rows_at_s) and self._now_s - replica.lacked_rows_at_s <= 2 * timing.RACE_S

    def _step_s(self, replica: Replica, pacer: Times) -> float:
        """The gang's, in a replica's present measurement, without the waits for replicas."""
        seconds = self._now_s - replica.since_s - (self._waited_s - replica.marked_wait_s)
        return max(seconds, m.TICK_S) / (pacer.calls or 1)

    def _judge_race(self, team: Team, replica: Replica, seconds: float) -> None:
        if not (replica.is_warm or team.must_leave):
            if seconds > m.TICK_S and replica.recent.calls >= timing.FEWEST_CALLS:
                replica.is_warm = True
                self._measure(team)
            return
        outcome = timing.race(team.leader.recent, replica.recent, seconds, team is self.teams[0])
        if team.must_leave or (outcome and outcome[0]):
            if outcome and not team.must_leave:
                team.cause += f". They now take {in_ms(outcome[2])}"
                self._slow.note_try(team)
            self._enter(replica, Stage.RELIEVING)
        elif outcome and self._keeps_rows and self._lacks_rows(team, replica):
            replica.is_warm = False
            self._enter(replica, Stage.CATCHING_UP)
            self._measure(team)
        elif outcome:
            self._lose_race(team, replica, *outcome[1:])

    def _lose_race(self, team: Team, replica: Replica, old_s: float, new_s: float) -> None:
        reason = f"a turn took {in_ms(new_s)} on node {replica.node}, against {in_ms(old_s)}"
        if not self._keeps_replicas:
            self._slow.note_try(team)
            # The controller then offers other nodes first.
            slowness = {replica.node: max(team.slowness * new_s / (old_s or new_s or 1), 1)}
            self._out.append(m.Note("copy ended", f"ends its new replica of {team}", slowness))
        self._drop(team, replica, reason, is_shunned=self._keeps_replicas)

    def _take_over(self, team: Team, replica: Replica) -> None:
        old = team.leader
        team.leader, team.second, team.waiting = replica, old, None
        replica.stage = Stage.COUNTING
        self._enter(old, Stage.RETIRING)
        # The old replica may have contributed to one call after the last result that either has reported.
        old.awaited = max(old.progress.received, replica.progress.received) + 1
        self._out.append(m.Lead(replica.id))

    # Replicas that stay.

    def _review_replicas(self, team: Team, second: Replica) -> None:
        """The gang never waits for one. It catches up by itself, or is made again."""
        leader = team.leader
        if team.must_leave:
            self._drop(team, leader, team.cause)
            return
        has_ended = second.left_at is not None and second.left_at == leader.left_at
        for replica, twin in (second, leader), (leader, second):
            lag_s = 0 if has_ended else replica.lag_s(self._now_s)
            is_ahead = twin.progress.delivered > replica.progress.delivered
            if self._is_silent(twin) or not (self._is_silent(replica) or (is_ahead and lag_s > m.TICK_S)):
                continue
            own, twins, longest_s = replica.recent, twin.recent, timing.LONGEST_LAG_S
            # A new replica would lack the rows too, or find no place.
            if own.lacks_rows_beside(twins) or self._now_s < self._refused_s + timing.CROWDED_S:
                longest_s = timing.LONGEST_HEIRS_LAG_S
            elif own.calls > twins.calls / 2 and own.own <= timing.NEAR_PACE * self._step_s(second, twins):
                longest_s *= 2
            if self._is_silent(replica) or lag_s > longest_s:
                self._drop(team, replica, f"node {replica.node} fell behind", is_shunned=True)
            return
        self._measure(team)

    def _on_loop_ended(self, team: Team, replica: Replica, step: int) -> None:
        replica.left_at = step
        if replica is not team.leader:
            if replica.stage < Stage.CATCHING_UP and not self._is_ending:
                self._drop(team, replica, f"new members left their loop at step {step}")
            return
        self._is_ending = True
        for each in self.teams:
            if each.second and each.second.stage is not Stage.COUNTING:
                self._drop(each, each.second, "the loop has ended")

    # What all stages share.

    def _drop(self, team: Team, replica: Replica, reason: str, is_shunned: bool = False) -> bool:
        """Returns False, and changes nothing, if the team cannot do without this replica."""
        was_pair = team.second is not None and team.second.stage is Stage.COUNTING
        has_led = replica is team.leader or replica.stage is Stage.RETIRING
        if replica is team.leader:
            if not (heir := team.second) or not heir.is_trusted or self._is_closing:
                return False
            if heir.lacked_rows_at_s and heir.lag_s(self._now_s) > timing.LONGEST_HEIRS_LAG_S:
                return False
            if heir.is_stranded(STRANDED_S) or heir.would_append:
                return False
            team.leader, team.asked_for = heir, None
            self._out.append(m.Lead(heir.id))
            is_undone, heir.stage = heir.stage is Stage.RETIRING, Stage.COUNTING
            if is_undone:
                self._stay(team, reason)
            else:
                text = f"goes on with the replica of {team} on node {heir.node}: {reason}"
                self._out.append(m.Note("copy took over", text))
                team.must_leave, team.cause = False, ""
        elif replica.stage is Stage.RETIRING:
            where = f"{team} from node {replica.node} to node {team.leader.node}"
            slowness = {replica.node: team.slowness} if team.slowness > 1 else {}
            self._out.append(m.Note("gang moved", f"moved {where}, because {team.cause}", slowness))
            team.must_leave, team.cause = False, ""
            team.backoff.begin(self._now_s)
        elif not self._is_ending:
            self._stay(team, reason, was_counted=replica.stage is Stage.COUNTING)
        if is_shunned:
            for_s = timing.SHUNNED_BY_REPLICAS_S if self._keeps_replicas else timing.SHUNNED_S
            self._shunned[replica.node] = max(self._shunned.get(replica.node, 0), self._now_s + for_s)
        if was_pair:
            team.lost_replica, team.unchecked_until_s = True, self._now_s + timing.LONGEST_UNCHECKED_S
        team.second, team.waiting, team.is_checked_only = None, None, False
        del self._team_of[replica.id]
        self._arrange()  # First, so that no relay takes the replica's end for a loss.
        self._out.append(m.Drop(replica.id, team.leader.id, reason))
        if has_led and self.layout and (heir := team.leader).holds_appends:
            heir.alone_since, heir.had_follower = self.layout.version, replica.stage is Stage.RETIRING
        return True

    def _stay(self, team: Team, reason: str, was_counted: bool = False) -> None:
        if team.is_checked_only:
            if reason != SAME_STATE and not (team.must_leave or self._is_ending):
                text = f"stays, although {team.cause}, since a restart could change its result: {reason}"
                self._out.append(m.Note("gang stays", text))
            team.cause, team.is_checked_only = team.cause * team.must_leave, False
            return
        if was_counted:
            team.backoff = Backoff(team.backoff.first_s)
        team.backoff.begin(self._now_s)
        is_repeated, team.refusal = reason == team.refusal and not (team.second and team.second.node), reason
        if is_repeated:
            return
        if self._keeps_replicas:
            self._out.append(m.Note("replica missing", f"has no replica of {team}: {reason}"))
        else:
            text = f"stays where it is, although {team.cause}: {reason}"
            self._out.append(m.Note("gang stays", text))

    def _enter(self, replica: Replica, stage: Stage) -> None:
        replica.stage, replica.since_s = stage, self._now_s
        self._arrange()
        replica.awaited = self.layout.version if self.layout else 0

    def _measure(self, team: Team) -> None:
        for replica in team.replicas:
            replica.marked, replica.since_s, replica.marked_wait_s = (
                replica.times,
                self._now_s,
                self._waited_s,
            )

    def _is_silent(self, replica: Replica) -> bool:
        return self._now_s - replica.heard_s > timing.SILENT_S

    def _is_known(self, version: int) -> bool:
        """Whether every relay that has members at work has this layout, and its links."""
        replicas = (
            replica for team in self.teams for replica in team.replicas if replica.stage > Stage.STARTING
        )
        return all(replica.progress.version >= version for replica in replicas)

    def _arrange(self) -> None:
        """Post p is held by the trusted replicas of team p, so it is lost only with that team."""
        if not (old := self.layout):
            return
        relays = {
            replica.id: RelayPeer(replica.address, index, team.standing_of(replica))
            for index, team in enumerate(self.teams)
            for replica in team.replicas
            if replica.address
        }
        hubs = [
            [each.id for each in team.replicas if each.is_trusted] for team in self.teams[: len(old.hubs)]
        ]
        if (relays, hubs) != (old.relays, old.hubs):
            self.layout = Layout(old.teams, relays, hubs, old.version + 1, old.districts)
            self._out.append(m.Arrange(self.layout))
