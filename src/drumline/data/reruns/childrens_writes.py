"""A child process that runs again makes its writes again, so those that would do harm are refused."""

from collections.abc import Sequence

import msgspec

from drumline.data.io.storage import File, Storage
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.output_folder import Folder
from drumline.data.reruns.read_files import ReadFiles
from drumline.data.reruns.write_rules import WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns.children import ChildNote, Parent
from drumline.runtime.session import Session

_sources: set[str] = set()  # The tags of the files that this process's writes have read.


def begin(
    session: Session, folder: Folder, tag: str, rows: str, files: Sequence[File], s3: Storage | None
) -> None:
    """`rows` is a digest of the write's rows from memory, and `files` are those that it reads."""
    parent = Parent(session)
    _sources.update(tag_in(each.path) for each in files if is_part(each.path))
    is_fed_back = any(folder.replaces(each.path) for each in files)
    is_fed_back |= not _sources.isdisjoint(map(tag_in, folder.files()))
    for old in parent.repeatable(_made_in(parent, folder)):
        if is_fed_back:
            raise _refusal(folder, "builds on those rows")
        if old.request not in ("", rows):
            raise _refusal(folder, "would replace rows from memory")
        if msgspec.msgpack.decode(old.read, type=ReadFiles).fate(files, s3) == "gone":
            raise _refusal(folder, "would replace rows whose input is gone")
    parent.note(folder.real_url, tag, rows, msgspec.msgpack.encode(ReadFiles.lasting(files)))


def _made_in(parent: Parent, folder: Folder) -> list[ChildNote]:
    """Since the program itself last filled the folder."""
    notes = {each.id: each for each in parent.notes(ChildNote)}
    fillings = {each.tag for each in parent.notes(WriteNote) if each.starts_over}
    tags = [each.write.tag for each in folder.receipts] if folder.has_rows() else []
    start = max((at for at, tag in enumerate(tags) if tag in fillings), default=0)
    return [notes[tag] for tag in tags[start:] if tag in notes]


def _refusal(folder: Folder, harm: str) -> ResumeError:
    return ResumeError(
        f"write_parquet: a child process of an earlier attempt has written to {folder.name}, and this write "
        f"{harm}. Nothing was written. Start each child in dl.once. To go on now, submit what is left as a "
        "new job, or delete that folder if its rows may go, and retry"
    )
