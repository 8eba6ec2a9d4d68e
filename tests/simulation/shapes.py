"""Drives the policy for a gang's shape through hours on a model of uneven machines that drift and change.

The model is not the policy's: each turn is drawn with a long tail, helpers follow Amdahl's law, and each
further machine costs the hubs time. `python -m tests.simulation.shapes` prints how near the best it comes.
"""

import math
from collections import Counter
from dataclasses import dataclass

import numpy as np

from drumline.protocol.move_messages import Offer
from drumline.training.driver.replicas.timing import FIRST_WAIT_S, LEAST_GAIN, Backoff, Times
from drumline.training.driver.shape.forecast import Limits, Seat
from drumline.training.driver.shape.policy import Check, Outlook, Policy, Replace, Teams, Tell
from drumline.training.driver.shape.spells import Spells
from tests.simulation.world import require

NIGHT_S, RACE_S, DRAWS = 13 * 3600, 5, 24


@dataclass(frozen=True)
class Setting:
    nodes: int = 48
    slots: int = 8
    workers: int = 64
    first_nodes: int = 8
    most: int = 8
    fewest: int = 0
    work_s: float = 0.009  # A rank's, on one slot of the usual machine.
    serial: float = 0.08  # The share of that which helpers cannot take.
    far_s: float = 0.003
    hub_s: float = 0.0001  # For each machine.
    uneven: float = 0.2  # These three are deviations of logarithms: between machines, steps and minutes.
    tail: float = 0.25
    drift: float = 0.1
    restart_s: float = 8
    is_one_host: bool = False
    run_s: float = NIGHT_S
    own_code: float = 1  # Rank 0's work, over the others'.
    check_s: float = 0  # If set, a check takes so long, and first starts the relays, as on one host.


SETTINGS = {
    "calm": Setting(first_nodes=32, uneven=0.1, tail=0.15, drift=0.05),
    "uneven": Setting(nodes=34, first_nodes=32, uneven=0.7, tail=0.6, drift=0.2),
    "scattered": Setting(nodes=300, workers=256, first_nodes=128, most=1, work_s=0.003),
    "light steps": Setting(nodes=16, first_nodes=16, most=1, fewest=16, work_s=0.0002),
    "dear helpers": Setting(nodes=4, workers=4, first_nodes=4, serial=0.95, far_s=0.001),
    "one host": Setting(6, 4, 8, 6, 4, 0, 0.008, 0.08, 0.0005, 0, 0.05, 0.1, 0.1, 2, True),
}


