"""In a member's supervisor: keeps code that runs again from destroying the files of saved steps.

Set-up, and the code above a batch loop, may empty a log or a folder as they did when it held nothing.
"""

import contextlib
import os


class SavedFiles:
    """A copy lies beside its file, so it outlasts a start that fails."""

    def __init__(self, checkpoint: str) -> None:
        self._checkpoint = checkpoint
        self.spared: set[str] = set()  # The paths whose removal was passed over.

    def copy(self, path: str) -> None:
        """Other ranks may do this at once. The first whole copy stays, and was made before any change."""
        if os.path.islink(path) or not os.path.isfile(path) or self.has_copy(path):
            return
        import shutil  # Each rank's supervisor would hold a megabyte for these two.
        import tempfile

        with tempfile.NamedTemporaryFile(dir=os.path.dirname(path), prefix=".") as made:
            shutil.copyfile(path, made.name)
            os.fsync(made.fileno())
            with contextlib.suppress(FileExistsError):
                os.link(made.name, self._copy_of(path))

    def has_copy(self, path: str) -> bool:
        return os.path.exists(self._copy_of(path))

    def put_back(self, path: str, size: int | None) -> None:
        """The file keeps its inode, since it may be open. It is cut to `size`."""
        import shutil

        with contextlib.suppress(FileNotFoundError):  # Another of its writers has done it.
            with open(self._copy_of(path), "rb") as copy, open(path, "wb") as file:
                shutil.copyfileobj(copy, file)
                file.truncate(None if size is None else min(size, file.tell()))
                os.fsync(file.fileno())
            os.remove(copy.name)

    def _copy_of(self, path: str) -> str:
        folder, name = os.path.split(path)
        return f"{folder}/.{os.fsdecode(os.fsencode(name)[:220])}.saved-{self._checkpoint[:16]}"
