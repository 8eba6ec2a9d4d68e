"""What both stores promise, and what is particular to SQLite."""

import asyncio
import contextlib
import errno
import sqlite3
import time

import pytest
import requests

from drumline.control.records import open_records
from drumline.control.records.etcd.client import EtcdClient, EtcdError
from drumline.control.records.etcd.process import EtcdProcess
from drumline.control.records.etcd.term import QUORUM_TIMEOUT_S
from drumline.control.records.etcd.wal import read_log_end
from drumline.control.records.interface import (
    MAX_BYTES_PER_WRITE,
    MAX_KEYS_PER_WRITE,
    ControllerPeer,
    RecordsError,
    TermLostError,
)
from drumline.launch import ports

both_stores = pytest.mark.parametrize("controllers", [1, 3], ids=["sqlite", "etcd"])


@contextlib.asynccontextmanager
async def leading(root, controllers=1):
    """Yield the first leader's records and term. The others vote, and campaign no more."""
    addresses = ports.choose_addresses(controllers)
    peers = [ControllerPeer(f"c{index}", address) for index, address in enumerate(addresses)]
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(ports.claim(addresses))
        opened = []
        for peer in peers:
            opened.append(
                await open_records(
                    peer.id, root / peer.id, peers if controllers > 1 else [], "127.0.0.1", "token"
                )
            )
            stack.push_async_callback(opened[-1].close)
        campaigns = {asyncio.create_task(records.campaign()): records for records in opened}
        done, pending = await asyncio.wait(campaigns, return_when=asyncio.FIRST_COMPLETED)
        for campaign in pending:
            campaign.cancel()
        winner = done.pop()
        yield campaigns[winner], winner.result()


@both_stores
def test_writes_apply_in_order_and_outlast_their_term(tmp_path, controllers):
    async def scenario():
        async with leading(tmp_path, controllers) as (records, first):
            assert await first.load() == {}
            start = first.revision
            writes = [first.write({"a": b"%d" % n, "b/é": b"\0\xff", "c": b"x"}) for n in range(20)]
            revisions = await asyncio.gather(*writes, first.write({"c": None, "d": b"", "absent": None}))
            assert [start, *revisions] == sorted({start, *revisions})
            assert first.revision == revisions[-1]

            second = await records.campaign()
            assert second.number > first.number and second.revision > first.revision
            assert first.lost.is_set()
            with pytest.raises(TermLostError):
                await first.write({"a": b"stale"})
            assert await second.load() == {"a": b"19", "b/é": b"\0\xff", "d": b""}

    asyncio.run(scenario())


