"""The notes by which a later attempt knows a job's writes, and the answers from above them."""

from pathlib import Path

import msgspec
from drumline.data.lake.other_writers import MeansNote
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.early_reads import Answer, AnswersNote
from drumline.data.reruns.held_rows import HeldNote
from drumline.data.reruns.queries import QueriesNote
from drumline.data.reruns.read_files import ReadFiles
from drumline.data.reruns.remote_reads import RemoteReadNote
from drumline.data.reruns.write_rules import Place, Step, WriteNote
from drumline.runtime.reruns import places
from drumline.runtime.reruns.children import ChildNote
from drumline.runtime.reruns.generators import Move
from drumline.runtime.reruns.once import OnceNote
from drumline.runtime.reruns.own_marks import LeftOutNote
from drumline.runtime.reruns.places import Round
from drumline.runtime.reruns.timeline import Entry
from drumline.runtime.reruns.uses import Uses
from drumline.training.reruns.notes import UsesNote

from drumline.control.schema import JobRecord
from drumline.data.io.receipts import GangMark, Receipt, Spread, receipt_at
from drumline.data.io.written_names import WriteId
from drumline.data.lake.states import SnapshotNote

PLACE = Place(("clean",), Step(7, 0, 12, 1, 1), Round("values", "counts", True), "lines")
NOTES = [
    WriteNote(
        folder="s3://logs/clean",
        tag="0123456789abcdef",
        kind="rewrite",
        place=PLACE,
        query="query",
        readings=[Reading("2027-01-08", 1799366400.0)],
        interval=Interval(1.0, 2.0),
        rows="rows",
        other_files="files",
        inputs=("listed", "versions"),
        order="order",
        has_functions=True,
        replaces_rows=True,
        is_programs=False,
        keys=("clean",),
        sources=["fedcba9876543210"],
        input_forms={"form"},
        content="0123456789abcdef",
        starts_over=True,
        finished=True,
        uses=b"uses",
    ),
    AnswersNote("0123456789abcdef", [Answer("question", PLACE, {"form"}, b"pickled")]),
]
WITH_PROOFS = msgspec.structs.replace(
    NOTES[0],
    height=3,
    above="above",
    outside={"outside"},
    is_input_old=True,
    keeps_rows=True,
    table_before="before",
    is_table_unread=True,
    by_row=["added", "whole"],
    newest_ns=1799366400 * 10**9,
    completes="fedcba9876543210",
)


def test_the_notes_of_writes_open_whole():
    stored = Path(__file__).with_name("write-notes-2.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=list[WriteNote | AnswersNote]) == NOTES


def test_what_tells_a_repeat_from_another_write_opens_whole():
    stored = Path(__file__).with_name("write-notes-2-proofs.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=WriteNote) == WITH_PROOFS


def test_the_note_of_files_that_were_left_out_opens_whole():
    stored = Path(__file__).with_name("left-out-note-1.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=LeftOutNote) == LeftOutNote("/table", ["/in/b.parquet"])


def test_a_gangs_receipt_is_read_from_its_name():
    name = ".drumline-receipt-000007-512-1-0123456789abcdef-13-a1_b2_c3.4.9f8e7d6c"
    mark = GangMark("a1_b2_c3", 13)
    receipt = Receipt(7, "/table", 512, WriteId("0123456789abcdef", 1), mark, Spread(4, "9f8e7d6c"))
    assert receipt_at(f"/table/{name}") == receipt and receipt.name == name
    assert (mark.moment, mark.place, mark.proof) == ("a1", ["a1", "b2"], "c3")


NOTES_OF_0_7 = [
    msgspec.structs.replace(
        WITH_PROOFS, exact="exact", steps={"a"}, added_steps={"b"}, read=ReadFiles(["/in"], b"mark", "all", 7)
    ),
    OnceNote("trial", b"pickle", {}, {"random": Move("before", b"after")}, "above"),
    SnapshotNote("0123456789abcdef", 1, "42:3", 6.0, is_watched=True),
    MeansNote({"table"}),
    LeftOutNote("/table", ["/in/b.parquet"], 6.0),
    QueriesNote(5, writes=["0123456789abcdef"]),
]


def test_what_release_0_7_0_added_opens_whole():
    stored = Path(__file__).with_name("job-notes-0.7.bin").read_bytes()
    kinds = WriteNote | OnceNote | SnapshotNote | MeansNote | LeftOutNote | QueriesNote
    assert msgspec.msgpack.decode(stored, type=list[kinds]) == NOTES_OF_0_7


ORDERED_NOTES = [
    msgspec.structs.replace(
        NOTES_OF_0_7[0],
        sequence=["reader", "b", "a"],
        new_variables={"batch"},
        listed=ReadFiles(["/in"], b"mark", "all", 7),
    ),
    Entry("m", 4, "open", (), places.Place((), (), PLACE.round, 3, "above", exact="exact", has_list=True)),
    UsesNote(5, Uses(has_connected=True)),
]


def test_the_order_of_steps_and_the_exact_round_open_whole():
    stored = Path(__file__).with_name("job-notes-0.7-order.bin").read_bytes()
    found = msgspec.msgpack.decode(stored, type=list[WriteNote | Entry | UsesNote])
    assert list(map(msgspec.structs.astuple, found)) == list(map(msgspec.structs.astuple, ORDERED_NOTES))


CHILDRENS_NOTES = (
    ChildNote("/table", "0123456789abcdef", "rows", 1, (20, 30), b"files"),
    OnceNote("key", b"result", span=(1, 10, 40)),
    RemoteReadNote(5, "s3://bucket/table"),
    HeldNote(PLACE, 7, 6.0, ReadFiles(["/in"], b"mark", "all", 7)),
    places.Place((), (), PLACE.round, is_counted=True),
    JobRecord("j2", "key", "child.py", None, loaded={"r1": 0}),
)


def test_the_notes_of_children_and_of_held_rows_open_whole():
    stored = Path(__file__).with_name("job-notes-0.7-children.bin").read_bytes()
    kinds = tuple[ChildNote, OnceNote, RemoteReadNote, HeldNote, places.Place, JobRecord]
    assert msgspec.msgpack.decode(stored, type=kinds) == CHILDRENS_NOTES


def test_the_folders_of_an_unfinished_runs_queries_open_whole():
    stored = Path(__file__).with_name("job-notes-0.7-folders.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=QueriesNote) == QueriesNote(5, folders=["/in"])
