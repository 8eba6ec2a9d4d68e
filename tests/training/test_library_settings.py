"""The libraries' settings are values of set-up, and are saved if the loop changes them."""

import sys
from functools import partial

import numpy as np
import pytest

import drumline as dl
from drumline.runtime.variables.library_settings import NEWEST_LISTED
from drumline.training.member.map_reduce.libraries import refuse_newer_releases
from drumline.training.member.map_reduce.memory import UnmirroredError
from tests.training.programs import crash_once_saved

torch = pytest.importorskip("torch")
train = partial(dl.train, data=dl.range(120), workers=1, checkpoint_every=4)


def edit():
    torch.set_float32_matmul_precision("medium")
    torch.backends.mkldnn.enabled = False
    torch.set_flush_denormal(True)


def seen():
    return (
        torch.backends.mkldnn.matmul.fp32_precision,
        torch.backends.mkldnn.enabled,
        sys.float_info.min / 2 > 0,
    )


EDITED, NAMES = ("bf16", False, False), ["torch.flush_denormal", "torch.oneDNN", "torch.precision"]


def test_an_edit_is_refused_until_it_is_named_or_undone(connected):
    def fit(gang, epochs):
        if epochs > 1:
            edit()
        for _ in gang.epochs(epochs):
            last = seen()
        return last

    first = train(partial(fit, epochs=1), name="edited").values
    with pytest.raises(dl.ResumeError) as refusal:
        train(partial(fit, epochs=2), name="edited", resume=True)
    assert f"changed={NAMES}" in str(refusal.value)
    kept = [f"not {each}" for each in NAMES]
    assert train(partial(fit, epochs=2), name="edited", resume=True, changed=kept).values == first
    assert train(partial(fit, epochs=3), name="edited", resume=True, changed=NAMES).values == [EDITED]


@pytest.mark.parametrize("where", ["set-up", "loop"])
def test_a_restart_has_the_first_starts_settings(connected, where):
    def fit(gang):
        if where == "set-up" and not gang.generation:
            edit()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, where, 4)
                if where == "loop" and gang.step == 1:
                    edit()
        return seen()

    result = train(fit, name=where)
    assert (result.generations, result.values) == (2, [EDITED])


def test_each_setting_takes_what_it_gave(connected):
    def fit(gang):
        from drumline.runtime.variables.library_settings import SETTINGS

        for (name, _), setting in SETTINGS.items():
            value = setting.read(module := __import__(name))
            if setting.write:
                setting.write(module, value)
            assert setting.read(module) == value

    train(fit)


@pytest.mark.parametrize("library", [np, torch], ids=["numpy", "torch"])
def test_pieces_are_not_shared_under_a_release_whose_settings_are_not_listed(library, monkeypatch):
    major, minor = NEWEST_LISTED[library.__name__]
    for each in np, torch:
        monkeypatch.setattr(each, "__version__", "{}.{}.9+cpu".format(*NEWEST_LISTED[each.__name__]))
    refuse_newer_releases()
    monkeypatch.setattr(library, "__version__", f"{major}.{minor + 1}.0rc1")
    with pytest.raises(UnmirroredError, match=library.__name__):
        refuse_newer_releases()
