"""Format 7 has `gang.folder` and the files that the loop changed. Running this writes the fixture."""

import os
import tempfile
from pathlib import Path

import msgspec

import drumline as dl
from drumline.control.machine import schema
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.file_table import Note, Use
from drumline.training.member.files.gang_folder import files_in
from drumline.training.member.files.watch import _of_format_6
from drumline.training.member.state import sealing
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_sealed_state import TOKEN

FIXTURE = Path(__file__).with_name("loop-files-7.bin")
NOTES = [Note((5, 0), 1, Use("replace", "/out/done")), Note((6, 0), 0, Use("change", "/b", None, "/a"))]


def stored():
    return msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes], bytes])


def test_the_folder_and_the_changed_files_open(monkeypatch):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", TOKEN)
    state, blobs, _ = stored()
    assert files_in(unpack(state.folder, blobs)) == {"models/best": b"weights"}
    changed = Tracker(state, blobs).saved_process_state["changed"]
    assert {os.path.basename(name): each for name, each in changed.items()} == {
        "log": (2, None),
        "whole": (1, 16929150178197425425),
    }


def test_the_controllers_notes_open():
    record = msgspec.msgpack.decode(stored()[2], type=schema.FileNotesRecord)
    assert (record.id, msgspec.msgpack.decode(record.notes, type=list[Note])) == ("r1.0", NOTES)


def test_the_entries_of_format_6_take_their_place():
    assert _of_format_6({"files": {"best": 7}, "logs": {"short": b"ab", "long": 9}}) == {
        "best": (0, 7),
        "short": (2, None),
        "long": (9, None),
    }


if __name__ == "__main__":
    from drumline.training.names import read_named

    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(TOKEN.encode())
        for _ in gang.epochs(1):
            (gang.folder / "models").mkdir()
            (gang.folder / "models/best").write_text("weights")
            Path(folder, "whole").write_text("x")
            with open(f"{folder}/log", "a") as log:
                print(1, file=log)

    async def read(reader):
        state = reader.manifest.ranks[0]
        return state, await reader.read([state.generators, state.folder, state.set_up, state.anchors])

    with tempfile.TemporaryDirectory() as folder, dl.connect(nodes=1, slots=1):
        dl.train(fit, workers=1, name="fixture")
        record = msgspec.msgpack.encode(schema.FileNotesRecord("r1.0", msgspec.msgpack.encode(NOTES)))
        FIXTURE.write_bytes(msgspec.msgpack.encode((*read_named("fixture", read)[0], record)))
