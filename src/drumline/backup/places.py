"""A folder or a prefix in S3, as a flat set of files. Every method blocks, and raises `OSError`."""

import contextlib
import os
import re
from pathlib import Path
from typing import Protocol

from drumline.data.io.s3_client import SCHEME, S3Client
from drumline.durable import make_folder, replace_file

FILE_SYSTEMS, MOUNTS = Path("/etc/fstab"), Path("/proc/self/mounts")


class Place(Protocol):
    url: str

    def sizes(self, folder: str) -> dict[str, int]:
        """Of the files at any depth in a folder, by their paths below it."""

    def read(self, path: str) -> bytes: ...

    def write(self, path: str, data: bytes) -> None:
        """The file appears whole and durable, or not at all."""

    def delete(self, path: str) -> None: ...


class Folder:
    def __init__(self, url: str) -> None:
        self.url, self._root = url, Path(url)

    def sizes(self, folder: str) -> dict[str, int]:
        def fail(error: OSError) -> None:
            if not isinstance(error, FileNotFoundError):
                raise error

        self._check_mounted()
        top = self._root / folder
        paths = (Path(parent, name) for parent, _, names in os.walk(top, onerror=fail) for name in names)
        return {str(path.relative_to(top)): path.stat().st_size for path in paths}

    def read(self, path: str) -> bytes:
        return (self._root / path).read_bytes()

    def write(self, path: str, data: bytes) -> None:
        make_folder((self._root / path).parent)
        replace_file(self._root / path, data)

    def delete(self, path: str) -> None:
        (self._root / path).unlink(missing_ok=True)
        with contextlib.suppress(OSError):
            (self._root / path).parent.rmdir()

    def _check_mounted(self) -> None:
        """A bare mount point would pass for an empty backup. A folder that is there was put there."""
        if (self._root / "clusters").exists():
            return
        root, mounted, listed = self._root.resolve(), _mount_points(MOUNTS), _mount_points(FILE_SYSTEMS)
        listed = {Path(os.path.realpath(each)) for each in listed - mounted}  # A mounted one may hang.
        for point in root, *root.parents[:-1]:
            if point in mounted:
                return
            if point in listed and (point == root or not root.exists()):
                raise OSError(
                    f"nothing is mounted on {point}, which {FILE_SYSTEMS} lists. Mount it or, to begin a "
                    "backup on the disk beneath, give a folder inside it that you have made"
                )


class Bucket:
    """Its endpoint and keys come from the controller's environment, as the AWS tools find them."""

    def __init__(self, url: str) -> None:
        # The controller does the waiting, and can say why it waits.
        self.url, self._client = url, S3Client({"max_retries": 3})

    def sizes(self, folder: str) -> dict[str, int]:
        top = f"{self.url}/{folder}"
        files = (file for file in self._client.list(top, recursive=True) if not isinstance(file, str))
        return {file.path.removeprefix(f"{top}/"): file.size for file in files}

    def read(self, path: str) -> bytes:
        return self._client.read(f"{self.url}/{path}")[0]

    def write(self, path: str, data: bytes) -> None:
        self._client.write(f"{self.url}/{path}", data)

    def delete(self, path: str) -> None:
        self._client.delete(f"{self.url}/{path}")


def _mount_points(table: Path) -> set[Path]:
    try:
        rows = [line.split() for line in table.read_bytes().splitlines()]
    except OSError:
        return set()
    points = (row[1] for row in rows if len(row) > 1 and not row[0].startswith(b"#"))
    unescaped = (
        re.sub(rb"\\([0-3][0-7]{2})", lambda code: bytes([int(code[1], 8)]), each) for each in points
    )
    return {Path(os.fsdecode(each)) for each in unescaped}


def place_at(url: str) -> Place:
    return Bucket(url) if url.startswith(SCHEME) else Folder(url)
