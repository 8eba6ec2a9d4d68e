"""Long sums go through hubs on idle machines, which change no bit and whose loss costs only time."""

import json

from drumline.training.collectives.relay.reports import LongSums
from drumline.training.driver.hubs.trial import FIRST_WAIT_S, HubTrial
from tests.support.machines import EACH_NODE_A_MACHINE
from tests.support.waiting import wait_for

# Each logical node is then a machine of its own, and none seems too slow on a busy host.
APART = f"""{EACH_NODE_A_MACHINE}
from drumline.control import moves
moves.FARTHEST_HUB = 1e9
"""

PROGRAM = """
import json, os, sys, time, zlib
import numpy as np
import drumline as dl
from drumline.training.driver.copies import choosing
from drumline.training.driver.hubs import trial

trial.WINDOW_S, trial.MOST_SLOWER_WINDOWS = 0.01, None  # On one host they gain nothing.
choosing.LEAST_LOSS_S = 1e9  # No copy takes an idle node.

def fit(gang):
    own = np.random.default_rng(gang.rank).normal(size=300_000).astype("f4")
    gang.track(digest=(digest := np.zeros(1, int)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            time.sleep(0.1 * (not os.path.exists(released)))
            digest[0] = zlib.crc32(gang.all_reduce(own + batch["id"][0].item()), digest[0])
    return int(digest[0])

released = sys.argv[1]
result = dl.train(fit, dl.range(3_000), workers=3)
print(json.dumps([result.values, result.generations]))
"""


def test_hubs_that_are_killed_paused_or_wanted_by_another_gang_change_no_bit(make_cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(APART)
    cluster = make_cluster(up=False)
    cluster.env["PYTHONPATH"] = str(tmp_path)
    cluster.up(nodes=6, slots=1, memory="64MB")
    job = cluster.start(program := cluster.write(PROGRAM), released := cluster.work / "released")

    def named(kind):
        texts = [each["text"] for each in cluster.json("events") if each["kind"] == kind]
        return sorted({node for node in map("n{}".format, range(6)) if any(node in text for text in texts)})

    def await_steps():
        step = cluster.status()["gangs"][0]["step"]
        cluster.wait_for_status(lambda status: status["gangs"][0]["step"] > step + 3)

    killed, paused, wanted = wait_for(lambda: len(nodes := named("hubs added")) == 3 and nodes, "three hubs")
    await_steps()
    cluster.kill(killed)
    await_steps()
    cluster.pause(paused)
    wait_for(lambda: named("hubs ended") == [killed, paused], "the end of two hubs")
    await_steps()
    cluster.resume(paused)
    other = cluster.start("import drumline as dl, time; dl.train(lambda gang: time.sleep(600), workers=2)")
    wait_for(lambda: wanted in named("hubs ended"), "the last hub to leave")
    other.kill()
    released.touch()
    clean = cluster.run(
        "from drumline.training.driver.hubs import trial; trial.FEWEST_CALLS = 10**9" + program.read_text(),
        released,
    )
    assert json.loads(job.wait().stdout) == json.loads(clean.stdout) == [json.loads(clean.stdout)[0], 1]


def test_hubs_are_kept_only_while_sums_are_quicker_and_are_tried_again_later():
    trial = HubTrial()

    def is_wanted_after(now_s, has_hubs, *waits_s):
        for waited_s in waits_s:
            trial.add(now_s, LongSums(20, 20 * 2**22, waited_s), has_hubs)
        return trial.is_wanted

    assert not is_wanted_after(0, False, 0.9)
    assert is_wanted_after(1, False, 3.1)
    assert is_wanted_after(2, True, 9, 1.5, 3, 1.5, 3)
    assert not is_wanted_after(3, True, 3)
    assert not is_wanted_after(4, False, 2, 2, 2)
    assert is_wanted_after(3 + FIRST_WAIT_S, False, 2)
