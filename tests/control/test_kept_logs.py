"""The controller's copy of programs' output."""

from drumline.control.jobs import kept_logs
from drumline.control.machine import schema
from drumline.control.machine.outbox import Outbox
from drumline.node.programs import program_log
from drumline.protocol.insight_messages import NoteOutput
from drumline.protocol.node_messages import LogChunk, ReadLog
from drumline.protocol.types import Caller

FIRST, SECOND = Caller("j1", 0), Caller("j1", 1)


class Leader:
    def __init__(self, stored):
        self.stored, self.outbox = stored, Outbox(0, schema.ClusterRecord("c"))
        self.logs = kept_logs.KeptLogs(self.outbox, schema.load(stored, schema.OutputRecord))

    def note(self, caller, offset, data):
        self.logs.note(NoteOutput(caller, LogChunk(offset, data)))

    def read(self, caller):
        text, offset = b"", 0
        while (chunk := self.logs.read(ReadLog(caller, offset))).data:
            text += b"~" * (chunk.offset > offset) + chunk.data
            offset = chunk.offset + len(chunk.data)
        return text

    def successor(self):
        while writes := self.outbox.drain():
            self.stored |= writes[0].changes
            self.outbox.written(0)
        return Leader({key: value for key, value in self.stored.items() if value})


def test_repeats_are_dropped_and_gaps_show_after_a_change_of_leader():
    leader = Leader({})
    for offset, data in (0, b"ab"), (0, b"ab"), (0, b"abcd"):
        leader.note(FIRST, offset, data)
    leader = leader.successor()
    leader.note(SECOND, 0, b"again")
    for offset, data in (2, b"cdef"), (100, b"z"):
        leader.note(FIRST, offset, data)
    leader = leader.successor()
    assert (leader.read(FIRST), leader.read(SECOND)) == (b"abcdef~z", b"again")
    leader.logs.forget("j1")
    assert not leader.successor().stored


def test_a_flood_keeps_its_end_and_spares_other_jobs():
    leader, size = Leader({}), 2**18
    leader.note(Caller("j0", 0), 0, b"quiet")
    for turn in range(100):
        leader.note(FIRST, turn * size, bytes([turn]) * size)
    leader = leader.successor()
    assert leader.read(FIRST) == b"~" + b"".join(bytes([turn]) * size for turn in range(96, 100))
    assert leader.read(Caller("j0", 0)) == b"quiet"
    for job in range(2, 100):
        leader.note(Caller(f"j{job}", 0), 0, bytes(size))
    assert sum(map(len, leader.successor().stored.values())) < 1.01 * kept_logs.BYTES_IN_ALL


def test_the_newest_output_is_read_across_a_logs_files(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "FILE_BYTES", 4)
    program_log.write_whole(log := tmp_path / "j1.0.out", b"abcdef")
    assert program_log.read_newest(log, 1, 100) == LogChunk(1, b"bcdef")
    assert program_log.read_newest(log, 1, 3) == LogChunk(3, b"def")
    assert program_log.read_newest(log, 6, 3) == LogChunk(6, b"")
