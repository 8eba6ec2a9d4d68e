"""Detects that a folder is a copy: a copied file has another inode or change time."""

from pathlib import Path

from drumline.system.durable import sync


def place_marker(folder: Path) -> bytes:
    """Return the identity of a fresh marker, for the caller to keep with its records."""
    (folder / "marker").touch()
    sync(folder / "marker")
    sync(folder)
    return marker_identity(folder)


def marker_identity(folder: Path) -> bytes:
    """Empty if there is no marker."""
    try:
        marker = (folder / "marker").stat()
    except FileNotFoundError:
        return b""
    return f"{marker.st_ino} {marker.st_ctime_ns}".encode()
