"""The names of slips, as release 0.7.0 leaves them in tables."""

from drumline.data.io.slips import slip_at

NAMES = {
    "/t/day=1/.drumline-slip-3-1-ab12": ("/t/day=1", ("ab12", 1), 3, None),
    "s3://b/t/.drumline-slip-0-1-ab12.2-cd34": ("s3://b/t", ("ab12", 1), 0, ("cd34", 2)),
}


def test_a_slips_name_keeps_its_meaning():
    for path, meaning in NAMES.items():
        assert slip_at(path) == meaning and slip_at(path).path == path
