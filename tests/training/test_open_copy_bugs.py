"""Known faults of replacements and replicas. Each test says what should happen."""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from drumline.training.collectives.relay.frames import Header, Kind
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.reports import RelayProgress
from drumline.training.collectives.relay.team_end import TeamEnd
from drumline.training.collectives.relay.trees import Trees
from drumline.training.driver.copies import messages as m
from drumline.training.driver.copies.teams import Stage
from tests.support.processes import is_running
from tests.support.waiting import wait_for
from tests.training.test_missed_sums import kinds, with_replica


def events(cluster):
    return "\n".join(f"{each['kind']}: {each['text']}" for each in cluster.json("events"))


PAST_A_NODES_BOUND = pytest.mark.xfail(strict=True, reason="a relay keeps up to 1.125 GiB of sums")


@pytest.mark.parametrize("most_mib", [1200, pytest.param(150, marks=PAST_A_NODES_BOUND)])
def test_a_new_copys_relay_gives_up_by_itself_when_sums_pile_up(most_mib):
    layout = Layout(((0,),), {0: RelayPeer("a", 0), 1: RelayPeer("b", 0, "follows")}, [[0]])
    end, payload = TeamEnd(1, layout, Trees(layout.teams), None, None), np.empty(2**20, np.uint8)
    try:
        with pytest.raises(MemoryError):
            for call in range(most_mib):
                end.on_sum(0, Header(Kind.SUM, call, 0, slices=1, length=len(payload)), payload)
    finally:
        end.board.close()
        os.close(end.pieces_fd)


@pytest.mark.xfail(strict=True, reason="a new copy's calls are compared with other calls of its twin")
def test_a_replica_is_not_dropped_for_the_time_of_calls_that_took_its_twin_as_long():
    """Its first calls each follow a step of 30 ms. Its twin is in a later stretch of quick calls."""
    state, dropped = with_replica(), []
    state.teams[0].second.stage = Stage.CATCHING_UP
    for tick in range(1, 7):
        ahead = 100 + 25 * tick
        for id, delivered, calls, own_s in (0, ahead, 25, 0.2), (1, ahead, 25, 0.2), (2, 8 * tick, 8, 0.24):
            state.handle(m.Reported(id, RelayProgress(9, ahead, delivered, 0, calls, own_s, {})))
        dropped += kinds(state.handle(m.Ticked(None, False, True, None)), m.Drop)
    assert not dropped


@pytest.mark.xfail(strict=False, reason="a branch on the clock makes a new copy's variables differ")
def test_a_loop_that_logs_by_the_clock_gets_its_replicas(make_cluster):
    c = make_cluster(nodes=6, slots=1)
    c.start("""
        import time, numpy as np, drumline as dl
        def fit(gang):
            time.sleep(2)
            w, last, losses = np.zeros(1), time.time(), []
            gang.track(w=w)
            for epoch in gang.epochs(25):
                for batch in epoch.batches(50):
                    time.sleep(0.03)
                    w += gang.all_reduce(np.ones(1))
                    losses.append(1 / w[0])
                    if time.time() - last > 1:
                        print(np.mean(losses))
                        last, losses = time.time(), []
        dl.train(fit, dl.range(4000), workers=2, replicas=2)
    """)
    wait_for(lambda: (seen := events(c)).count("replica ready") > 1 or "got other values" in seen, timeout=40)
    assert "got other values" not in events(c)


@pytest.mark.xfail(
    strict=False, reason="on one host, a member's wait for a core counts as a wait for its peers"
)
def test_a_node_that_shares_one_core_with_a_busy_loop_is_noticed(make_cluster):
    c = make_cluster(nodes=4, slots=2)
    c.start("""
        import numpy as np, drumline as dl
        def fit(gang):
            for epoch in gang.epochs(1000):
                for batch in epoch.batches(1):
                    sum(range(10_000))
                    gang.all_reduce(np.ones(1))
        dl.train(fit, dl.range(400_000), workers=4)
    """)
    [gang] = c.wait_for_status(lambda now: [each for each in now["gangs"] if each["saved_step"]])
    node, core = gang["members"][0]["node"], {min(os.sched_getaffinity(0))}
    busy = subprocess.Popen([sys.executable, "-c", "while True: pass"])
    try:
        for pid in busy.pid, *(each["pid"] for each in gang["members"] if each["node"] == node):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), core)
        wait_for(lambda: f"node {node} is slow" in events(c), timeout=12)
    finally:
        busy.kill()
        busy.wait()


@pytest.mark.xfail(strict=True, reason="members wait for the final commit, which needs a leader")
def test_members_end_when_one_is_paused_in_a_final_commit_without_a_leader(make_cluster):
    c = make_cluster(nodes=3, slots=1)
    run = c.start("""
        import os, time, drumline as dl
        def fit(gang):
            print("ready", flush=True)
            while not os.path.exists("go"):
                time.sleep(0.05)
            open(f"done{gang.rank}", "w").close()
        dl.train(fit, workers=3)
    """)
    run.wait_for_output("ready")
    [members] = c.wait_for_status(
        lambda now: [each["members"] for each in now["gangs"] if all(m["pid"] for m in each["members"])]
    )
    c.kill("c0")
    (c.work / "go").touch()
    wait_for(lambda: len(list(c.work.glob("done*"))) == 3)
    time.sleep(2)  # No sign shows that their final snapshots are in.
    c.pause(members[0]["node"])
    try:
        wait_for(lambda: not any(is_running(each["pid"]) for each in members[1:]), timeout=12)
    finally:
        c.kill(members[0]["node"])
