"""Checkpoints whose models or records are too large to lie in the manifest."""

import json

from tests.support.waiting import wait_for

LARGE_RECORD = """
import json, os, sys, time, zlib
import drumline as dl

def fit(gang):
    state = {"digest": 0}
    gang.track(state=state)
    for epoch in gang.epochs(int(sys.argv[2])):
        for batch in epoch.batches(4000):
            state["digest"] = zlib.crc32(batch["id"].tobytes(), state["digest"])
            if (epoch.index, gang.step) == (1, 15) and os.path.exists(sys.argv[3]):
                print("at the gate")
                while os.path.exists(sys.argv[3]):
                    time.sleep(0.05)
    return state["digest"]

rows = dl.range(40_000).repartition(16_000, by="id")
run = dl.train(fit, rows, workers=1, name=sys.argv[1], resume="resume" in sys.argv, checkpoint_every=1)
print(json.dumps(run.values))
"""

LARGE_MODEL = """
import json, os, sys
import numpy as np, psutil
import drumline as dl

SIZE = 48 * 2**20

class Start:
    __per_process__ = ("fetched",)

def fit(gang):
    Start.fetched = psutil.Process().io_counters().write_chars  # Into the node's store.
    weights = np.random.default_rng(0).random(SIZE // 8)
    gang.track(weights=weights)
    for epoch in gang.epochs(6):
        memory = psutil.Process().memory_info()
        own = (memory.rss - memory.shared) / SIZE
        weights += 1
        for _ in epoch.batches(1):
            pass
        if (gang.generation, gang.rank, epoch.index) == (0, 0, int(sys.argv[1])):
            os._exit(1)
    expected = np.random.default_rng(0).random(SIZE // 8)
    for _ in range(6):
        expected += 1
    return gang.generation, bool((weights == expected).all()), own, Start.fetched / SIZE

print(json.dumps(dl.train(fit, dl.range(6), workers=6, checkpoint_every=1).values))
"""


def last_line(finished):
    return json.loads(finished.stdout.splitlines()[-1])


def test_a_large_record_reaches_new_holders_and_resumes(make_cluster):
    cluster = make_cluster(nodes=5, slots=1)
    gate = cluster.work / "gate"
    straight = last_line(cluster.run(LARGE_RECORD, "straight", 3, gate))
    gate.touch()
    program = cluster.start(LARGE_RECORD, "rough", 2, gate)
    program.wait_for_output("at the gate")

    def holders_of_last_step():
        gangs = (each for each in cluster.status()["gangs"] if each["name"] == "rough")
        return next((g for g in gangs if (g["saved_step"] or 0) >= 14 and len(g["saved_on"]) == 3), None)

    # The record has not changed since the first epoch, and two nodes that lack it must now hold it.
    gang = wait_for(holders_of_last_step, "three copies")
    lost = [node for node in gang["saved_on"] if node != gang["members"][0]["node"]][:2]
    cluster.wipe(*lost)
    gate.unlink()
    program.wait(check=True)
    cluster.wipe(*(set(gang["saved_on"]) - set(lost)))
    assert last_line(cluster.run(LARGE_RECORD, "rough", 3, gate, "resume")) == straight


def test_a_restart_fetches_a_model_once_for_each_node_and_members_keep_no_copy(make_cluster):
    cluster = make_cluster(nodes=2, slots=3, memory="128MB")  # So some of its blobs spill.
    clean, restarted = (last_line(cluster.run(LARGE_MODEL, dies_in)) for dies_in in (-1, 4))
    assert [rank[:2] for rank in restarted] == [[1, True]] * 6
    assert max(rank[2] for rank in restarted) < max(rank[2] for rank in clean) + 0.9
    assert 2 <= sum(rank[3] for rank in restarted) < 4.5  # It may hold the epoch's first state too.


UNPACKED = """
import json, os, sys
import numpy as np, psutil
import drumline as dl

SIZE = 48 * 2**20

class Witness:
    def __reduce__(self):
        return print, ("unpacked",)

class Model:
    def __init__(self):
        self.weights = np.random.default_rng(0).random(SIZE // 8)

    def state_dict(self):
        return {"weights": self.weights, "witness": Witness()}

    def load_state_dict(self, state):
        self.weights[:] = state["weights"]
        state["weights"] *= int(sys.argv[1])

def own_memory():
    memory = psutil.Process().memory_info()
    return (memory.rss - memory.shared) / SIZE

def fit(gang):
    gang.track(model=(model := Model()))
    print("memory", own_memory())
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            model.weights += 1
            if (gang.generation, gang.step) == (0, 2):
                print("memory", own_memory(), flush=True)
                os._exit(1)
    return int(model.weights.min())

print(json.dumps(dl.train(fit, dl.range(4), workers=1, checkpoint_every=1).values))
"""


def test_a_member_holds_no_copy_of_the_epochs_first_state_and_a_restart_unpacks_each_state_once(cluster):
    finished = cluster.run(UNPACKED, 1)
    before, after, _ = (float(line.split()[-1]) for line in finished.stdout.splitlines() if "memory" in line)
    assert after - before < 0.6
    assert (finished.stdout.count("unpacked"), last_line(finished)) == (2, [4])
    assert last_line(cluster.run(UNPACKED, 0)) == [4]  # Its `load_state_dict` spoils what it is given.
