"""Any bytes come back from bit packing as they were, and a shuffle uses it only where it does well."""

import contextlib

import numpy as np
import pytest

from drumline.storage import _bit_packing, buckets, parcels

ODD_FLOATS = [
    0.0,
    -0.0,
    np.nan,
    -np.nan,
    np.inf,
    -np.inf,
    5e-324,
    1e308,
    2.0**50,
    -(2.0**50),
    2.0**51,
    0.1 + 0.2,
]


def column(draws):
    count, least = draws.choice([0, 1, 7, 8, 9, 200, 2040, 2049]), draws.integers(2**64, dtype=np.uint64)
    floats = draws.normal(0, 10.0 ** draws.integers(-3, 17), count).round(draws.integers(9))
    match draws.integers(5):
        case 0:
            return (
                draws.integers(2 ** int(draws.integers(65)), size=count, dtype=np.uint64) + least
            ).tobytes()
        case 1:
            return draws.integers(-50, 50, count).tobytes()
        case 2:
            return floats.tobytes()
        case 3:
            return np.where(draws.random(count) < 0.05, draws.choice(ODD_FLOATS, count), floats).tobytes()
    return draws.bytes(count // 8 * 8)


def test_any_bytes_come_back():
    draws = np.random.default_rng(0)
    for _ in range(3000):
        data = b"".join(column(draws) for _ in range(draws.integers(6))) + draws.bytes(draws.integers(9))
        assert _bit_packing.unpack(_bit_packing.pack(data), len(data)) == data


@pytest.mark.parametrize("width", range(57))
def test_numbers_take_the_bits_by_which_they_differ(width):
    data = (np.random.default_rng(0).integers(2**width, size=8000) - 77).tobytes()
    assert len(packed := _bit_packing.pack(data)) <= 1000 * width + 200
    assert _bit_packing.unpack(packed, len(data)) == data


def test_damaged_bytes_are_never_read_past_their_end():
    draws = np.random.default_rng(0)
    packed = _bit_packing.pack(data := draws.integers(1000, size=300).tobytes())
    for length in range(len(packed) - 16):
        with pytest.raises(ValueError, match="not packed"):
            _bit_packing.unpack(packed[:length], len(data))
        with contextlib.suppress(ValueError):
            assert len(_bit_packing.unpack(packed[:length] + draws.bytes(99), len(data))) == len(data)


@pytest.mark.parametrize("is_text", [False, True])
def test_prices_are_packed_and_words_are_compressed(is_text):
    draws = np.random.default_rng(0)
    prices, words = (draws.random((40, 500)) * 100).round(2), draws.choice([b"arrival ", b"delay"], (40, 500))
    given = [each.tobytes() for each in (words if is_text else prices)]
    whole = memoryview(b"".join(parcels.pack(dict(enumerate(map(memoryview, given))))))
    offset, length = buckets.data_range(entries := buckets.find(whole, None, *buckets.ALL))
    assert parcels.unpack(entries, whole[offset:]) == given
    assert (whole[offset] != 0xFF) if is_text else length < 40 * 1000
