"""A folder or a prefix in S3, as a flat set of files. Every method blocks, and raises `OSError`."""

import contextlib
import os
from pathlib import Path
from typing import Protocol

from drumline.s3.client import SCHEME, S3Client
from drumline.system.durable import make_folder, replace_file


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

        top = str(self._root / folder)
        while True:  # A file that goes meanwhile may have been renamed, so it is not just left out.
            paths = (f"{parent}/{name}" for parent, _, names in os.walk(top, onerror=fail) for name in names)
            try:
                return {path[len(top) + 1 :]: os.stat(path).st_size for path in paths}
            except FileNotFoundError as error:
                if os.path.islink(error.filename):
                    raise

    def read(self, path: str) -> bytes:
        return (self._root / path).read_bytes()

    def write(self, path: str, data: bytes) -> None:
        make_folder((self._root / path).parent)
        replace_file(self._root / path, data)

    def delete(self, path: str) -> None:
        (self._root / path).unlink(missing_ok=True)
        with contextlib.suppress(OSError):
            (self._root / path).parent.rmdir()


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


def place_at(url: str) -> Place:
    return Bucket(url) if url.startswith(SCHEME) else Folder(url)
