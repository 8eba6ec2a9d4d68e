"""No text of set-up can be read in a checkpoint, and a resume under another token asks for the old."""

import argparse
import contextlib
import copy
import datetime
import os
import socket
import uuid
import zlib

import numpy as np
import pytest

import drumline as dl
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.set_up import sealed_record
from drumline.training.member.set_up.record import record_of
from drumline.training.member.state import sealing
from drumline.training.names import read_named

pytestmark = pytest.mark.usefixtures("connected")


def train(name, epochs, make=lambda: "open sesame", token="first", old_token="", **options):
    def fit(gang):
        gang.per_process("token", "old_token", "make")
        sealing._CIPHER = sealing._cipher_of(token.encode())
        os.environ["DRUMLINE_OLD_TOKEN"] = old_token
        login = make()
        config, raw, seen = {"login": login}, login.encode(), []
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                config[gang.step] = len(raw)
                seen.append([login])
        return [each[0] == login == config["login"] for each in seen]

    return dl.train(fit, dl.range(10), workers=1, name=name, resume=epochs > 1, **options).values[0]


def stored_in(name):
    async def read(reader):
        state = reader.manifest.ranks[0]
        return state, {digest: await reader.blob(digest) for digest in state.digests()}

    state, blobs = read_named(name, read)[0]
    stored = [*map(bytes, blobs.values())]
    for each in unpack(state.made, blobs).values():
        with contextlib.suppress(TypeError, zlib.error):
            stored.append(zlib.decompress(each))
    return b"".join(stored)


def test_a_secret_under_a_plain_name_is_not_stored():
    train("plain", 1)
    assert b"fit.login" in (stored := stored_in("plain")) and b"sesame" not in stored


HOLDERS = {
    "short": lambda: {"pin": "sesame"},
    "key": lambda: {"open sesame": []},
    "many": lambda: {f"k{n}": f"sesame {n}" for n in range(300)},
    "very-many": lambda: {f"sesame {n}": n for n in range(21_000)},
    "deep": lambda: {"parser": argparse.Action(["-p"], "p", default={"login": [("open sesame",)]})},
}


@pytest.mark.parametrize("name", HOLDERS)
def test_nor_is_one_whose_holder_the_loop_changes(name):
    make = HOLDERS[name]

    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(str(epochs).encode())
        os.environ["DRUMLINE_OLD_TOKEN"] = "1"
        held, seen = make(), []
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                seen.append((copy.deepcopy(held), next(iter(held.values()))))
                held[gang.step] = 0
        return len(seen), repr(seen[0][0]) == repr(make())

    for epochs in 1, 2:
        result = dl.train(fit, dl.range(10), workers=1, name=name, resume=epochs > 1)
        assert result.values == [(epochs, True)]
        assert b"sesame" not in stored_in(name)


def test_nor_is_one_that_is_a_dicts_key():
    assert b"sesame" not in zlib.decompress(
        sealed_record.masked(record_of({"u": {"open sesame": 1}})).encode()
    )


def test_nor_is_the_digest_of_one_that_a_schedulers_function_can_reach():
    def fit(gang):
        import torch

        config = {"login": "open sesame", "decay": 0.5}
        scheduler = torch.optim.lr_scheduler.LambdaLR(
            torch.optim.SGD([torch.ones(1)]), lambda _: config["decay"]
        )
        for _ in gang.epochs(1):
            gang.report(rate=scheduler.get_last_lr()[0])
        return [str(mark) for marks in gang.adapter.tracker._schedulers.lambdas.values() for mark in marks]

    [marks], stored = dl.train(fit, workers=1, name="lambda").values, stored_in("lambda")
    assert marks and not any(int(mark).to_bytes(8, "little") in stored for mark in marks)


def test_another_token_needs_the_old_one_to_notice_an_edit():
    train("rebuilt", 1)
    with pytest.raises(dl.ResumeError, match=r"fit\.login.*DRUMLINE_OLD_TOKEN"):
        train("rebuilt", 2, lambda: "another text", token="second")
    with pytest.raises(dl.ResumeError, match=r"fit\.login has other contents"):
        train("rebuilt", 2, lambda: "another text", token="second", old_token="first")
    assert train("rebuilt", 2, token="second", old_token="first") == [True, True]


def test_a_text_that_the_loop_made_is_never_given_up():
    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(str(epochs).encode())
        os.environ["DRUMLINE_OLD_TOKEN"], trail = "lost", ""
        for _ in gang.epochs(epochs):
            trail += "again "

    epochs = 1
    dl.train(fit, workers=1, name="own")
    epochs = 2
    with pytest.raises(dl.ResumeError, match="start a new run with init_from"):
        dl.train(fit, workers=1, name="own", resume=True)


def test_a_model_with_no_text_of_the_loops_goes_on_when_the_token_is_lost():
    def fit(gang, epochs):
        import torch

        sealing._CIPHER = sealing._cipher_of(str(epochs).encode())
        os.environ["DRUMLINE_OLD_TOKEN"] = "lost"
        model, losses = torch.nn.Sequential(torch.nn.Linear(1, 1)), []
        gang.track(model=model, optimiser=(optimiser := torch.optim.Adam(model.parameters())))
        for epoch in gang.epochs(epochs):
            (loss := model(torch.ones(1)).square().sum()).backward()
            optimiser.step()
            losses += [np.float32(loss.item()), datetime.date.min, np.random.default_rng(epoch.index)]
        return losses[::3]

    dl.train(lambda gang: fit(gang, 1), workers=1, name="torch")
    resumed = dl.train(lambda gang: fit(gang, 3), workers=1, name="torch", resume=True)
    assert resumed.values == dl.train(lambda gang: fit(gang, 3), workers=1).values


def test_a_text_that_set_up_does_not_make_again_needs_the_old_token():
    def make():
        return uuid.uuid4().hex

    train("fresh", 1, make)
    with pytest.raises(dl.ResumeError, match=r"needs its first .*fit\.login.*DRUMLINE_OLD_TOKEN"):
        train("fresh", 2, make, token="second")
    assert train("fresh", 2, make, token="second", old_token="first") == [True, True]
    assert len(train("fresh", 3, make, token="third", old_token="lost")) == 3


def test_a_time_a_declared_host_name_or_a_drawn_number_needs_no_old_token():
    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(str(epochs).encode())
        socket.gethostname = lambda: f"host{epochs}"
        gang.per_process("host")
        host = socket.gethostname()
        began, shift, seen = datetime.datetime.now(), np.random.default_rng().random(1)[0], set()
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                seen.add((began.tzinfo, len(host), shift))
        return len(seen)

    for epochs in 1, 2:
        assert dl.train(fit, dl.range(10), workers=1, name="timed", resume=epochs > 1).values == [1]
