"""A gang that spans machines reduces through relays, and makes batches in the middle of its collectives."""

import pytest

from tests.training.test_machine_loss import held_gang, result_of

# Its arguments are whether to use hubs, whether rows have text, and a file that rank 0 waits for at step 25.
PROGRAM = """
    import functools, json, os, sys, time, zlib
    import numpy as np
    import polars as pl
    import drumline as dl
    from drumline.training import api
    from drumline.training.collectives import group
    from drumline.training.loader import batches, service

    has_hubs, has_text, gate = sys.argv[1] == "True", sys.argv[2] == "True", sys.argv[3:]

    class FarMember(api.Member):
        def introduce(self):
            peer, pid = super().introduce()
            return group.Peer(peer.address, peer.node, host=peer.node), pid

    if has_hubs:
        api.Member = FarMember
    service.Rules = functools.partial(service.Rules, buffer_bytes=1500, ranges_per_buffer=4)  # Reads pair.

    def rows(count):
        ids = dl.range(count, blocks=12)
        return ids.with_columns(text=pl.format("row {}", pl.col("id") ** 2)) if has_text else ids

    def digest(batch):
        return zlib.crc32(repr({name: values.tolist() for name, values in batch.items()}).encode())

    def fit(gang):
        state, prepared = np.zeros(4), 0
        gang.track(state=state)

        def use(batch):
            assert gang.batch_rows == len(batch["id"])
            mine = [len(batch["id"]), batch["id"].sum(), digest(batch), np.random.random()]
            state[2:] *= 0.99
            state[:] += gang.all_reduce(np.array(mine))
            assert digest(batch) == mine[2], "making the next batch changed this one"

        def validate(most):
            for count, batch in enumerate(gang.validation(23)):
                use(batch)
                if count == most:
                    break

        if has_hubs:  # So a batch is made early only during a wait for the network.
            batches.MOST_AT_ONCE = 1
        for epoch in gang.epochs(4):
            for batch in epoch.batches(37):
                if gate and gang.step == 25 and gang.rank == 0:
                    print("holding", flush=True)
                    while not os.path.exists(gate[0]):
                        time.sleep(0.02)
                use(batch)
                prepared += bool(gang._parts.rows.loaders["data"]._batches._made)
                if gang.step % 17 == 3:
                    validate(most=gang.step % 3)
                    state[3] += sum(gang.all_gather(digest(batch))) / gang.broadcast(gang.rank + 1, root=5)
                if (epoch.index, gang.step) in [(1, 100), (2, 167)]:  # Mid-epoch, and at the last batch.
                    break
            validate(most=None)
        assert isinstance(gang._group.exchange, group.RelayExchange) == has_hubs and prepared
        return state.tolist()

    options = {"workers": 8, "name": "run", "checkpoint_every": 10}
    result = dl.train(fit, rows(20_001), validation=rows(3_001), **options)
    print(json.dumps(dict(values=result.values, steps=result.steps, generations=result.generations)))
"""


@pytest.mark.parametrize("has_text", [False, True])
def test_hubs_change_no_bit_even_when_a_node_is_killed(make_cluster, has_text):
    cluster = make_cluster(nodes=5, slots=2)
    plain = result_of(cluster.start(PROGRAM, False, has_text))
    assert plain["steps"] == 167 + 68
    assert result_of(cluster.start(PROGRAM, True, has_text)) == plain

    program = cluster.start(PROGRAM, True, has_text, gate := cluster.work / "go")
    program.wait_for_output("holding")
    cluster.kill(held_gang(cluster)["members"][-1]["node"])
    gate.touch()
    result = result_of(program)
    assert (result["values"], result["steps"]) == (plain["values"], plain["steps"])
    assert "restarts from step 20" in program.stderr
