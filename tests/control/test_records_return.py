"""A controller of three comes back with its own files."""

import re

from drumline.control.records.etcd.member import FAILED_STARTS_FOR_DAMAGE
from tests.control.test_records_etcd import call_etcd, member_id, trio  # noqa: F401
from tests.support.records_trio import IDS
from tests.support.waiting import wait_for

HEAD = "ZHJ1bWxpbmUvaGVhZA=="


def edit_database(trio, id, pattern, change):  # noqa: F811
    database = trio.root / id / "etcd/member/snap/db"
    edited, count = re.subn(pattern, lambda found: change(found[0]), database.read_bytes(), flags=re.DOTALL)
    assert count
    database.write_bytes(edited)


def assert_all_take_writes(trio):  # noqa: F811
    trio.wait_until_whole()
    before = {id: call_etcd(trio, id, "kv/range", key=HEAD)["kvs"] for id in IDS}
    trio.wait_for_writes()
    assert all(call_etcd(trio, id, "kv/range", key=HEAD)["kvs"] != before[id] for id in IDS)


def test_it_keeps_its_seat(trio):  # noqa: F811
    before = member_id(trio, "c2")
    trio.kill("c2")
    trio.start("c2")
    trio.wait_until_whole()
    assert member_id(trio, "c2") == before


def test_another_may_be_lost_for_good_just_as_it_rejoins(trio):  # noqa: F811
    trio.kill("c2")
    trio.wait_for_writes()
    trio.start("c2")
    wait_for(lambda: "rejoining" in trio.hosts["c2"].stderr, "c2 to rejoin")
    wait_for(lambda: "own files" in trio.hosts["c2"].stderr or (trio.root / "c2/etcd-replaced").exists())
    trio.kill("c1")
    trio.wait_for_writes()


def test_it_is_replaced_if_the_others_have_started_anew_without_it(trio):  # noqa: F811
    """They may have been put back to an older history, with which its log would be mixed."""
    before = member_id(trio, "c2")
    trio.kill("c2")
    trio.kill("c1")
    trio.start("c1")
    wait_for(lambda: "no quorum is running" in trio.hosts["c1"].stderr, "c1 to start")
    trio.wait_for_writes()
    trio.start("c2")
    trio.wait_until_whole()
    assert member_id(trio, "c2") != before


def test_a_changed_bit_in_the_revision_of_its_head_does_not_part_it_from_the_others(trio):  # noqa: F811
    trio.wait_for_writes(20)
    before = member_id(trio, "c2")
    trio.kill("c2")
    edit_database(
        trio, "c2", rb"\x0ddrumline/head\x10\x02\x18.", lambda old: old[:-1] + bytes([old[-1] ^ 64])
    )
    trio.start("c2")
    assert_all_take_writes(trio)
    assert member_id(trio, "c2") == before


def test_it_is_replaced_if_its_database_has_skipped_writes(trio):  # noqa: F811
    def later(old):
        return old[:-8] + (int.from_bytes(old[-8:]) + 20).to_bytes(8)

    trio.wait_for_writes(20)
    trio.kill("c2")
    edit_database(trio, "c2", rb"consistent_index.{8}", later)
    trio.wait_for_writes(50)
    trio.start("c2")
    assert_all_take_writes(trio)


def test_starts_that_failed_for_a_while_are_tried_again_while_the_third_is_away(trio):  # noqa: F811
    trio.kill("c0")
    trio.wait_for_writes()
    trio.kill("c2")
    database = trio.root / "c2/etcd/member/snap/db"
    kept = database.rename(trio.root / "db")
    database.mkdir()  # etcd ends as it does on a full disk.
    trio.start("c2")
    wait_for(
        lambda: trio.hosts["c2"].stderr.count("etcd has ended") >= FAILED_STARTS_FOR_DAMAGE, "failed starts"
    )
    database.rmdir()
    kept.rename(database)
    trio.wait_for_writes()


def test_all_keep_their_seats_through_a_power_cut(trio):  # noqa: F811
    """Until it is promoted, the loss of another leaves two sound controllers with no quorum."""
    before = [member_id(trio, id) for id in IDS]
    trio.kill(*IDS)
    trio.start(*IDS)
    trio.wait_until_whole()
    assert [member_id(trio, id) for id in IDS] == before


def test_revisions_do_not_follow_a_changed_bit_in_its_own_count(trio):  # noqa: F811
    """Nodes would take the next leader's records for old."""
    trio.wait_for_writes(20)
    trio.kill("c2")
    pattern = rb"\0{5}..._\0{7}.\x0a\x0ddrumline/head"
    newest = max(re.findall(pattern, (trio.root / "c2/etcd/member/snap/db").read_bytes(), re.DOTALL))
    edit_database(trio, "c2", re.escape(newest), lambda old: old[:5] + b"\1" + old[6:])
    trio.start("c2")
    while (leader := trio.wait_until_whole()) != "c2":
        call_etcd(trio, leader, "maintenance/transfer-leadership", targetID=member_id(trio, "c2"))
        trio.kill(leader)
        trio.wait_for_writes()
        trio.start(leader)
    assert max(event["revision"] for event in trio.events("saved")) < 2**16
