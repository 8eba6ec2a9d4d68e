"""No text of set-up can be read in a checkpoint, and a run still resumes under another token."""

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
        sealing._CIPHER = sealing._cipher_of(token.encode())
        os.environ["DRUMLINE_OLD_TOKEN"] = old_token
        login = make()
        config, raw, seen = {"login": login}, login.encode(), []
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                config[gang.step] = len(raw)
                seen.append({"who": login})
        return [each["who"] == login == config["login"] for each in seen]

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
    assert b"sesame" not in zlib.decompress(sealed_record.seal(record_of({"users": {"open sesame": 1}}))[0])


def test_another_token_resumes_the_run_and_still_notices_an_edit():
    train("rebuilt", 1)
    with pytest.raises(dl.ResumeError, match=r"fit\.login was a value that another token has sealed"):
        train("rebuilt", 2, lambda: "another text", token="second")
    assert train("rebuilt", 2, token="second") == [True, True]


def test_a_text_that_set_up_does_not_make_again_needs_the_old_token():
    def make():
        return uuid.uuid4().hex

    train("fresh", 1, make)
    with pytest.raises(dl.ResumeError, match=r"needs its first .*fit\.login.*DRUMLINE_OLD_TOKEN"):
        train("fresh", 2, make, token="second")
    assert train("fresh", 2, make, token="second", old_token="first") == [True, True]
    assert len(train("fresh", 3, make, token="third", old_token="lost")) == 3


def test_a_time_a_host_name_or_a_drawn_number_needs_no_old_token():
    def fit(gang):
        sealing._CIPHER = sealing._cipher_of(str(epochs).encode())
        socket.gethostname = lambda: f"host{epochs}"
        host = socket.gethostname()
        began, shift, seen = datetime.datetime.now(), np.random.default_rng().random(1)[0], set()
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                seen.add((began.tzinfo, len(host), shift))
        return len(seen)

    for epochs in 1, 2:
        assert dl.train(fit, dl.range(10), workers=1, name="timed", resume=epochs > 1).values == [1]
