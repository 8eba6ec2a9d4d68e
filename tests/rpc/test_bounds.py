"""What a daemon that runs for months must not let grow."""

import socket

from drumline.rpc.idle import IdleSockets
from drumline.storage.object_reader import ObjectReader
from drumline.system.daemons import MAX_LOG_BYTES, allow_many_files, trim_log


def test_an_idle_socket_whose_peer_has_gone_is_closed_though_nobody_asks_for_it():
    idle, (stale, gone), (sound, peer) = IdleSockets(), socket.socketpair(), socket.socketpair()
    idle.give("old", stale)
    idle.give("live", sound)
    gone.close()
    assert idle.take("new") is None
    assert stale.fileno() == -1
    with sound, peer:
        assert idle.take("live") is sound


def test_a_full_log_keeps_its_newest_whole_lines_and_its_writer(tmp_path):
    with open(path := tmp_path / "log", "ab", buffering=0) as writer:
        writer.write(b"".join(b"%d\n" % number for number in range(500_000)))
        trim_log(str(path))
        writer.write(b"500000\n")
    numbers = [int(line) for line in path.read_text().splitlines()]
    assert numbers == list(range(numbers[0], 500_001))
    assert MAX_LOG_BYTES / 3 < path.stat().st_size < MAX_LOG_BYTES


def test_a_reader_keeps_a_socket_for_each_of_300_stores():
    allow_many_files()
    idle, pairs = ObjectReader(b"key")._sources, [socket.socketpair() for _ in range(300)]
    for store, (ours, _) in enumerate(pairs):
        idle.give(str(store), ours)
    assert [idle.take(str(store)) for store in range(300)] == [ours for ours, _ in pairs]
    for pair in pairs:
        for sock in pair:
            sock.close()
