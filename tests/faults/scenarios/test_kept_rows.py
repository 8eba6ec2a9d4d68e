"""Rows that stay on their members' machines: little crosses the network twice, and losses change nothing."""

import inspect
import json

import pytest

from tests.faults.scenarios.gates import Gates

ROW_BYTES, ROWS = 256, 400_000
PROGRAM = f"""
    import json, os, sys
    import numpy as np, psutil, xxhash
    import drumline as dl
    from drumline.data.scheduler.scheduler import Scheduler
    from gates import Gates

    gates = Gates(os.getcwd())

    def copied(self, node, stage, *rest, record=Scheduler.copied):
        record(self, node, stage, *rest)
        if len(stage.seconds) == len(stage.needs):
            print("all are copied", flush=True)

    Scheduler.copied = copied

    def widen(frame):  # Half of each number is noise, so the rows compress about twofold.
        noise = np.random.default_rng(frame["id"][0]).integers(0, 2**32, (frame.height, 31))
        return frame.with_columns(x=noise)

    def received():
        links = psutil.net_io_counters(pernic=True)
        return sum(counts.bytes_recv for name, counts in links.items() if name != "lo")

    def fit(gang):
        digests, ids, marks = [], [[] for _ in range(4)], []
        gang.track(digests=digests, ids=ids)
        for epoch in gang.epochs(4):
            for batch in epoch.batches(2000):
                digests.append(xxhash.xxh3_64_intdigest(batch["x"]))
                ids[epoch.index].append(batch["id"])
                if gang.step == 150:
                    gates.pass_through("second epoch")
            if sys.argv[1] == "1":  # Replicas must have the same state.
                marks.append(received())
        return digests, [np.concatenate(each) for each in ids], marks

    data = dl.range({ROWS}, blocks=32).map_batches(widen)
    result = dl.train(fit, data, workers=2, replicas=int(sys.argv[1]), checkpoint_every=10**6)
    digests, ids, marks = zip(*result.values)
    assert all((np.sort(np.concatenate(each)) == np.arange({ROWS})).all() for each in zip(*ids))
    print(json.dumps([digests, sum(each[-1] - each[-3] for each in marks if each)]))
"""


@pytest.mark.parametrize("replicas", [1, 2])
@pytest.mark.parametrize("holds_a_member", [False, True])
def test_later_epochs_read_little_and_a_lost_machine_changes_no_batch(make_hosts, holds_a_member, replicas):
    hosts = make_hosts(nodes=4, slots=1, memory="256MB")
    hosts.write(inspect.getsource(inspect.getmodule(Gates)), "gates.py")
    clean, in_two_epochs = json.loads(hosts.run(PROGRAM, "1").stdout.splitlines()[-1])
    assert in_two_epochs < 2 * ROWS * ROW_BYTES / 10

    (gates := Gates(hosts.work)).shut("second epoch")
    program = hosts.start(PROGRAM, str(replicas))
    [gang] = hosts.wait_for_status(
        lambda now: gates.waiting("second epoch") and [g for g in now["gangs"] if g["state"] == "running"]
    )
    busy = {member["node"] for member in gang["members"]}
    if replicas > 1:
        program.wait_for_output("all are copied")
    hosts.wipe(min(busy if holds_a_member else {"n0", "n1", "n2", "n3"} - busy))
    gates.open("second epoch")
    assert json.loads(program.wait(check=True).stdout.splitlines()[-1])[0] == clean
    if replicas > 1:
        assert not any(stage["redone_tasks"] for job in hosts.status()["jobs"] for stage in job["stages"])
    else:
        assert "all are copied" not in program.stdout
