"""A folder that should be a mount is not taken for an empty backup."""

import pytest

from drumline.backup import places
from drumline.backup.layout import Backup


@pytest.fixture
def point(tmp_path, monkeypatch):
    """It is in the table of file systems, and nothing is mounted on it."""
    (point := tmp_path / "our share").mkdir()
    line = f"server:/share {str(point).replace(' ', chr(92) + '040')}/ nfs nofail 0 0\n"
    (tmp_path / "fstab").write_text(f"# /dev/old {tmp_path} ext4\n\n/dev/sda / ext4 defaults 0 1\n{line}")
    (tmp_path / "mounts").write_text("/dev/sda / ext4 rw 0 0\n")
    monkeypatch.setattr(places, "FILE_SYSTEMS", tmp_path / "fstab", raising=False)
    monkeypatch.setattr(places, "MOUNTS", tmp_path / "mounts", raising=False)
    return point


@pytest.mark.parametrize("below", ["", "drumline/backup"])
def test_it_cannot_be_listed_until_it_is_mounted(point, tmp_path, below):
    backup = Backup(places.Folder(str(point / below)))
    with pytest.raises(OSError, match="nothing is mounted"):
        backup.listing()
    (tmp_path / "mounts").write_text((tmp_path / "fstab").read_text())
    assert not backup.listing().claims


def test_a_folder_that_is_there_is_used_whatever_the_table_says(point, tmp_path):
    (point / "backup").mkdir()
    for place in point / "backup", tmp_path / "elsewhere":
        assert not Backup(places.Folder(str(place))).listing().claims


@pytest.mark.xfail(strict=True, reason="nothing tells it from a new folder")
def test_a_missing_mount_that_no_table_lists_is_noticed(point, tmp_path):
    (tmp_path / "fstab").write_text("")
    with pytest.raises(OSError, match="nothing is mounted"):
        Backup(places.Folder(str(point))).listing()


def test_the_table_may_name_it_through_a_link(point, tmp_path):
    (tmp_path / "link").symlink_to(point)
    (tmp_path / "fstab").write_text(f"server:/share {tmp_path}/link nfs defaults 0 0\n")
    with pytest.raises(OSError, match="nothing is mounted"):
        Backup(places.Folder(str(tmp_path / "link/backup"))).listing()
