"""File systems that can lose power. Killing a process keeps the page cache, and so never tests an fsync."""

import contextlib
import fcntl
import itertools
import os
import shutil
import struct
import subprocess

import pytest

DISK_BYTES = 2 * 2**30
# Nothing reaches the disk soon unless it is synced.
OPTIONS = "loop,commit=300,noauto_da_alloc,noinit_itable"
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


class Disks:
    """An ext4 image mounted on each named folder under `root`."""

    def __init__(self, root, names):
        self._root, self._images, self._serials = root, {}, itertools.count()
        root.mkdir(exist_ok=True)
        # Shared, so that processes in other namespaces see later mounts too.
        if not shutil.which("mkfs.ext4") or _fails("mount", "--bind", "--make-shared", root, root):
            pytest.skip("needs mkfs.ext4, and the right to mount")
        for name in names:
            with open(image := self._new_image(name), "wb") as file:
                file.truncate(DISK_BYTES)
            (root / name).mkdir()
            subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init,lazy_journal_init", image], check=True)
            if _fails("mount", "-o", OPTIONS, image, root / name):
                self.close()
                pytest.skip("needs loop devices")

    def cut_power(self, name):
        """Cover the folder with what had reached its disk. End its processes first."""
        reached, image = self._images[name], self._new_image(name)
        subprocess.run(["cp", "--sparse=always", reached, image], check=True)
        subprocess.run(["mount", "-o", OPTIONS, image, self._root / name], check=True)

    @contextlib.contextmanager
    def hung(self, name):
        """Meanwhile every write to it blocks, and no signal ends the writer."""
        subprocess.run(["fsfreeze", "--freeze", self._root / name], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self._root / name], check=True)

    def fill(self, name, leaving):
        with open(self._root / name / "ballast", "wb") as file:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, DISK_BYTES)
            file.truncate(os.fstat(file.fileno()).st_size - leaving)
        subprocess.run(["sync", "--file-system", self._root / name], check=True)

    def fail(self, name):
        """From now on, every call on it gives EIO."""
        folder = os.open(self._root / name, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def close(self):
        subprocess.run(["umount", "--lazy", self._root], check=True)
        for image in self._root.glob("*.image"):
            image.unlink()

    def _new_image(self, name):
        self._images[name] = self._root / f"{name}-{next(self._serials)}.image"
        return self._images[name]


def _fails(*command):
    return subprocess.run(command, capture_output=True).returncode != 0
