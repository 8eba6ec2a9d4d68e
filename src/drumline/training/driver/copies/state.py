"""When a team gets a second copy, when that is trusted, and which of the two is dropped. No I/O.

Events enter through `CopiesState.handle`, which returns instructions for `performer.py`.
"""

import math
from collections.abc import Sequence
from itertools import count

from drumline.errors import GangFailedError
from drumline.protocol.move_messages import TOO_FEW_SLOTS
from drumline.training.collectives.relay import reports
from drumline.training.collectives.relay.frames import CALLS_KEPT
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.team_end import MOST_BACKLOG_BYTES
from drumline.training.driver.copies import choosing
from drumline.training.driver.copies import messages as m
from drumline.training.driver.copies.choosing import Backoff, Suspicion, Times
from drumline.training.driver.copies.teams import Copy, Stage, Team
from drumline.training.driver.generation_state import DriverFailed, NoBetterCause
from drumline.training.messages import MemberCutOff, Sender
from drumline.training.repeats import Differs, Judge, RepeatAgainError, Undecided, some_of

LONGEST_TRIAL_S = 600.0
CALM_S = 15.0
# A missed result is a doubt at first. It is certain once a silent link would have been reported.
STRANDED_S, SURELY_STRANDED_S = 1.0, 6.0
WANTED = "another gang is waiting for the free slots"


