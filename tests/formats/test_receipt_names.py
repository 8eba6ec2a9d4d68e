"""A receipt is read from its name, also with the mark that a gang of release 0.7.0 left there."""

from drumline.data.io.receipts import Spread, receipt_at
from drumline.data.io.written_names import WriteId


def test_a_gangs_receipt_of_0_7_0_opens():
    name = ".drumline-receipt-000007-512-1-0123456789abcdef-13-a1_b2_c3.4.9f8e7d6c"
    receipt = receipt_at(f"/table/{name}")
    assert receipt[:4] == (7, "/table", 512, WriteId("0123456789abcdef", 1))
    assert receipt.spread == Spread(4, "9f8e7d6c") and receipt.name == name
