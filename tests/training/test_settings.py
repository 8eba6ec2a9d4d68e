"""State of the process comes back, even if it first matters long after the steps that are compared."""

import ctypes
import decimal
import io
import os
import random
import sys
import sysconfig
import types

import numpy as np
import pytest
from tqdm import tqdm

import drumline as dl
from drumline.training.member.state.settings import Settings
from tests.training.programs import began_at, crash_once_saved


def installed_library():
    sys.modules["installed"] = library = types.ModuleType("installed")
    library.__file__, library.generator = sysconfig.get_path("purelib") + "/installed.py", random.Random(0)
    return library


def test_what_the_loop_changed_before_the_checkpoint_shows_below_the_loop(connected):
    def train(name, crash_at):
        def fit(gang):
            library, bar = installed_library(), tqdm(file=io.StringIO())
            gang.per_process("os.environ.OWN")
            os.environ.update(GONE="at first", OWN=str(gang.generation))
            gang.best = 0
            for epoch in gang.epochs(2):
                inner = tqdm(file=io.StringIO())
                for _ in epoch.batches(5):
                    crash_once_saved(gang, name, crash_at)
                    bar.update(2), inner.update()
                    if gang.step == 1:
                        os.environ["PHASE"] = os.environ.pop("GONE")
                        np.seterr(divide="raise")
                        decimal.getcontext().prec, gang.best = 3, library.generator.random()
            assert os.environ["OWN"] == str(gang.generation)
            environment = os.environ.get("PHASE"), os.environ.get("GONE")
            settings = np.geterr()["divide"], str(decimal.Decimal(1) / 3)
            return (
                began_at(gang),
                environment,
                settings,
                bar.n,
                inner.n,
                gang.best,
                library.generator.random(),
            )

        return dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=2).values

    drawn = random.Random(0)
    expected = ("at first", None), ("raise", "0.333"), 40, 10, drawn.random(), drawn.random()
    assert train("settings", 14) == [(14, *expected)] * 2


def test_pytorchs_settings_come_back():
    torch = pytest.importorskip("torch")

    def now():
        modes = torch.is_grad_enabled(), torch.are_deterministic_algorithms_enabled()
        return torch.get_default_dtype(), torch.backends.mkldnn.enabled, *modes

    settings, at_first = Settings(), now()
    assert settings.changes().keys() == {("settings", "are whole")}
    try:
        torch.set_default_dtype(torch.float64), torch.set_grad_enabled(False)
        torch.use_deterministic_algorithms(True)
        torch.backends.mkldnn.enabled = False
        changes = settings.changes()
        settings.restore({})
        assert now() == at_first
        settings.restore(changes)
        assert now() == (torch.float64, False, False, True)
    finally:
        settings.restore({})


def test_an_epoch_takes_no_attribute_that_a_restart_would_lose(connected):
    def fit(gang):
        for epoch in gang.epochs(1):
            epoch.loss = 0

    with pytest.raises(dl.TaskError, match="'Epoch' object has no attribute 'loss'"):
        dl.train(fit, dl.range(10), workers=1)


def drawing_natively(name, crash_at=None, epochs=2, **options):
    def fit(gang):
        ctypes.CDLL(None).srand(gang.rank + 5)
        drawn = []
        for epoch in gang.epochs(epochs):
            drawn.append(ctypes.CDLL(None).rand())
            for _ in epoch.batches(5):
                crash_once_saved(gang, name, crash_at)
            drawn.append(ctypes.CDLL(None).rand())
        return drawn

    return dl.train(fit, dl.range(60), name=name, checkpoint_every=4, **{"workers": 2} | options)


@pytest.mark.parametrize("crash_at", [4, 8])
def test_the_generator_of_the_c_library_comes_back(connected, crash_at):
    restarted, libc = drawing_natively(f"libc {crash_at}", crash_at), ctypes.CDLL(None)
    assert restarted.generations == 2
    for rank, drawn in enumerate(restarted.values):
        libc.srand(rank + 5)
        assert drawn == [libc.rand() for _ in range(4)]


def test_other_workers_keep_their_own_seeds_for_it(connected):
    drawing_natively("libc resized", epochs=1)
    resumed = drawing_natively(
        "libc resized", workers=3, resume=True, changed=["workers", "drawn", "schedule"]
    )
    assert len({drawn[-1] for drawn in resumed.values}) == 3
