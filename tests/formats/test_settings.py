"""The process's stored settings still restore. Running this module writes the fixture anew."""

import ctypes
import decimal
import os
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest

from drumline.training.checkpoints.format import RankState
from drumline.training.member.state.settings import Settings
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run

sklearn, torch, tqdm = map(pytest.importorskip, ["sklearn", "torch", "tqdm"])
FIXTURE = Path(__file__).with_name("rank-state-3-settings.bin")


def torch_settings():
    threads, mode = torch.get_num_threads(), torch.get_deterministic_debug_mode()
    return torch.get_default_dtype(), threads, mode, torch.backends.mkldnn.enabled, torch.is_grad_enabled()


def set_torch(dtype, threads, mode, uses_one_dnn, has_gradients):
    torch.set_default_dtype(dtype), torch.set_num_threads(threads), torch.set_deterministic_debug_mode(mode)
    torch.backends.mkldnn.enabled = uses_one_dnn
    torch.set_grad_enabled(has_gradients)


def fit(tracker, steps):
    """Each setting is changed once, before the stored step."""
    is_first = True
    with open(os.devnull, "w") as nowhere, tqdm.tqdm(total=5, file=nowhere) as bar:
        for _ in steps:
            if is_first:
                is_first, os.environ["PHASE"] = False, "late"
                del os.environ["WARM_UP"]
                decimal.getcontext().prec = 7
                np.seterr(over="raise")
                sklearn.set_config(assume_finite=True)
                set_torch(torch.float64, 2, 1, False, False)
            bar.update()
        variables = os.environ["PHASE"], os.environ.get("WARM_UP")
        libraries = decimal.getcontext().prec, np.geterr(), sklearn.get_config(), torch_settings()
        return variables, libraries, bar.n


def run_apart(tracker, count, snapshots):
    """Leaves this process's settings as they were."""
    before = torch_settings()
    set_torch(torch.float32, 1, 0, True, True)
    try:
        with (
            mock.patch.dict(os.environ, WARM_UP="1"),
            decimal.localcontext(),
            np.errstate(),
            sklearn.config_context(),
        ):
            return run(tracker, count, snapshots, fit)
    finally:
        set_torch(*before)


def test_three_stored_steps_and_two_more_are_five():
    state, blobs = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    assert run_apart(Tracker(state, blobs), 2, []) == run_apart(Tracker(), 5, [])


def test_the_stored_generator_of_the_c_library_goes_on():
    """Never write this file again. It has the state after one draw from the seed 7."""
    state, libc = FIXTURE.with_name("libc-random-6.bin").read_bytes(), ctypes.CDLL(None)
    Settings().restore({("ctypes", "generator of the C library"): state})
    drawn = libc.rand()
    libc.srand(7)
    assert drawn == [libc.rand(), libc.rand()][1]


if __name__ == "__main__":
    run_apart(Tracker(), 3, snapshots := [])
    FIXTURE.write_bytes(msgspec.msgpack.encode(snapshots[-1]))
