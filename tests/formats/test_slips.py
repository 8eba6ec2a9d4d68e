"""The names of slips, as release 0.7.0 leaves them in tables."""

import os

from drumline.data.io.slips import Slip, digest_of, is_marked_by, slip_at
from drumline.data.io.written_names import WriteId

NAMES = {
    "day=1/.drumline/.drumline-slip-3-1-ab12": Slip("/t/day=1", ("ab12", 1), 3),
    ".drumline-slip-0-1-ab12.2-cd34": Slip("/t", ("ab12", 1), 0, ("cd34", 2)),
    ".drumline-slip-3-1-ab12.in-860dd813ea09efa9": Slip(
        "/t", ("ab12", 1), 3, None, digest_of("/t/day=1", "/t")
    ),
}


def test_a_slips_name_keeps_its_meaning():
    for name, meaning in NAMES.items():
        assert (slip := slip_at(f"/t/{name}")) == meaning and slip.path_in("/t") == name


def test_so_does_that_of_one_beside_the_rows():
    assert slip_at("/t/day=1/.drumline-slip-3-1-ab12") == Slip("/t/day=1", ("ab12", 1), 3)


def test_so_does_a_folders_mark(tmp_path):
    os.setxattr(tmp_path, "user.drumline.written", b"1-ab12")
    assert is_marked_by(str(tmp_path), WriteId("ab12", 1))
