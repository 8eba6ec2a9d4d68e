"""The names of slips and receipts, as each release leaves them in tables."""

from drumline.data.files.receipts import receipt_at
from drumline.data.files.slips import Slip, digest_of, slip_at
from drumline.data.files.written_names import WriteId

WRITE = WriteId("ab12", 1)
OF_0_7 = {
    "day=1/.drumline/.drumline-slip-3-1-ab12": Slip("/t/day=1", WRITE, 3),
    "day=1/.drumline-slip-3-1-ab12": Slip("/t/day=1", WRITE, 3),
    ".drumline-slip-0-1-ab12.2-cd34": Slip("/t", WRITE, 0, ("cd34", 2)),
    ".drumline-slip-3-1-ab12.in-860dd813ea09efa9": Slip("/t", WRITE, 3, None, digest_of("/t/day=1", "/t")),
}
NAMING = {
    ".drumline-slip-3-1-ab12.of-city%3DNew%2520York": Slip("/t", WRITE, 3, name="city=New%20York"),
    ".drumline-slip-0-1-ab12.of-": Slip("/t", WRITE, 0, name=""),
}


def test_a_slips_name_keeps_its_meaning():
    for name, meaning in (OF_0_7 | NAMING).items():
        assert slip_at(f"/t/{name}") == meaning
    assert [slip.path for slip in NAMING.values()] == [f"/t/{name}" for name in NAMING]


def test_so_does_a_receipts():
    for ending, names_partitions in {
        "": False,
        ".3.0a1b2c3d": False,
        ".0.whole": True,
        ".0.named": True,
    }.items():
        receipt = receipt_at("/t/" + (name := f".drumline-receipt-000002-900-1-ab12{ending}"))
        assert (receipt.write, receipt.names_partitions, receipt.name) == (WRITE, names_partitions, name)