class Night:
    def __init__(self, setting, seed):
        self.setting, self.random = setting, np.random.default_rng(seed)
        self.nodes = [f"n{each}" for each in range(setting.nodes)]
        self.slowness = np.exp(setting.uneven * self.random.normal(size=setting.nodes))
        self.far_s = setting.far_s * np.exp(setting.uneven / 2 * self.random.normal(size=setting.nodes))
        self.sample_errors = np.exp(setting.uneven * self.random.normal(size=setting.nodes))
        self.drift = np.zeros(setting.nodes + 1)  # The last is the whole fleet's.
        self.policy = Policy(Limits(1, setting.most, setting.fewest))
        self.now_s, self.steps_s, self.restarts, self.races, self.told = 0, [], [], 0, []
        self.checked_at_s = None  # When the check that is under way will pass.
        first = [self.nodes[each] for each in np.argsort(self.samples())[: setting.first_nodes]]
        self.begin(Counter(first[rank % len(first)] for rank in range(setting.workers)))

    def samples(self):
        return np.ones(len(self.nodes)) if self.setting.is_one_host else self.slowness * self.sample_errors

    def begin(self, shape):
        self.policy.begin(1, 4)
        self.seats = [Seat(*each) for each in shape.items()]
        self.times = dict.fromkeys(range(len(shape)), Times())
        self.backoffs, self.racing = [Backoff(FIRST_WAIT_S) for _ in shape], {}
        self.steps = self.seconds = 0

    @property
    def shape(self):
        return Counter(node for node, ranks in self.seats for _ in range(ranks))

    def work_s(self, node, ranks, most):
        it, index = self.setting, int(node[1:])
        width = max(min(most, it.slots // ranks), 1)
        share = (it.serial + (1 - it.serial) / width + 0.03 * (width - 1)) * max(1, ranks / it.slots)
        return it.work_s * share * self.slowness[index] * math.exp(self.drift[index] + self.drift[-1])

    def draw(self, seats, most, draws=DRAWS):
        """Each team's mean work and turn, and the mean step."""
        it, shape = self.setting, Counter(node for node, ranks in seats for _ in range(ranks))
        work_s = np.array([self.work_s(node, shape[node], most) for node, _ in seats])
        work_s[0] *= it.own_code
        far_s = np.array([self.far_s[int(node[1:])] for node, _ in seats])
        work_s, far_s = (
            each * np.exp(it.tail * self.random.normal(size=(draws, len(seats)))) for each in (work_s, far_s)
        )
        turns_s = work_s + far_s
        return work_s.mean(0), turns_s.mean(0), turns_s.max(1).mean() + it.hub_s * len(seats)

    def best_fixed_s(self):
        """The best even shape on the machines that are truly the best now."""
        it, steps_s = self.setting, []
        for ranks in (2**power for power in range(8)):
            count, room = it.workers // ranks, min(ranks, it.slots)
            if 1 <= count <= it.nodes and count * room >= (it.fewest or it.workers) and ranks <= 4 * it.slots:
                for most in {1, 2, 4, 8} & set(range(it.most + 1)):
                    order = sorted(
                        self.nodes, key=lambda n: self.work_s(n, ranks, most) + self.far_s[int(n[1:])]
                    )
                    steps_s.append(self.draw([Seat(node, ranks) for node in order[:count]], most, 400)[2])
        return min(steps_s)

    def present_s(self):
        return self.draw(self.seats, self.policy.most, 400)[2]

    def run_until(self, end_s):
        while self.now_s < end_s:
            self.second()
        budget_s = 0.02 * max(self.setting.run_s, self.now_s)
        require(self.policy.spent_s <= budget_s, "tries' budget", f"{self.policy.spent_s} of {budget_s} s")
        return self

    def settle(self):
        """Until the try that is under way has its verdict."""
        while self.told and self.told[-1][1] == "shape tried":
            self.second()
        return self

    def second(self):
        it, kept = self.setting, math.exp(-1 / 120)
        self.drift = kept * self.drift + it.drift * math.sqrt(1 - kept**2) * self.random.normal(
            size=it.nodes + 1
        )
        work_s, turns_s, step_s = self.draw(self.seats, self.policy.most)
        steps = max(round(1 / (step_s := step_s * (1.05 if self.racing else 1))), 1)
        self.now_s, self.steps, self.seconds = (
            self.now_s + 1,
            self.steps + steps,
            self.seconds + steps * step_s,
        )
        self.steps_s.append(step_s)
        self.times = {
            team: each.plus(Times(steps, steps * work_s[team], steps, steps * turns_s[team]))
            for team, each in self.times.items()
        }
        for team in [team for team, (_, _, ends_s) in self.racing.items() if ends_s <= self.now_s]:
            self.end_race(team, step_s)
        hosts = ["host"] * it.nodes if it.is_one_host else self.nodes
        offers = map(Offer, self.nodes, hosts, [it.slots] * it.nodes, self.samples().tolist())
        sums, offers = (self.steps, self.seconds), {each.node: each for each in offers}
        outlook = Outlook(self.now_s, *sums, offers, it.run_s - self.now_s, 0, it.restart_s, 16)
        free = [t for t in self.times if t not in self.racing and self.now_s >= self.backoffs[t].until_s]
        teams = Teams(self.times, free, [each[1] for each in self.racing.values()], True, not it.is_one_host)
        teams = teams._replace(resting=[t for t in self.times.keys() - self.racing.keys() if t not in free])
        if self.checked_at_s == self.now_s:
            self.policy.is_checked, self.checked_at_s = True, None
        elif self.checked_at_s:
            teams = teams._replace(racing=[*teams.racing, True])
        for order in self.policy.look(outlook, list(self.seats), teams):
            self.perform(order)
        if self.policy.restart_for:
            self.restart()

    def perform(self, order):
        match order:
            case Replace(team, None):
                self.backoffs[team].begin(self.now_s)
            case Replace(team, node) if not self.has_room(team, node):  # The controller refuses it.
                self.backoffs[team].begin(self.now_s)
            case Replace(team, node, _, _, is_mild):
                if self.now_s < self.backoffs[team].until_s:
                    self.backoffs[team] = Backoff(FIRST_WAIT_S)
                self.racing[team], self.races = (node, is_mild, self.now_s + RACE_S), self.races + 1
            case Check() if self.setting.check_s:
                self.policy.spells, self.checked_at_s = Spells(), self.now_s + self.setting.check_s
            case Check():
                self.policy.is_checked = True
            case Tell(kind, text):
                self.told.append((self.now_s, kind, text))

    def has_room(self, team, node):
        racing = sum(self.seats[other].ranks for other, each in self.racing.items() if each[0] == node)
        return self.shape[node] + racing + self.seats[team].ranks <= self.setting.slots

    def end_race(self, team, step_s):
        node, moved = self.racing.pop(team)[0], list(self.seats)
        moved[team] = moved[team]._replace(node=node)
        old_s, new_s = (self.draw(each, self.policy.most)[1][team] for each in (self.seats, moved))
        self.backoffs[team].begin(self.now_s)
        if old_s - new_s > LEAST_GAIN * step_s:
            self.seats = moved
        else:
            self.policy.on_race_lost(team, node, new_s / old_s)

    def restart(self):
        it, wish = self.setting, self.policy.wish
        require(self.policy.is_checked, "same result", "it restarts before any replica has been compared")
        is_whole = sum(ranks for _, ranks, _ in wish) == it.workers
        require(is_whole and sum(room for *_, room in wish) >= (it.fewest or it.workers), "gang size", wish)
        self.restarts.append((self.now_s, len(wish)))
        self.now_s += it.restart_s
        self.steps_s += [math.inf] * round(it.restart_s)
        self.begin({node: ranks for node, ranks, _ in wish})

    def mean_step_s(self, start_s=0):
        """With the time that restarts took."""
        return len(self.steps_s[start_s:]) / sum(1 / each for each in self.steps_s[start_s:])


def main():
    for name, setting in SETTINGS.items():
        rows = []
        for seed in range(5):
            night = Night(setting, seed)
            first, early = night.present_s() / night.best_fixed_s(), night.run_until(300).settle()
            early, best_s = early.present_s() / early.best_fixed_s(), []
            for end_s in range(600, 3601, 300):
                best_s.append(night.run_until(end_s).best_fixed_s())
            hour = night.mean_step_s(300) / np.mean(best_s)
            rows.append((first, early, hour, len(night.restarts), night.races, night.policy.spent_s))
        print(
            f"{name}: over the best at first, after 5 minutes and in the hour; restarts, races, seconds spent"
        )
        print(np.array(rows).round(2).T)


if __name__ == "__main__":
    main()