@both_stores
def test_the_largest_writes_work_and_larger_ones_are_refused(tmp_path, controllers):
    async def scenario():
        async with leading(tmp_path, controllers) as (_, term):
            value = bytes(MAX_BYTES_PER_WRITE // MAX_KEYS_PER_WRITE - 10)
            for batch in range(6):  # In all, more than gRPC's usual limit for one answer.
                await term.write({f"{batch}/{n}": value for n in range(MAX_KEYS_PER_WRITE)})
            for changes in ({"a": bytes(MAX_BYTES_PER_WRITE)}, dict.fromkeys(map(str, range(101)), b"")):
                with pytest.raises(ValueError, match="over the limit"):
                    await term.write(changes)
            assert list((await term.load()).values()) == [value] * 6 * MAX_KEYS_PER_WRITE

    asyncio.run(scenario())


@both_stores
def test_a_cancelled_write_still_runs_before_the_next(tmp_path, controllers):
    async def scenario():
        async with leading(tmp_path, controllers) as (_, term):
            writing = asyncio.create_task(term.write({"a": b"1", "b": b"1"}))
            await asyncio.sleep(0)
            writing.cancel()
            await term.write({"b": b"2"})
            assert await term.load() == {"a": b"1", "b": b"2"}

    asyncio.run(scenario())


def test_a_write_whose_answer_is_lost_is_applied_once_and_its_late_copy_never(tmp_path, monkeypatch):
    async def scenario():
        async with leading(tmp_path, 3) as (_, term):
            send, sent = EtcdClient.change_if, []

            async def lose_first_answer(*arguments):
                sent.append(arguments)
                answer = await send(*arguments)
                if len(sent) == 1:
                    raise EtcdError("timed out")
                return answer

            monkeypatch.setattr(EtcdClient, "change_if", lose_first_answer)
            before = term.revision
            assert await term.write({"a": b"1"}) == before + 1
            await term.write({"a": b"2"})
            await send(*sent[0])
            assert await term.load() == {"a": b"2"}

    asyncio.run(scenario())


def test_records_of_any_number_and_size_load_through_a_gateway_that_limits_answers(tmp_path, monkeypatch):
    post = requests.Session.post

    def limit_answers(*arguments, **options):  # As etcd 3.4.16 does, at a quarter of its limit.
        if len((answer := post(*arguments, **options)).content) > 2**20:
            answer.status_code, answer.encoding = 429, "utf-8"
            answer._content = b'{"error":"grpc: received message larger than max","code":8}'
        return answer

    async def scenario():
        async with leading(tmp_path, 3) as (_, term):
            monkeypatch.setattr(requests.Session, "post", limit_answers)
            writes = [{f"a{batch}/{n}": b"%d" % n for n in range(100)} for batch in range(12)]
            writes += [{f"b{n}": bytes([n]) * 500_000} for n in range(3)]
            for changes in writes:
                await term.write(changes)
            assert await term.load() == {key: value for changes in writes for key, value in changes.items()}

    asyncio.run(scenario())


def test_a_slow_write_is_waited_for_and_sent_again_only_a_few_times(tmp_path, monkeypatch):
    post, sent = requests.Session.post, []

    def answer_late(session, url, *, timeout, **options):
        if not url.endswith("kv/txn"):
            return post(session, url, timeout=timeout, **options)
        sent.append(url)
        answer = post(session, url, timeout=timeout, **options)
        time.sleep(min(timeout, QUORUM_TIMEOUT_S + 1))
        if timeout < QUORUM_TIMEOUT_S + 1:
            raise requests.ReadTimeout
        return answer

    async def scenario():
        async with leading(tmp_path, 3) as (_, term):
            monkeypatch.setattr(requests.Session, "post", answer_late)
            before = term.revision
            assert await term.write({"a": b"1"}) == before + 1
            assert await term.load() == {"a": b"1"}

    asyncio.run(scenario())
    assert len(sent) <= 3


def test_a_write_that_is_never_answered_is_sent_again(tmp_path, monkeypatch):
    async def scenario():
        async with leading(tmp_path, 3) as (_, term):
            send = EtcdClient.change_if

            async def drop_one(*_):
                monkeypatch.setattr(EtcdClient, "change_if", send)
                await asyncio.Event().wait()

            monkeypatch.setattr(EtcdClient, "change_if", drop_one)
            await term.write({"a": b"1"})
            assert await term.load() == {"a": b"1"}

    asyncio.run(scenario())


def test_a_logs_end_is_read_from_disk_across_segments_and_past_a_torn_record(tmp_path):
    async def scenario():
        async with leading(tmp_path, 3) as (_, term):
            data_dir, ends = tmp_path / "c0" / "etcd", []
            while len(list(data_dir.glob("member/wal/*.wal"))) < 2:
                await term.write({"a": bytes(MAX_BYTES_PER_WRITE - 1)})
            for _ in range(2):
                least = ends[0].index + 1 if ends else term.revision
                async with asyncio.timeout(60):  # c0 may be the one member that a write does not wait for.
                    while (end := await asyncio.to_thread(read_log_end, data_dir)).index < least:
                        await asyncio.sleep(0.05)
                ends.append(end)
                await term.write({"a": b"small"})
            return ends, term.revision

    (before, after), revision = asyncio.run(scenario())
    assert after.index > before.index >= revision - 2 and after.member_id == before.member_id

    last = max(tmp_path.glob("c0/etcd/member/wal/*.wal"))
    whole = read_log_end(tmp_path / "c0" / "etcd")
    last.write_bytes(last.read_bytes().rstrip(b"\0")[:-3])
    assert whole.index - 1 <= read_log_end(tmp_path / "c0" / "etcd").index <= whole.index


def test_terms_and_records_outlast_the_process_and_fence_an_older_one(tmp_path):
    async def scenario():
        async with leading(tmp_path) as (_, old):
            await old.write({"a": b"1"})
            async with leading(tmp_path) as (_, new):
                assert new.number == old.number + 1
                with pytest.raises(TermLostError):
                    await old.write({"a": b"stale"})
                assert old.lost.is_set()
                assert await new.load() == {"a": b"1"}

    asyncio.run(scenario())


def test_an_unknown_format_is_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "records.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(RecordsError, match="has format 99"):
        asyncio.run(open_records("c0", tmp_path, [], "127.0.0.1", "token"))


@pytest.mark.parametrize("text", [b"the key", b"the value"])
def test_one_changed_bit_in_a_lone_controllers_records_is_refused(tmp_path, text):
    async def serve():
        async with leading(tmp_path) as (_, term):
            await term.load()
            await term.write({"the key": b"the value"})

    asyncio.run(serve())
    path = tmp_path / "c0/records.sqlite"
    path.write_bytes(path.read_bytes().replace(text, b"u" + text[1:]))
    with pytest.raises(RecordsError, match="is damaged"):
        asyncio.run(serve())


def test_records_that_an_earlier_release_has_written_since_are_not_taken_for_damaged(tmp_path):
    async def serve():
        async with leading(tmp_path) as (_, term):
            stored = await term.load()
            await term.write({"a": b"1"})
            return stored

    asyncio.run(serve())
    with contextlib.closing(sqlite3.connect(tmp_path / "c0/records.sqlite")) as database, database:
        database.execute("REPLACE INTO records VALUES ('b', x'32')")
        database.execute("UPDATE counters SET revision = revision + 1")
    assert asyncio.run(serve()) == {"a": b"1", "b": b"2"}


def test_a_garbled_file_is_refused(tmp_path):
    (tmp_path / "records.sqlite").write_bytes(b"not a database" * 100)
    with pytest.raises(RecordsError, match="cannot open the records"):
        asyncio.run(open_records("c0", tmp_path, [], "127.0.0.1", "token"))


def test_three_controllers_do_not_start_afresh_beside_a_lone_ones_records(tmp_path):
    (tmp_path / "records.sqlite").touch()
    with pytest.raises(RecordsError, match="a lone controller"):
        asyncio.run(open_records("c0", tmp_path, [ControllerPeer("c0", "127.0.0.1:1")], "127.0.0.1", "token"))


def test_a_seal_that_a_full_disk_refused_is_written_once_there_is_room(tmp_path, monkeypatch):
    def refuse(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def scenario():
        monkeypatch.setattr(EtcdProcess, "seal", refuse)
        async with leading(tmp_path, 3):
            assert not list(tmp_path.glob("**/etcd/seal"))
            monkeypatch.undo()
            async with asyncio.timeout(60):
                while len(list(tmp_path.glob("**/etcd/seal"))) < 3:
                    await asyncio.sleep(0.05)

    asyncio.run(scenario())
