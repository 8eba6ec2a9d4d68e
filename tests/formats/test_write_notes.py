"""The notes by which a later attempt knows a job's writes, and the answers from above them."""

from pathlib import Path

import msgspec

from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.early_reads import Answer, AnswersNote
from drumline.data.reruns.write_rules import Place, Step, WriteNote
from drumline.runtime.reruns.places import Round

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


def test_the_notes_of_writes_open_whole():
    stored = Path(__file__).with_name("write-notes-2.bin").read_bytes()
    assert msgspec.msgpack.decode(stored, type=list[WriteNote | AnswersNote]) == NOTES
