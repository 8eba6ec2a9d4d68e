"""The sizes of the nightly job that need many machines."""

from typing import NamedTuple

LOGS_GB = 1  # For `generate.py`. It makes four files of about 260 MB, which every copy links to.


class Size(NamedTuple):
    copies: int
    workers: int
    batch: int
    epochs: int = 1
    then: int = 0  # Steps of 524,288 rows, after the checked epochs.


SIZES = {
    "trial": Size(3, 4, 2048, then=2),
    "night": Size(951, 256, 2048, epochs=3),
    "share": Size(1018, 16, 8192),
    "fleet": Size(10_891, 256, 16_384, then=5000),
    "full": Size(38_048, 256, 16_384, then=5000),
}
