"""Compressed bytes come back as they were."""

import subprocess
import sys

import numpy as np
import pytest

from drumline.storage.compression import compress, decompress


@pytest.mark.parametrize("size", [1, 7, 200, 1_000_003])
@pytest.mark.parametrize("item_bytes", [1, 8, 76])
def test_noise_comes_back_and_hardly_grows(size, item_bytes):
    data = np.random.default_rng(0).bytes(size)
    packed = compress(memoryview(data), item_bytes)
    assert len(packed) <= size + 16
    assert decompress(memoryview(packed)) == data
    decompress(packed, into := bytearray(size))
    assert into == data


def test_no_lock_is_made_in_shared_memory():
    program = """
from drumline.storage.compression import compress, decompress
decompress(compress(bytes(10_000)))
assert "/dev/shm" not in open("/proc/self/maps").read()
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_small_numbers_in_wide_types_shrink():
    numbers = np.random.default_rng(0).integers(0, 256, 100_000)
    assert len(compress(numbers)) < numbers.nbytes / 7
