"""The one policy for a run's shape: try another, measure real steps, and keep it or go back. No I/O.

It has three moves. A team's replica races it on another node, the ranks use more or fewer of their nodes'
idle slots, or the gang saves and starts again in another layout. None changes a bit.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from drumline.protocol.move_messages import Offer
from drumline.training.driver.replicas.timing import Backoff, Times, in_ms
from drumline.training.driver.shape.forecast import Forecast, Limits, Pace, Seat
from drumline.training.driver.shape.ledger import SLOW, Kind, Ledger
from drumline.training.driver.shape.spells import SPANS, SPELL_S, Spells

# Tries may cost this share of the run, of which only so much of the future counts. Part is kept for trouble.
BUDGET, LONGEST_ADVANCE_S, MILD_SHARE = 0.02, 3 * 3600.0, 0.75
UNKNOWN_REST_S = 300.0  # The least that a run of unknown length is taken to have left.
GRAVE = 0.25  # Of a step. Such a loss is told to the user, and goes before others.
# The least gain, and the seconds for which it must show times its square. One host's nodes differ by chance.
ON_ONE_HOST, ACROSS_HOSTS = (0.15, 0.7), (0.04, 0.05)
LEAST_LOSS_S = 1e-4  # Of a step. Less is noise.
REPAID = 2  # A move must save so many times its cost, since a slow spell may end by itself.
RACE_S, RACE_SHARE = 5.0, 0.05  # How long a replica takes to race, and what the gang loses meanwhile.
FETCHING_SHARE = 0.1  # What it loses for an epoch, while new nodes collect their rows.
MILD_RACING, GRAVE_RACING = 1 / 16, 1 / 4  # Of the teams, since a new replica's fetching slows the others.
LEAST_RESTART_GAIN, LEAST_RESTART_SPAN = 0.1, 4
HOPE = 0.85  # The forecast of another count of machines may be this much too long.
UNEVEN = 1.1  # Nodes differ less for long than they seem to, so a layout that counts on it must gain more.
# Shared machines drift by a fifth within a minute, so trials across hosts are longer.
WARMING_SPELLS, TRIAL_SPELLS, HOSTS_TRIAL_SPELLS = 2, 12, 32
CLEAR, TIE = 1.4, 1.04  # Ratios of steps: one that ends a trial early, and one that shows nothing.
ORDER_STANDS_S = 300.0  # A gang that has not started again by then cannot save.
CHECK_AGAIN_S, FAR_SLOWER = 60.0, 2


class Outlook(NamedTuple):
    now_s: float
    steps: int  # These two are running sums of one rank's in this generation.
    seconds: float
    offers: Mapping[str, Offer]
    left_s: float | None = None
    epoch_s: float = 0  # If nodes keep their rows for later epochs.
    restart_s: float = math.inf  # What a checkpoint and a start take.
    useful_slots: int = 0  # The most that a rank's pieces could use.


class Teams(NamedTuple):
    """Each is named by its place among the seats."""

    times: Mapping[int, Times]  # Running sums.
    free: Sequence[int]  # Those that may get a replica now.
    racing: Sequence[bool] = ()  # For each that has one, whether its case is mild.
    are_timed: bool = True  # Not while the gang waits for rows or for a replica.
    have_hub: bool = False
    spare_rows: bool = False  # Whether the free slots are needed to make the gang's rows.
    resting: Sequence[int] = ()  # Those that would be free but for the wait after an attempt.


class Replace(NamedTuple):
    team: int
    node: str | None  # None if there is no place for it.
    cause: str
    slowness: float
    is_mild: bool


class Check(NamedTuple):
    """Have a replica show that new members go on with the same state. A restart has no way back if not."""

    cause: str


class Tell(NamedTuple):
    kind: str
    text: str


Order = Replace | Check | Tell


@dataclass
class Trial:
    shape: dict[str, int]
    most: int
    home: tuple[dict[str, int], int]
    home_s: float
    forecast: Forecast  # From home.
    began_s: float
    began_steps: int  # In the generation that measures it.
    spells: int = TRIAL_SPELLS


class Case(NamedTuple):
    """The evidence for a layout that leaves a far slower node, kept while a replica is checked."""

    node: str
    shape: dict[str, int]
    earlier: Forecast
    later: Forecast
    to_beat: float
    span: int


class Policy:
    """Outlives the generations. `wish` and `most` are its standing orders, and `look` gives the others."""

    def __init__(self, limits: Limits) -> None:
        self.limits, self.most = limits, limits.most  # The slots that a rank may use now.
        self.wish: list[tuple[str, int, int]] = []  # For the next generation: see `AdmitGang`.
        self.restart_for = ""  # Why the gang is to start again now.
        self.is_checked = False  # Whether new members have been seen to go on with the old ones' state.
        self.spent_s = 0.0
        self.spells = Spells()
        self._began_s: float | None = None
        self._now, self._ordered_s = Outlook(0, 0, 0, {}), 0.0
        self._ledger = Ledger()
        self._trial: Trial | None = None
        self._seats: Sequence[Seat] = ()
        self._raced: dict[int, Pace] = {}  # By team, the standing of its new node if the race is a tie.
        self._mild: set[int] = set()  # The teams whose move would change the step little.
        self._checks = Backoff(CHECK_AGAIN_S)
        self._case: Case | None = None
        self._out: list[Order] = []

    def begin(self, least: int, sharing: int) -> None:
        """A generation begins. If that is not by this policy's order, any trial is void."""
        self.limits = replace(self.limits, least=least, most=max(least, self.limits.most), sharing=sharing)
        if (trial := self._trial) and not self.restart_for:
            self.spent_s += self._now.restart_s * (trial.most == trial.home[1])
            self.most, self._trial = trial.home[1], None
        self.spells, self.restart_for, self._seats, self._case = Spells(), "", (), None

    def on_race_lost(self, team: int, node: str, slowness: float) -> None:
        """`slowness` is the new replica's turn over its twin's."""
        if standing := self._raced.pop(team, None):
            self._ledger.note_node(node, Pace(standing.work_s * slowness, standing.far_s * slowness))

    def look(self, now: Outlook, seats: Sequence[Seat], teams: Teams) -> list[Order]:
        """Call it as time passes."""
        self._began_s = now.now_s if self._began_s is None else self._began_s
        self.spent_s += RACE_SHARE * (now.now_s - self._now.now_s) * bool(teams.racing and self._seats)
        self._now, self._out, self._ledger.now_s = now, [], now.now_s
        for team in (team for team, seat in enumerate(self._seats) if seat != seats[team]):
            for other, seat in enumerate(
                seats
            ):  # Its old and new neighbours' share of slots has changed too.
                if seat.node in (seats[team].node, self._seats[team].node):
                    self.spells.note_moved(other)
            self._ledger.forget_node(seats[team].node)  # It has won a race.
            # On one host, long spans would still show what the move has cured.
            if not (team in self._mild or self._trial or self._spans_hosts):
                self.spells = Spells()
        if not teams.are_timed:
            self.spells.interrupt()
        if self.restart_for:
            if now.now_s > self._ordered_s + ORDER_STANDS_S:
                self.restart_for, self.wish, self._trial, self.is_checked = "", [], None, False
                self._out.append(
                    Tell("shape kept", "stays where it is, since it could not save a checkpoint")
                )
            return self._out
        if seats != self._seats and self.wish and not self._trial:
            self._follow(seats)
        self._seats = seats
        if self.spells.add(now.steps, now.seconds, teams.times):
            if self._trial:
                self._judge(self._trial, teams)
            if not self.restart_for:
                self._choose(teams)
        return self._out

    # Choosing.

    def _choose(self, teams: Teams) -> None:
        """A move is chosen on one span and must also gain on the next, or the luckiest would be chosen."""
        count, later = self.spells.count, None
        for span in (span for span in reversed(SPANS) if 2 * span <= count and not count % -(-span // 2)):
            earlier, later = self._forecast(span, span, teams), self._forecast(span, 0, teams)
            if not (earlier and later):
                continue
            if span == 2:
                self._ledger.note_usual(
                    later.width(later.shape), Pace._make(map(max, earlier.present, later.present))
                )
            for node in later.shape if span == 1 and not self._spans_hosts else ():
                if all(_is_slow(each, node, FAR_SLOWER) for each in (earlier, later)):
                    self._note(node, later)
            if self._consider(earlier, later, span, teams):
                return
            if span == 1 and self._resume_case((earlier, later), teams):
                return
        is_busy = bool(teams.racing or teams.spare_rows or self._trial)
        is_busy = is_busy or count < 1.5 * self._trial_spells  # Layouts go first.
        if later and not is_busy and later.ratio_if_mended(later.shape) > 1 - GRAVE:
            self._try_width(later)

    def _consider(self, earlier: Forecast, later: Forecast, span: int, teams: Teams) -> bool:
        least, evidence = ACROSS_HOSTS if later.spans_hosts else ON_ONE_HOST
        seconds, step_s = 2 * span * SPELL_S, self.spells.step_s(span)
        least = max(
            least,
            math.sqrt(evidence / seconds),
            LEAST_LOSS_S / step_s,
            GRAVE * (span == 1 or teams.spare_rows),
        )

        def gain_of(shape: Mapping[str, int]) -> float:
            return 1 - max(earlier.ratio(shape), later.ratio(shape))

        hurried = (
            t
            for t in self._mild.intersection(teams.resting)
            if _is_slow(later, self._seats[t].node, FAR_SLOWER)
        )
        free = {t: self._seats[t] for t in (*teams.free, *hurried) if self.spells.covers(t, 2 * span)}
        swaps, swapped = earlier.swaps(free)
        gain = gain_of(swapped)
        is_held = teams.racing and not (self.is_checked and self._spans_hosts)
        if span >= LEAST_RESTART_SPAN and not self._trial and not is_held:
            # It waits until it has lost what a restart costs, and only for what replicas cannot gain.
            more = max(least, LEAST_RESTART_GAIN, GRAVE * (2 * span < self._trial_spells))
            to_beat = (1 - max(gain, 0)) * (1 - max(more, self._now.restart_s / seconds))
            if self._try_layout(earlier, later, to_beat, span, teams):
                return True
        if gain >= least and self._affords(gain, RACE_S * RACE_SHARE, self._now.epoch_s):
            return self._replace(swaps, later, gain < GRAVE, teams)
        is_promising = gain >= LEAST_RESTART_GAIN  # Then a longer span may show that gain.
        return not is_promising and self._try_last_resort(earlier, later, max(least, GRAVE), free, teams)

    def _replace(self, swaps: Mapping[int, str | None], now: Forecast, is_mild: bool, teams: Teams) -> bool:
        if self._ledger.rests_from_races(step_s := self.spells.step_s(LEAST_RESTART_SPAN)):
            return False
        # A mild case may take an epoch, so a grave one does not wait for it.
        racing = sum(is_mild or not each for each in teams.racing)
        most = max(int(len(self._seats) * (MILD_RACING if is_mild else GRAVE_RACING)), 1) - racing
        for team, node in list(swaps.items())[: max(most, 0)]:
            old = self._seats[team].node
            slowness = now.turn_s(old, now.shape[old]) / now.usual_turn_s(old)
            cause = _cause(now, old) if slowness > TIE else f"node {node} promises shorter turns"
            (self._mild.add if is_mild and slowness < FAR_SLOWER else self._mild.discard)(team)
            if node:
                self._raced[team] = now.moved(self._seats[team], node)
                self._ledger.note_race(step_s, len(self._seats))
            self._note(old, now)
            # If all have become slow, the loop's own work may have grown.
            is_alike = slowness < SLOW or now.usual.work_s < now.present.work_s
            self._out.append(Replace(team, node, cause, slowness, is_mild or is_alike))
        return most > 0

    def _try_last_resort(
        self, earlier: Forecast, later: Forecast, least: float, free: Mapping[int, Seat], teams: Teams
    ) -> bool:
        """No node is known to be better than a gravely slow one, so it races the one seen longest ago."""
        slow = [node for node in later.shape if _is_slow(later, node)]
        gain = 1 - max(earlier.ratio_if_mended(slow), later.ratio_if_mended(slow))
        if gain < least or not self._affords(gain, RACE_S * RACE_SHARE, self._now.epoch_s):
            return False
        worst = max(slow, key=lambda node: later.turn_s(node, later.shape[node]))
        for team in (team for team, seat in free.items() if seat.node == worst):
            nodes = [node for node in later.free_for(free[team], later.shape) if node not in slow]
            node = min(
                nodes, key=lambda node: (node in later.shape, self._ledger.seen_at_s(node)), default=None
            )
            self._replace({team: node}, later, False, teams)
            return node is not None
        return False

    def _try_layout(
        self, earlier: Forecast, later: Forecast, to_beat: float, span: int, teams: Teams
    ) -> bool:
        def believed(forecast: Forecast, shape: Mapping[str, int]) -> float:
            # One node may have the ranks that are left over.
            ratio = forecast.ratio(shape) * (UNEVEN if len(set(sorted(shape.values())[1:])) > 1 else 1)
            if error := self._ledger.error_of(_kind(shape)):
                return ratio * error
            is_new = _kind(shape) != _kind(forecast.shape) and 2 * span >= self._trial_spells
            is_real = forecast.spans_hosts or forecast.width(shape) != forecast.width(forecast.shape)
            return ratio * (HOPE if is_new and is_real else 1)

        cost_s = 2 * self._now.restart_s + max(self._trial_spells, span) * SPELL_S * (CLEAR - 1)
        if (
            to_beat <= 0
            or not self._affords(1, cost_s)
            or self._ledger.rests_from_layouts(self.spells.step_s(span))
        ):
            return False
        shape = min(earlier.layouts(), key=lambda each: (believed(earlier, each), len(each)), default=None)
        if not shape or (ratio := max(believed(earlier, shape), believed(later, shape))) > to_beat:
            return False
        if not self._affords(1 - ratio, cost_s, self._now.epoch_s):
            return False
        # A race shows more cheaply than a restart whether a node is still slow.
        for node in () if self._spans_hosts else filter(self._ledger.was_slow, shape):
            fitting = [t for t, seat in enumerate(self._seats) if node in later.free_for(seat, later.shape)]
            if fitting and node not in later.shape and node not in self._ledger.standings():
                return any(self._replace({t: node}, later, True, teams) for t in fitting if t in teams.free)
        worst = max(later.shape, key=lambda node: later.turn_s(node, later.shape[node]))
        if not self.is_checked:
            if is_due := self._now.now_s >= self._checks.until_s:
                self._checks.begin(self._now.now_s)
                # Across hosts the relays run already, so the spells outlast a check.
                is_kept = _is_slow(later, worst, FAR_SLOWER) and not later.spans_hosts
                self._case = Case(worst, shape, earlier, later, to_beat, span) if is_kept else None
                self._out.append(Check(f"it may be faster on {self._describe(shape, later)}"))
            return is_due
        for node in later.shape:
            self._note(node, later)
        self._begin_trial(shape, self.most, later, 0, span)
        because = f", because {_cause(later, worst)}" if _is_slow(later, worst) else ""
        self._order_restart(shape, later, f"it tries {self._describe(shape, later)}{because}")
        return True

    def _resume_case(self, recent: Sequence[Forecast], teams: Teams) -> bool:
        """On one host a check starts the relays, and so the spells anew. Two show that the case stands."""
        if self._now.now_s >= self._checks.until_s:
            self._case = None
        if not (case := self._case) or not self.is_checked or teams.racing or self._trial:
            return False
        rooms = case.later.rooms(case.shape)
        return all(
            (now.shape, now.rooms(case.shape)) == (case.later.shape, rooms)
            and _is_slow(now, case.node)
            and now.ratio(case.shape) < 1 - LEAST_RESTART_GAIN  # Another node may have become slow.
            for now in recent
        ) and self._try_layout(case.earlier, case.later, case.to_beat, case.span, teams)

    def _try_width(self, now: Forecast) -> None:
        """No forecast knows what helpers cost, so it tries twice as many and half as many."""
        width, limits = now.width(now.shape), self.limits
        widest = now.width(now.shape, self._limits(limits.most))
        for most in limits.most if 2 * width >= widest else 2 * width, max(width // 2, limits.least):
            if min(most, widest) != width and not self._ledger.error_of(("slots", min(most, widest))):
                if self._affords(LEAST_RESTART_GAIN, TRIAL_SPELLS * SPELL_S / 4):
                    self._begin_trial(dict(now.shape), most, now, self._now.steps, self._trial_spells // 2)
                return

    def _affords(self, gain: float, cost_s: float, epoch_s: float = 0) -> bool:
        assert self._began_s is not None
        past_s, left_s = self._now.now_s - self._began_s, self._now.left_s
        left_s = max(past_s, UNKNOWN_REST_S) if left_s is None else left_s
        ahead_s = left_s if gain >= GRAVE else min(left_s, LONGEST_ADVANCE_S)
        budget_s = BUDGET * (past_s + ahead_s) * (1 if gain >= GRAVE else MILD_SHARE)
        pays = gain * left_s > REPAID * (cost_s + FETCHING_SHARE * min(epoch_s, left_s))
        return pays and self.spent_s + cost_s <= budget_s

    # Trials.

    def _begin_trial(self, shape: dict[str, int], most: int, now: Forecast, steps: int, span: int) -> None:
        """A gain that needed long spans to show needs as long a trial."""
        home = dict(now.shape), self.most
        self._trial = Trial(shape, most, home, self.spells.step_s(2 * span), now, self._now.now_s, steps)
        self._trial.spells = max(self._trial_spells, span)
        self._use_slots(most)
        text = f"tries {self._describe(shape, now)}, against steps of {in_ms(self._trial.home_s)}"
        self._out.append(Tell("shape tried", text))

    def _judge(self, trial: Trial, teams: Teams) -> None:
        (home, home_most), before = trial.home, trial.forecast
        self.wish = self.wish and _wish(home, before)  # If the gang is lost meanwhile.
        if (measured := len(self.spells.steps_s) - WARMING_SPELLS) < trial.spells // (
            2 if self._spans_hosts else 4
        ):
            return
        step_s = self.spells.step_s(measured)
        ratio, shape = step_s / trial.home_s, _shape_of(self._seats)
        if measured < trial.spells and 1 / CLEAR < ratio < CLEAR:
            return
        lost_s = self._now.now_s - trial.began_s - (self._now.steps - trial.began_steps) * trial.home_s
        is_live = trial.most != home_most
        goes_back = ratio > (1 / TIE if is_live or _kind(shape) != _kind(home) else TIE)
        lost_s = max(lost_s, 0) + (self._now.restart_s if goes_back and not is_live else 0)
        self.spent_s, self._trial = self.spent_s + lost_s, None
        span = min(self.spells.count, measured)
        now = self._forecast(span, 0, teams) if span else None
        if is_live:
            if now:
                self.limits = replace(
                    self.limits, helped=(self.limits.helped + min(max(now.helped_since(before), 0), 1)) / 2
                )
            self._ledger.note_loser(
                ("slots", before.width(home, self._limits(self.most) if goes_back else None)), 1, lost_s
            )
        else:
            self._ledger.note_layout(ratio < 1 / TIE, trial.home_s)
            self._learn_layout(trial, shape, now, ratio, goes_back, lost_s)
        tried, old = self._describe(shape, before), self._describe(home, before, before.limits)
        if goes_back:
            text = (
                f"stays on {old}, with steps of {in_ms(trial.home_s)}. On {tried} they took {in_ms(step_s)}"
            )
            self._use_slots(home_most)
            if not is_live:
                self._order_restart(home, before, f"it goes back to {old}")
        else:
            text = (
                f"stays on {tried}, with steps of {in_ms(step_s)}. On {old} they took {in_ms(trial.home_s)}"
            )
            self.wish = self.wish and _wish(shape, now or before)
        self._out.append(Tell("shape undone" if goes_back else "shape kept", text))

    def _learn_layout(
        self,
        trial: Trial,
        shape: dict[str, int],
        now: Forecast | None,
        ratio: float,
        goes_back: bool,
        s: float,
    ) -> None:
        """What the new nodes' own paces do not explain is held against all shapes of about that size."""
        home, before = trial.home[0], trial.forecast
        for node in (node for node in shape if node not in home):
            if now:
                before.learn(node, standing := now.standing(node))
                self._ledger.note_node(node, standing)
        if goes_back or _kind(shape) == _kind(home):
            self._ledger.note_loser(_kind(trial.shape), max(ratio, goes_back) / before.ratio(shape), s)
        else:
            self._ledger.note_winner(_kind(shape))
            self._ledger.note_loser(
                _kind(home), max(1 / ratio, 1) / (now.ratio(home) if now else HOPE / ratio), s
            )

    def _order_restart(self, shape: dict[str, int], forecast: Forecast, why: str) -> None:
        self.wish, self.restart_for, self._ordered_s = _wish(shape, forecast), why, self._now.now_s

    def _follow(self, seats: Sequence[Seat]) -> None:
        """The wish keeps up with replacements, so that a lost gang comes back as it was."""
        rooms, shape = {node: room for node, _, room in self.wish}, _shape_of(seats)
        if self._seats:
            self.wish = [(node, ranks, min(ranks, rooms.get(node, ranks))) for node, ranks in shape.items()]

    def _use_slots(self, most: int) -> None:
        self.most = most
        self.spells.steps_s.clear()
        self.spells.interrupt()

    # Forecasts.

    def _note(self, node: str, now: Forecast) -> None:
        if _is_slow(now, node, FAR_SLOWER) and not (self._spans_hosts or self._ledger.was_slow(node)):
            self._ledger.doubt_nodes()  # One has changed, so others may have, and no samples show it.
        self._ledger.note_node(node, now.standing(node))

    def _limits(self, most: int) -> Limits:
        return replace(self.limits, most=max(self.limits.least, min(most, self._now.useful_slots)))

    def _describe(self, shape: Mapping[str, int], forecast: Forecast, limits: Limits | None = None) -> str:
        widths = sorted(
            {forecast.width({n: ranks}, limits or self._limits(self.most)) for n, ranks in shape.items()}
        )
        slots = f"{f'{widths[0]} to ' * (len(widths) > 1)}{widths[-1]} slot{'s' * (widths[-1] > 1)}"
        slots = f" with {slots} for a rank" * (self.limits.most > self.limits.least)
        return f"{len(shape)} node{'s' * (len(shape) > 1)}{slots}"

    def _forecast(self, span: int, ago: int, teams: Teams) -> Forecast | None:
        if not (timed := self.spells.paces(span, ago, teams.have_hub)):
            return None
        shape, limits, offers = _shape_of(self._seats), self._limits(self.most), self._now.offers
        widths = (limits.width(ranks, offers[node].slots) for node, ranks in shape.items() if node in offers)
        past, paces = self._ledger.past(max(widths, default=limits.least)), dict[str, Pace]()
        # A hub that is slow makes all others seem far, so only a gang of two holds that against its past.
        past = Pace(
            past.work_s if span >= LEAST_RESTART_SPAN else math.inf,
            past.far_s if len(timed[0]) == 2 else math.inf,
        )
        for team, pace in timed[0].items():
            pace = pace if team else Pace(pace.work_s, min(pace.far_s, past.far_s))
            node = self._seats[team].node
            paces[node] = max(pace, paces.get(node, pace), key=sum)
        return Forecast(shape, paces, timed[1], offers, limits, self._ledger.standings(), past)

    @property
    def _trial_spells(self) -> int:
        return HOSTS_TRIAL_SPELLS if self._spans_hosts else TRIAL_SPELLS

    @property
    def _spans_hosts(self) -> bool:
        return len({each.host for each in self._now.offers.values()}) > 1


def _is_slow(now: Forecast, node: str, times: float = SLOW) -> bool:
    return now.turn_s(node, now.shape[node]) > times * now.usual_turn_s(node)


def _cause(now: Forecast, node: str) -> str:
    takes, usual = in_ms(now.turn_s(node, now.shape[node])), in_ms(now.usual_turn_s(node))
    return f"node {node} is slow, with turns of {takes} against {usual}"


def _kind(shape: Mapping[str, int]) -> Kind:
    return "nodes", round(math.log2(len(shape)))


def _shape_of(seats: Sequence[Seat]) -> dict[str, int]:
    shape: Counter[str] = Counter()
    for node, ranks in seats:
        shape[node] += ranks
    return dict(shape)


def _wish(shape: Mapping[str, int], forecast: Forecast) -> list[tuple[str, int, int]]:
    return list(zip(shape, shape.values(), forecast.rooms(shape), strict=True))
