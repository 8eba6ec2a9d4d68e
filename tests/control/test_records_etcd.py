"""Three controllers' records under real faults. Each test ends with a check of the whole history."""

import asyncio
import contextlib
import io
import os
import random
import signal
import ssl
import time
from pathlib import Path

import pytest
import requests

from drumline.control.records.etcd.client import EtcdClient
from drumline.control.records.etcd.rejoin import LONGEST_ABSENCE_S
from drumline.control.records.interface import ControllerPeer
from drumline.rpc.certificates import write_credentials
from tests.support.records_trio import IDS, TOKEN, Trio
from tests.support.waiting import wait_for


@pytest.fixture
def trio(tmp_path):
    with contextlib.closing(Trio(tmp_path)) as trio:
        trio.start(*IDS)
        trio.wait_until_whole()
        yield trio
        trio.check_history()


def others(*ids):
    return [id for id in IDS if id not in ids]


def call_etcd(trio, id, path, **body):
    credentials = write_credentials(trio.root / "tls", TOKEN, ["127.0.0.1"])
    address = ControllerPeer(id, trio.addresses[IDS.index(id)]).etcd_client_address
    return https(address, f"v3/{path}", credentials.authority, credentials[1:], body).json()


def https(address, path, verify, cert=None, body=None):
    with requests.Session() as session:
        session.trust_env = False
        return session.post(
            f"https://{address}/{path}", json=body or {}, verify=verify, cert=cert, timeout=30
        )


def member_id(trio, id):
    return call_etcd(trio, id, "maintenance/status")["header"]["member_id"]


def leave_one_behind(trio):
    """End with c0 and c1 down and alone in holding the last writes, and a backup of c1 from before them."""
    trio.back_up("c1")
    trio.wait_for_writes()
    trio.kill("c2")
    trio.wait_for_writes(20)
    trio.kill("c0", "c1")


def test_each_leader_in_turn_is_killed_and_returns(trio):
    for _ in range(3):
        leader = trio.wait_for_writes()
        trio.kill(leader)
        assert trio.wait_for_writes() != leader
        trio.start(leader)
        trio.wait_until_whole()


@pytest.mark.parametrize("send", [os.killpg, os.kill], ids=["with its member", "without its member"])
def test_a_paused_leader_is_replaced_and_cannot_write_when_it_wakes(trio, send):
    leader = trio.wait_for_writes()
    send(trio.hosts[leader].pid, signal.SIGSTOP)
    wait_for(lambda: trio.newest()["id"] != leader, "a successor")
    send(trio.hosts[leader].pid, signal.SIGCONT)
    wait_for(lambda: leader in [event["id"] for event in trio.events("lost")], "the old leader to notice")
    trio.wait_until_whole()


def test_a_leader_without_a_quorum_steps_down(trio):
    leader = trio.wait_for_writes()
    trio.signal(signal.SIGSTOP, *others(leader))
    wait_for(lambda: trio.events("lost"), "the term to end")
    trio.signal(signal.SIGCONT, *others(leader))
    trio.wait_until_whole()


@pytest.mark.parametrize("disk", ["empty", "copied back", "rolled back"])
def test_a_member_returns_without_its_writes_and_then_counts_for_a_quorum(trio, disk):
    trio.back_up("c1")
    trio.wait_for_writes(20)
    before = member_id(trio, "c1")
    trio.kill("c1")
    trio.wipe("c1") if disk == "empty" else trio.restore("c1", undetectably=disk == "rolled back")
    trio.start("c1")
    trio.wait_until_whole()
    assert disk == "rolled back" or member_id(trio, "c1") != before  # That may catch up in its old seat.
    trio.kill("c0")
    trio.wait_for_writes()


def test_all_three_restart_after_losing_power(trio):
    for _ in range(2):
        trio.kill(*IDS)
        trio.start(*IDS)
        trio.wait_until_whole()


