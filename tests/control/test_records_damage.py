"""One of three controllers has wrong records, or a wrong address, and etcd itself sees nothing amiss."""

import asyncio
import base64
import contextlib
import itertools
import shutil

import pytest

from drumline.control.records.digests import DamagedError
from drumline.control.records.etcd.rejoin import History
from drumline.control.records.etcd.term import Head
from drumline.errors import ClusterUnavailableError
from drumline.launch import ports
from drumline.protocol.leader_link import LeaderLink
from tests.control.test_records_etcd import call_etcd, member_id, trio  # noqa: F401
from tests.support.records_trio import IDS
from tests.support.waiting import wait_for

LOAD = "import drumline as dl; print(dl.load_checkpoint('model').step)"
TRAIN = """
    import drumline as dl

    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                pass

    dl.train(fit, dl.range(10), workers=1, name="model")
"""


def test_every_changed_bit_of_the_head_is_noticed_or_harmless():
    written = (head := Head(leader="c0", term=3, writes=7, digest="ab", history=History("ours"))).encode()
    for at, bit in itertools.product(range(len(written)), range(8)):
        with contextlib.suppress(DamagedError):
            assert Head.of(written[:at] + bytes([written[at] ^ 1 << bit]) + written[at + 1 :]) == head


def test_a_member_whose_database_has_a_changed_bit_is_replaced(trio):  # noqa: F811
    text, flipped = b"records/twin", b"records/twio"
    trio.wait_for_writes(50)
    before = member_id(trio, "c0")
    trio.kill("c1", "c2")  # So that c0 has the longest log, or is the first among equals, and starts first.
    wait_for(lambda: not trio.events("leads", [("c0", trio.hosts["c0"])]) or trio.events("lost"))
    trio.kill("c0")
    database = trio.root / "c0/etcd/member/snap/db"
    assert text in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(text, flipped))
    trio.start(*IDS)
    trio.wait_until_whole()
    assert member_id(trio, "c0") != before
    for id in IDS:
        found = call_etcd(trio, id, "kv/range", key="AA==", range_end="AA==")["kvs"]
        assert not any(
            flipped in base64.b64decode(each[field]) for each in found for field in ("key", "value")
        )


def test_a_learner_that_was_left_at_a_wrong_address_keeps_no_controller_out(trio):  # noqa: F811
    trio.kill("c2")
    trio.wait_for_writes()
    added = call_etcd(trio, "c0", "cluster/member/add", peerURLs=["https://127.0.0.1:1"], isLearner=True)
    assert len(added["members"]) == 4
    trio.wipe("c2")  # So that it must join as a learner.
    trio.start("c2")
    trio.wait_until_whole()


def test_the_newest_folders_may_be_put_back_one_at_a_time(make_cluster):
    cluster = make_cluster(nodes=2, controllers=3)
    cluster.run(TRAIN)
    cluster.kill(*IDS)
    volumes = {id: cluster.disk(id).rename(cluster.work / id) for id in IDS}
    cluster.cli("up", check=False)
    wait_for(lambda: "newest folder back" in cluster.cli("status", check=False).stderr, "the verdict")
    for id in IDS:
        cluster.kill(id)
        shutil.rmtree(cluster.disk(id))
        volumes[id].rename(cluster.disk(id))
        starting = cluster.start_cli("up")
        if id != IDS[-1]:
            wait_for(lambda id=id: "are another cluster's" in cluster.log(id), f"{id} to stay out")
            starting.kill()
    starting.wait()
    assert cluster.run(LOAD).stdout == "2\n"


def test_a_lone_controller_does_not_answer_for_three(make_cluster):
    cluster = make_cluster(nodes=1)

    async def ask():
        link = LeaderLink([cluster.address, *ports.choose_addresses(2)], cluster.token.encode())
        with contextlib.closing(link):
            await link.wait(timeout_s=2)

    with pytest.raises(ClusterUnavailableError):
        asyncio.run(ask())


def test_a_promotion_outlasts_a_power_cut_of_an_idle_cluster(make_cluster):
    cluster = make_cluster(nodes=1, controllers=3)
    away, restarted = sorted(set(IDS) - {leader := cluster.leader()})
    cluster.kill(restarted)
    shutil.rmtree(cluster.disk(restarted))  # So that it must join as a learner.
    cluster.up()
    cluster.kill(*IDS)
    shutil.rmtree(cluster.disk(away))
    cluster.disk(away).touch()  # So that it cannot start.
    cluster.cli("up", check=False)
    wait_for(lambda: not cluster.cli("jobs", check=False).returncode, f"{leader} and {restarted} to serve")
    cluster.disk(away).unlink()