class CopiesState:
    """Owns a generation's layout. A team has one leading copy, and at most one other.

    A new copy contributes nothing until all its state has matched its twin's, and any doubt drops it. A loss
    goes on to the generation only if it leaves a team with no trusted copy.
    """

    def __init__(
        self,
        teams: Sequence[tuple[tuple[int, ...], str]],
        judge: Judge,
        keeps_replicas: bool,
        obstacle: str | None = None,
    ) -> None:
        """`teams` has each one's ranks and node. With an `obstacle`, it only says why the gang stays."""
        wait_s = choosing.FIRST_REPLICA_WAIT_S if keeps_replicas else choosing.FIRST_WAIT_S
        self.teams = [
            Team(ranks, Copy(id, node, Stage.COUNTING), Backoff(wait_s))
            for id, (ranks, node) in enumerate(teams)
        ]
        self.layout: Layout | None = None
        self._team_of = dict(enumerate(self.teams))  # By the id of each copy that has not been dropped.
        self._judge, self._keeps_replicas, self._obstacle = judge, keeps_replicas, obstacle
        self._ids, self._watch = count(len(teams)), choosing.Watch()
        self._shunned: dict[str, float] = {}  # Until when.
        self._losing_turns_s: dict[str, float] = {}  # Of the nodes that are shunned for a lost race.
        self._now_s = self._no_room_until_s = self._waited_s = self._troubled_s = 0.0
        self._received = 0  # By the relay that is furthest ahead.
        self._keeps_rows = False  # Whether a node will read again the rows that it fetches now.
        self._has_stepped = self._is_ending = self._wants_relays = self._spans_machines = False
        # From then on no copy may take over. The end would stop it in the middle of the code below the loop.
        self._is_closing = False
        self._out: list[m.Instruction] = []

    @property
    def holds_checkpoints(self) -> bool:
        """A lost replica may not have compared all that counted, and its survivor goes on alone."""
        may_get_copies = not self._is_ending and self._now_s >= self._no_room_until_s
        return may_get_copies and any(self._now_s < team.unchecked_until_s for team in self.teams)

    @property
    def is_calm(self) -> bool:
        """Whether no node has been slow, or had to be left, for a while."""
        return self._now_s - self._troubled_s > CALM_S

    def new_id(self) -> int:
        """For a relay, or for a second set of members."""
        return next(self._ids)

    def pass_over(self, node: str, for_s: float, turn_s: float) -> None:
        """An earlier generation found it slow."""
        self._shunned[node], self._losing_turns_s[node] = self._now_s + for_s, turn_s

    def handle(self, event: m.Event) -> list[m.Instruction]:
        self._out, is_frequent = [], False
        match event:
            case m.Ticked():
                self._on_tick(event)
            case m.RelaysStarted(layout):
                self._on_relays(layout)
            case m.Closing():
                self._is_closing = self._is_ending = True
            case m.Leave(node, reason):
                self._leave(node, reason)
            case m.Stay(node):
                for team in self.teams:
                    team.must_leave &= team.leader.node != node
            case m.SlotsWanted():
                self._no_room_until_s = self._now_s + choosing.NO_ROOM_WAIT_S
                for team in self.teams:
                    if second := team.second:
                        is_ahead = (
                            second.stage is Stage.COUNTING and second.is_level and not team.leader.is_level
                        )
                        self._drop(team, team.leader if is_ahead else second, WANTED)
            case _ if found := self._find(getattr(event, "copy", -1)):
                is_frequent = isinstance(event, m.Stepped | m.Reported)
                self._on_copy(*found, event)
        if self._out or not is_frequent:
            self._arrange()
        return self._out

    def _find(self, id: int) -> tuple[Team, Copy] | None:
        team = self._team_of.get(id)
        return (team, next(each for each in team.copies if each.id == id)) if team else None

    def _on_copy(self, team: Team, copy: Copy, event: m.Event) -> None:
        match event:
            case m.Stepped(_, steps, own_s, rows_s, queued_s):
                self._has_stepped |= steps > 0
                size = len(team.ranks)
                copy.times = copy.times.plus(
                    Times(rows_s=rows_s / size)
                    if self.layout
                    else Times(steps / size, own_s / size, queued_s=queued_s / size)
                )
            case m.Placed(_, node):
                self._on_placed(team, copy, node)
            case m.Refused(_, reason):
                self._on_refused(team, copy, reason)
            case m.Started(_, address):
                copy.address = address
                self._enter(copy, Stage.LINKING)
            case m.Reported(_, report):
                self._on_report(team, copy, report)
            case m.StateTaken(_, obstacle):
                self._on_state_taken(team, obstacle)
            case m.Digested(_, digests, obstacle):
                copy.digests = digests
                self._compare(team, obstacle)
            case m.LoopEnded(_, step):
                self._on_loop_ended(team, copy, step)
            case m.Lost(_, reason, cause):
                if not self._drop(team, copy, reason):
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
        if tick.lacks_rows or not self._has_stepped or any(team.waiting for team in self.teams):
            return self._watch.clear()
        suspects: dict[int, Suspicion] = {}
        if not self._keeps_replicas:
            self._watch.add(self._now_s, {team.leader.id: team.leader.times for team in self.teams})
            suspects = self._watch.suspects(self.teams[0].leader.id if self._spans_machines else None)
        if suspects or any(team.second or team.must_leave for team in self.teams):
            self._troubled_s = self._now_s
        if self._is_ending or self._now_s < self._no_room_until_s:
            return
        free = [team for team in self.teams if not team.second and self._now_s >= team.backoff.until_s]
        for team in free:
            if (self._keeps_replicas and not tick.rows_need_slots) or team.must_leave:
                self._add(team)
        most = max(int(len(self.teams) * choosing.SHARE_REPLACED_AT_ONCE), 1)
        for id, suspicion in sorted(suspects.items(), key=lambda each: -each[1].share):
            team, (_, takes_s, usual_s, *_) = self._team_of[id], suspicion
            if team not in free or team.second or (suspicion.is_mild and tick.rows_need_slots):
                continue
            # A mild case may take an epoch, so a grave one does not wait for it.
            tried = sum(bool(each.second) and (suspicion.is_mild or not each.is_mild) for each in self.teams)
            if tried < most and choosing.would_pay(suspicion, tick.left_s, tick.epochs_left):
                team.is_mild, team.takes_s = suspicion.is_mild, takes_s
                team.is_worth_restart = choosing.restart_would_pay(suspicion, tick.left_s, tick.restart_s)
                team.slowness = takes_s / usual_s if usual_s else 1
                team.cause = (
                    f"node {team.leader.node} is slow, with turns of {_ms(takes_s)} against {_ms(usual_s)}"
                )
                self._add(team, takes_s)

    def _leave(self, node: str, reason: str) -> None:
        """The controller places no copy on that node."""
        for team in self.teams:
            if team.second and team.second.node == node and team.second.stage is not Stage.RETIRING:
                self._drop(team, team.second, reason)
            if team.leader.node == node and not team.must_leave:
                team.must_leave, team.cause, team.slowness, team.is_mild = True, reason, 1, False
                team.refusal, team.backoff = "", Backoff(team.backoff.first_s)

    def _add(self, team: Team, takes_s: float = 0) -> None:
        if self._obstacle:
            return self._stay(team, self._obstacle)
        team.second = copy = Copy(self.new_id(), since_s=self._now_s, heard_s=self._now_s)
        self._team_of[copy.id] = team
        shunned = list(self._no_better_than(takes_s))
        shunned += [each.leader.node for each in self.teams if each.second and each.cause]
        self._out.append(m.Place(copy.id, self.teams.index(team), [] if team.must_leave else shunned))

    def _no_better_than(self, takes_s: float) -> dict[str, float]:
        """The nodes that a team with such turns passes over, with their own turns."""
        shunned = (node for node, until in self._shunned.items() if until > self._now_s)
        turns_s = {node: self._losing_turns_s.get(node, math.inf) for node in shunned}
        return {node: turn_s for node, turn_s in turns_s.items() if choosing.FAR_SLOWER * turn_s >= takes_s}

    # A new copy's trial.

    def _on_placed(self, team: Team, copy: Copy, node: str) -> None:
        copy.node, because = node, f", because {team.cause}" if team.cause else ""
        self._out.append(m.Note("copy started", f"is copying {team} to node {node}{because}"))
        if self.layout:
            self._out.append(m.Start(copy.id))
        elif not self._wants_relays:
            self._wants_relays = True
            self._out.append(m.StartRelays())

    def _on_refused(self, team: Team, copy: Copy, reason: str) -> None:
        """A mild case gives its slots to one that is grave."""
        for other in () if team.is_mild else self.teams:
            if other.is_mild and other.second and other.second.stage < Stage.RELIEVING:
                self._drop(other, other.second, f"its new node is needed for {team}")
                break
        # Only the second time, since no race will show whether another node is faster.
        if reason == team.refusal == TOO_FEW_SLOTS and team.is_worth_restart and not team.must_leave:
            own = {each.leader.node for each in self.teams}
            slow = {node: s for node, s in self._no_better_than(team.takes_s).items() if node not in own}
            slow[team.leader.node] = team.takes_s
            self._out.append(m.SpreadOut(team.leader.node, team.ranks, team.cause, team.slowness, slow))
        self._no_room_until_s = self._now_s + choosing.NO_ROOM_WAIT_S
        self._drop(team, copy, reason)

    def _on_relays(self, layout: Layout | None) -> None:
        if not layout:
            self._obstacle = "its relays could not start"
            for team in self.teams:
                if team.second:
                    self._drop(team, team.second, self._obstacle)
            return
        self.layout, self._spans_machines = layout, not self._wants_relays
        self._watch.clear()
        for team in self.teams:
            team.leader.address, team.leader.heard_s = layout.relays[team.leader.id].address, self._now_s
            if team.second and team.second.node:
                self._out.append(m.Start(team.second.id))

    def _ask_for_state(self, team: Team, copy: Copy) -> None:
        if not team.asked_for:
            team.asked_for = copy
            self._out.append(m.Order(team.leader.id, "hand over"))

    def _on_state_taken(self, team: Team, obstacle: str | None) -> None:
        asked_for, team.asked_for, team.leader.digests = team.asked_for, None, None
        if not (copy := team.second) or copy.stage is not Stage.AWAITING_STATE:
            return
        if copy is not asked_for:  # Its relay may lack the results since that state.
            self._ask_for_state(team, copy)
        elif obstacle:
            self._drop(team, copy, obstacle)
        else:
            self._enter(copy, Stage.COMPARING)
            self._out.append(m.LaunchFrom(copy.id, team.leader.id))

    def _compare(self, team: Team, obstacle: str | None) -> None:
        if not (copy := team.second) or copy.stage is not Stage.COMPARING:
            return
        if obstacle:
            self._drop(team, copy, obstacle)
        elif team.leader.digests and copy.digests:
            match self._judge.compare(team.leader.digests, copy.digests, copy.first_try):
                case Differs(names):
                    self._drop(team, copy, f"new members got other values for {some_of(names)}")
                case Undecided(names):
                    copy.first_try, copy.digests = copy.digests, None
                    text = f"copies {team} again, to see whether {some_of(names)} differ every time"
                    self._out += m.Note("copy started", text), m.TryAgain(copy.id, self.new_id())
                case _:
                    self._enter(copy, Stage.CATCHING_UP)
                    team.refusal, team.unchecked_until_s = "", 0
                    self._measure(team)
                    self._out.append(m.Order(copy.id, "accept"))

    def _on_report(self, team: Team, copy: Copy, report: reports.Report) -> None:
        twin = next((each for each in team.copies if each is not copy), None)
        match report:
            case reports.RelayProgress():
                self._on_progress(team, copy, report)
            case reports.CopyHeld(harm, delivered):
                copy.harm, copy.held_at = harm, delivered
                is_relieved = twin is team.second and twin and twin.stage is Stage.RETIRING
                if is_relieved and harm.startswith(("append", "contact")):  # Its twin does that too.
                    self._drop(team, copy, f"its code would {harm}")
                elif is_relieved and twin:
                    self._drop(team, twin, "it has been replaced")
                elif copy.stage < Stage.CATCHING_UP:
                    self._drop(team, copy, f"its code would {harm}")
            case reports.LinkLost(id, is_silent) if found := self._find(id):
                other_team, other = found
                reason = f"node {copy.node} lost its link to node {other.node}"
                ends = [(other_team, other), (team, copy)]
                ends.sort(key=lambda end: (end[1].is_trusted, not end[1].is_stranded(m.TICK_S)))
                if not any(self._drop(*end, reason) for end in ends):
                    rank, peer = team.ranks[0], other_team.ranks[0]
                    cut_off = MemberCutOff(
                        Sender("", 0, rank), f"rank {rank} lost rank {peer}", peer, is_silent
                    )
                    self._out.append(m.Escalate(cut_off))
            case reports.CallsUnmatched(text):
                if copy.stage is Stage.COUNTING or not self._drop(team, copy, text):
                    self._out.append(m.Escalate(DriverFailed(GangFailedError(text))))
            case reports.CopyDiffers(where):
                self._on_difference(team, copy, twin, where)
            case reports.ResultsDiffer(where):
                self._out.append(
                    m.Escalate(NoBetterCause(f"two hubs gave other sums before the ranks {where}"))
                )

    def _on_difference(self, team: Team, copy: Copy, twin: Copy | None, where: str) -> None:
        if twin and (team.lost_replica or copy.stage is twin.stage is Stage.COUNTING):
            caveat = ", but may hold numbers that one copy sent alone" * team.lost_replica
            error = GangFailedError(
                f"the two copies of {team}, on nodes {copy.node} and {twin.node}, gave other numbers when "
                f"they {where}. The checkpoint is kept{caveat}. With replicas, what a rank sends may not "
                "depend on a clock, its machine or state that no checkpoint holds. Otherwise a machine is "
                "faulty"
            )
            self._out.append(m.Escalate(DriverFailed(error)))
        elif copy.stage < Stage.RETIRING or (copy is team.leader and twin and twin.stage is Stage.RETIRING):
            self._drop(team, copy, f"new members gave other numbers when they {where}")
        else:  # What counted came from a copy that is now in doubt, or gone.
            doubt = RepeatAgainError(f"two copies of {team} gave other numbers when they {where}")
            self._out.append(m.Escalate(DriverFailed(doubt)))

    def _on_progress(self, team: Team, copy: Copy, progress: reports.RelayProgress) -> None:
        is_news = progress.version != copy.progress.version
        self._received = max(self._received, progress.received)
        if progress.lacking is None or progress.lacking + CALLS_KEPT >= self._received:
            copy.missed_s = None
        elif copy.missed_s is None or progress.lacking != copy.progress.lacking:
            copy.missed_s = self._now_s
        copy.progress, copy.heard_s = progress, self._now_s
        if copy.is_stranded(SURELY_STRANDED_S):
            reason = f"the copy of {team} on node {copy.node} missed a sum"
            if not self._drop(team, copy, reason):
                self._out.append(m.Escalate(NoBetterCause(reason)))
            return
        copy.times = copy.times.plus(Times(progress.calls, progress.own_s))
        if copy.lag and (not copy.behind or copy.behind[-1][1] < progress.received):
            copy.behind.append((self._now_s, progress.received))
        while copy.behind and copy.behind[0][1] <= progress.delivered:
            copy.behind.popleft()
        if copy is team.leader:  # Each district's first hub times its teams.
            for id, arrivals in progress.arrivals.items():
                if found := self._find(id):
                    timed = Times(0, 0, arrivals.count, arrivals.turn_s, arrivals.held_s)
                    found[1].times = found[1].times.plus(timed)
        for each in self.teams if is_news else [team]:
            if each.second:
                self._advance(each, each.second)

    def _advance(self, team: Team, copy: Copy) -> None:
        """Take the steps that wait for a report."""
        leader, stage = team.leader, copy.stage
        if team.waiting and all(each.is_level for each in team.copies):
            team.waiting = None
            self._arrange()
        if stage is Stage.LINKING and self._is_known(copy.awaited):
            self._enter(copy, Stage.AWAITING_STATE)
            self._ask_for_state(team, copy)
        elif stage is Stage.CATCHING_UP and copy.is_level and not copy.harm and self._is_known(copy.awaited):
            self._enter(copy, Stage.COUNTING if self._keeps_replicas else Stage.RACING)
            self._measure(team)
            if self._keeps_replicas:
                self._out.append(m.Note("replica ready", f"has a second copy of {team} on node {copy.node}"))
        elif stage is Stage.RELIEVING and leader.progress.version >= copy.awaited:
            self._take_over(team, copy)
        elif stage is Stage.RETIRING and leader.progress.delivered > copy.awaited:
            self._drop(team, copy, "it has been replaced")

    def _review(self, team: Team, copy: Copy, may_wait: bool) -> None:
        """Take the steps that wait for time to pass."""
        leader, seconds = team.leader, self._now_s - copy.since_s
        if copy.progress.backlog_bytes > MOST_BACKLOG_BYTES:
            self._drop(team, copy, f"new members fell {MOST_BACKLOG_BYTES >> 20} MiB of sums behind")
        elif (
            copy.harm
            and leader.progress.delivered > max(copy.progress.delivered, copy.held_at)
            and not self._is_silent(leader)
        ):
            self._drop(team, copy, f"its code would {copy.harm}")  # Only now, in case its twin had been lost.
        elif copy.stage is Stage.COUNTING:
            self._review_replicas(team, copy)
        elif copy.is_trusted and self._is_silent(leader) and not self._is_silent(copy):
            self._drop(team, leader, f"node {leader.node} fell silent", is_shunned=True)
        elif seconds > LONGEST_TRIAL_S or (copy.progress.version >= 0 and self._is_silent(copy)):
            self._drop(team, copy, f"new members made no progress on node {copy.node}", is_shunned=True)
        elif copy.stage is Stage.CATCHING_UP and seconds >= choosing.RACE_S and not copy.is_level:
            self._catch_up(team, copy, may_wait)
        elif copy.stage is Stage.RACING:
            self._judge_race(team, copy, seconds)
        elif copy.stage is Stage.RELIEVING and seconds >= m.TICK_S:
            self._take_over(team, copy)

    def _catch_up(self, team: Team, copy: Copy, may_wait: bool) -> None:
        old, new, lag_s = team.leader.recent, copy.recent, copy.lag_s(self._now_s)
        if min(old.calls, new.calls) < choosing.FEWEST_CALLS:
            return
        gained_per_s, step_s = (new.calls - old.calls) / (self._now_s - copy.since_s), self._step_s(copy, old)
        lacks_rows = self._lacks_rows(team, copy)
        is_urgent = team.must_leave or not (self._keeps_replicas or team.is_mild)
        within_s = choosing.LONGEST_CATCHING_UP_S if is_urgent else choosing.LONGEST_UNHURRIED_S
        is_near_pace = new.own <= choosing.NEAR_PACE * step_s and (team.must_leave or not lacks_rows)
        is_fit = is_near_pace and (self._keeps_replicas or new.own <= (1 - choosing.LEAST_GAIN) * old.own)
        gains_alone = not is_urgent and new.own < choosing.GAINS_ALONE * step_s
        is_far = copy.lacked_rows_at_s and lag_s > choosing.LONGEST_CATCHING_UP_S  # Too far to wait for.
        # Its node keeps the rows that it reads, so following the gang is how it fetches them.
        longest_s = choosing.LONGEST_FETCHING_LAG_S if self._keeps_rows else choosing.LONGEST_HEIRS_LAG_S
        if copy.is_waited_for and is_near_pace:
            team.waiting = team.leader if may_wait else None
        elif gained_per_s * within_s > copy.lag:
            self._measure(team)
        elif team.must_leave or (is_fit and not (gains_alone or is_far)):
            copy.is_waited_for, team.waiting = True, team.leader if may_wait else None
        elif gained_per_s > 0 or ((lacks_rows or gains_alone) and lag_s < longest_s):
            copy.is_waited_for = False
            self._measure(team)
        elif self._keeps_replicas and lag_s < longest_s and copy.keeps_pace(self._now_s, choosing.NEAR_PACE):
            copy.is_waited_for = False  # Its twin may be in a stretch of quicker calls.
            self._measure(team)
        else:
            self._lose_race(team, copy, old.own, new.own)

    def _lacks_rows(self, team: Team, copy: Copy) -> bool:
        """Or did so lately that its times may still show it."""
        if copy.recent.lacks_rows_beside(team.leader.recent):
            copy.lacked_rows_at_s = self._now_s
        return bool(copy.lacked_rows_at_s) and self._now_s - copy.lacked_rows_at_s <= 2 * choosing.RACE_S

    def _step_s(self, copy: Copy, pacer: Times) -> float:
        """The gang's, in a copy's present measurement, without the waits for copies."""
        seconds = self._now_s - copy.since_s - (self._waited_s - copy.marked_wait_s)
        return max(seconds, m.TICK_S) / (pacer.calls or 1)

    def _judge_race(self, team: Team, copy: Copy, seconds: float) -> None:
        if not (copy.is_warm or team.must_leave):
            if seconds > m.TICK_S and copy.recent.calls >= choosing.FEWEST_CALLS:
                copy.is_warm = True
                self._measure(team)
            return
        outcome = choosing.race(team.leader.recent, copy.recent, seconds, team is self.teams[0])
        if team.must_leave or (outcome and outcome[0]):
            if outcome and not team.must_leave:
                team.cause += f". They now take {_ms(outcome[2])}"
            self._enter(copy, Stage.RELIEVING)
        elif outcome and self._keeps_rows and self._lacks_rows(team, copy):
            copy.is_warm = False
            self._enter(copy, Stage.CATCHING_UP)
            self._measure(team)
        elif outcome:
            self._lose_race(team, copy, *outcome[1:])

    def _lose_race(self, team: Team, copy: Copy, old_s: float, new_s: float) -> None:
        reason = f"a turn took {_ms(new_s)} on node {copy.node}, against {_ms(old_s)}"
        self._drop(team, copy, reason, is_shunned=True)
        self._losing_turns_s[copy.node] = new_s

    def _take_over(self, team: Team, copy: Copy) -> None:
        old = team.leader
        team.leader, team.second, team.waiting = copy, old, None
        copy.stage = Stage.COUNTING
        self._enter(old, Stage.RETIRING)
        # The old copy may have contributed to one call after the last result that either has reported.
        old.awaited = max(old.progress.received, copy.progress.received) + 1
        self._out.append(m.Lead(copy.id))

    # Replicas.

    def _review_replicas(self, team: Team, second: Copy) -> None:
        """The gang never waits for one. It catches up by itself, or is made again."""
        leader = team.leader
        if team.must_leave:
            self._drop(team, leader, team.cause)
            return
        has_ended = second.left_at is not None and second.left_at == leader.left_at
        for copy, twin in (second, leader), (leader, second):
            lag_s = 0 if has_ended else copy.lag_s(self._now_s)
            is_ahead = twin.progress.delivered > copy.progress.delivered
            if self._is_silent(twin) or not (self._is_silent(copy) or (is_ahead and lag_s > m.TICK_S)):
                continue
            own, twins, longest_s = copy.recent, twin.recent, choosing.LONGEST_LAG_S
            if own.lacks_rows_beside(twins):  # So would a new copy.
                longest_s = choosing.LONGEST_HEIRS_LAG_S
            elif own.calls > twins.calls / 2 and own.own <= choosing.NEAR_PACE * self._step_s(second, twins):
                longest_s *= 2
            if self._is_silent(copy) or lag_s > longest_s:
                self._drop(team, copy, f"node {copy.node} fell behind", is_shunned=True)
            return
        self._measure(team)

    def _on_loop_ended(self, team: Team, copy: Copy, step: int) -> None:
        copy.left_at = step
        if copy is not team.leader:
            if copy.stage < Stage.CATCHING_UP and not self._is_ending:
                self._drop(team, copy, f"new members left their loop at step {step}")
            return
        self._is_ending = True
        for each in self.teams:
            if each.second and each.second.stage is not Stage.COUNTING:
                self._drop(each, each.second, "the loop has ended")

    # What all stages share.

    def _drop(self, team: Team, copy: Copy, reason: str, is_shunned: bool = False) -> bool:
        """Returns False, and changes nothing, if the team cannot do without this copy."""
        was_pair = team.second is not None and team.second.stage is Stage.COUNTING
        if copy is team.leader:
            if not (heir := team.second) or not heir.is_trusted or self._is_closing:
                return False
            if heir.lacked_rows_at_s and heir.lag_s(self._now_s) > choosing.LONGEST_HEIRS_LAG_S:
                return False
            if heir.is_stranded(STRANDED_S):
                return False
            team.leader, team.asked_for = heir, None
            self._out.append(m.Lead(heir.id))
            is_undone, heir.stage = heir.stage is Stage.RETIRING, Stage.COUNTING
            if is_undone:
                self._stay(team, reason)
            else:
                text = f"goes on with the copy of {team} on node {heir.node}: {reason}"
                self._out.append(m.Note("copy took over", text))
                team.must_leave, team.cause = False, ""
        elif copy.stage is Stage.RETIRING:
            where = f"{team} from node {copy.node} to node {team.leader.node}"
            slowness = {copy.node: team.slowness} if team.slowness > 1 else {}
            self._out.append(m.Note("gang moved", f"moved {where}, because {team.cause}", slowness))
            is_shunned, team.must_leave, team.cause = not team.must_leave, False, ""
            team.backoff.begin(self._now_s)
        elif not self._is_ending:
            self._stay(team, reason, was_counted=copy.stage is Stage.COUNTING)
        if is_shunned:
            for_s = choosing.SHUNNED_BY_REPLICAS_S if self._keeps_replicas else choosing.SHUNNED_S
            self._shunned[copy.node] = max(self._shunned.get(copy.node, 0), self._now_s + for_s)
            self._losing_turns_s.pop(copy.node, None)
        if was_pair:
            team.lost_replica, team.unchecked_until_s = True, self._now_s + choosing.LONGEST_UNCHECKED_S
        team.second = team.waiting = None
        del self._team_of[copy.id]
        self._arrange()  # First, so that no relay takes the copy's end for a loss.
        self._out.append(m.Drop(copy.id, team.leader.id, reason))
        return True

    def _stay(self, team: Team, reason: str, was_counted: bool = False) -> None:
        if was_counted:
            team.backoff = Backoff(team.backoff.first_s)
        team.backoff.begin(self._now_s)
        is_repeated, team.refusal = reason == team.refusal and not (team.second and team.second.node), reason
        if is_repeated:
            return
        if self._keeps_replicas:
            self._out.append(m.Note("replica missing", f"has one copy of {team}: {reason}"))
        elif not team.is_mild:
            self._out.append(m.Note("gang stays", f"stays where it is, although {team.cause}: {reason}"))
        elif team.second and team.second.node:
            self._out.append(m.Note("copy ended", f"keeps {team} on node {team.leader.node}: {reason}"))

    def _enter(self, copy: Copy, stage: Stage) -> None:
        copy.stage, copy.since_s = stage, self._now_s
        self._arrange()
        copy.awaited = self.layout.version if self.layout else 0

    def _measure(self, team: Team) -> None:
        for copy in team.copies:
            copy.marked, copy.since_s, copy.marked_wait_s = copy.times, self._now_s, self._waited_s

    def _is_silent(self, copy: Copy) -> bool:
        return self._now_s - copy.heard_s > choosing.SILENT_S

    def _is_known(self, version: int) -> bool:
        """Whether every relay that has members at work has this layout, and its links."""
        copies = (copy for team in self.teams for copy in team.copies if copy.stage > Stage.STARTING)
        return all(copy.progress.version >= version for copy in copies)

    def _arrange(self) -> None:
        """Post p is held by the trusted copies of team p, so it is lost only with that team."""
        if not (old := self.layout):
            return
        relays = {
            copy.id: RelayPeer(copy.address, index, team.standing_of(copy))
            for index, team in enumerate(self.teams)
            for copy in team.copies
            if copy.address
        }
        hubs = [[each.id for each in team.copies if each.is_trusted] for team in self.teams[: len(old.hubs)]]
        if (relays, hubs) != (old.relays, old.hubs):
            self.layout = Layout(old.teams, relays, hubs, old.version + 1, old.districts)
            self._out.append(m.Arrange(self.layout))


def _ms(seconds: float) -> str:
    return f"{seconds * 1e3:,.1f} ms"