@pytest.mark.parametrize("disk", ["empty", "old", "garbled log", "garbled database"])
def test_a_member_that_forgot_does_not_help_one_that_lags_to_win(trio, disk):
    leave_one_behind(trio)
    if disk == "empty":
        trio.wipe("c1")
    elif disk == "old":
        trio.restore("c1", undetectably=True)
    else:
        for path in Path(trio.root, "c1/etcd/member").glob("wal/*.wal" if "log" in disk else "snap/db"):
            path.write_bytes(random.Random(0).randbytes(65536))
    trio.start("c1", "c2")
    wait_for(lambda: len(trio.events("present", list(trio.hosts.items()))) >= 2, "both to start")
    time.sleep(3)  # A head start in which plain etcd elects c2.
    trio.start("c0")
    trio.wait_until_whole()


def test_with_a_restored_disk_two_wait_for_the_third_however_long(trio):
    leave_one_behind(trio)
    trio.restore("c1")
    terms = len(trio.events("leads"))
    trio.start("c1", "c2")
    trio.hosts["c2"].wait_for_output("waiting for c0, which may hold newer records")
    time.sleep(LONGEST_ABSENCE_S + 5)
    assert len(trio.events("leads")) == terms
    trio.start("c0")
    trio.wait_until_whole()


def test_two_with_their_own_disks_go_on_without_the_third(trio):
    leave_one_behind(trio)
    trio.start("c1", "c2")
    trio.wait_for_writes()
    trio.start("c0")
    trio.wait_until_whole()


def test_a_disk_is_lost_while_another_member_is_being_replaced(trio):
    removed = member_id(trio, "c2")
    trio.kill("c2")
    trio.wait_for_writes()
    assert len(call_etcd(trio, "c0", "cluster/member/remove", ID=removed)["members"]) == 2
    trio.wait_for_writes()
    trio.kill("c0")
    trio.wipe("c0")
    trio.start("c0", "c2")
    trio.wait_until_whole()


def test_every_etcd_port_refuses_a_client_without_the_token(trio):
    ours = write_credentials(trio.root / "tls", TOKEN, ["127.0.0.1"])
    theirs = write_credentials(trio.root / "other-tls", "another token", ["127.0.0.1"])
    peer = ControllerPeer("c0", trio.addresses[0])
    for address in (peer.etcd_client_address, peer.etcd_peer_address):
        assert https(address, "version", ours.authority, ours[1:]).status_code == 405  # It wants a GET.
        for cert in (None, theirs[1:]):
            with pytest.raises((requests.ConnectionError, ssl.SSLError)):
                https(address, "version", ours.authority, cert)
    trio.wait_for_writes()


def test_a_member_that_has_not_replayed_its_log_yet_has_no_seats(tmp_path, monkeypatch):
    answer = requests.Response()
    answer.raw = io.BytesIO(b"null\n")  # As etcd 3.4 answers for a few milliseconds after it starts.
    monkeypatch.setattr(requests.Session, "get", lambda *_, **__: answer)
    client = EtcdClient(
        ControllerPeer("c0", "127.0.0.1:7450"), write_credentials(tmp_path, TOKEN, ["127.0.0.1"])
    )
    assert asyncio.run(client.seats()) == {}


@pytest.mark.parametrize("seed", range(int(os.environ.get("RECORDS_FAULT_SEEDS", 1))))
def test_random_faults_that_strike_during_recoveries_too(trio, seed):
    rng = random.Random(seed)
    for _ in range(3):
        forgetful = rng.choice(IDS)
        trio.back_up(forgetful)
        fate = rng.choice([trio.wipe, lambda id: trio.restore(id, undetectably=True)])
        for _ in range(4):
            time.sleep(rng.uniform(0, 2.5))
            victims = rng.sample(IDS, rng.choice([1, 1, 2, 3]))
            if rng.random() < 0.25:
                trio.signal(signal.SIGSTOP, *victims)
                time.sleep(rng.uniform(0, 4))
                trio.signal(signal.SIGCONT, *victims)
                continue
            trio.kill(*victims)
            if fate and forgetful in victims:
                fate(forgetful)
                fate = None
            trio.start(*victims)
        trio.wait_until_whole()
