"""A value of set-up keeps its new content only on evidence. Its size, or a word in its name, is none."""

import os
import re
import threading
import time
from collections import Counter

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_first_set_up import restarted, train

pytestmark = pytest.mark.usefixtures("connected")
DAY_S = 86_400


@pytest.mark.parametrize("first", [0, 1])
def test_a_count_that_rose_with_the_printed_generation_comes_back(tmp_path, first):
    def make(gang):
        print("generation", gang.generation)
        version = first + len(list(tmp_path.glob(f"{gang.rank}-*")))
        (tmp_path / f"{gang.rank}-{version}").touch()
        return version, f"v{version}"

    assert restarted(make, f"version {first}") == (f"({first}, 'v{first}')",) * 2


def test_a_copy_of_the_generation_is_a_plain_integer_and_stays_new():
    assert restarted(lambda gang: gang.generation, "copy", lambda n: (n, type(n))) == ((0, int), (1, int))


NAMES = {
    "if": lambda gang: f"try-{gang.generation}{'.txt' if gang.size else ''}",
    "and": lambda gang: "try-" + str(gang.generation) + (gang.size and ".txt"),
}


@pytest.mark.parametrize("word", NAMES)
def test_a_name_made_of_the_generation_and_a_condition_stays_new(word):
    assert restarted(NAMES[word], f"name with {word}", str) == ("try-0.txt", "try-1.txt")


@pytest.mark.parametrize("days", [-7, 7])
def test_a_time_that_the_clock_did_not_give_comes_back(days):
    cutoff = int(time.time()) + days * DAY_S
    assert restarted(lambda gang: cutoff + gang.step * DAY_S, f"cutoff {days}", int) == (cutoff, cutoff)


def resumed(name, make, first, second):
    """Returns what the loop saw last. `make` gets `first` in the first run."""

    def fit(gang):
        made = make(given)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                seen = made
        return seen

    for epochs, given in enumerate([first, second], 1):  # noqa: B007
        result = dl.train(fit, dl.range(10), workers=1, name=name, resume=epochs > 1)
    return result.values[0]


def from_variable(name, then=str):
    def make(value):
        os.environ[name] = value
        return then(value)

    return make


COLUMNS = "clicked_within_7_days", "revenue_within_7_days"
EDITS = {
    "LABEL_KEY": (from_variable("LABEL_KEY"), *COLUMNS),
    "TOKENIZER_PATH": (from_variable("TOKENIZER_PATH"), *COLUMNS),
    "secretary": (lambda text: {"secretary": text}, *COLUMNS),
    "pad_token": (lambda text: {"pad_token": text}, "<pad>", "[PAD]"),
    "a database": (str, "postgres://ml:made-up@db/clicks", "postgres://ml:made-up@db/orders"),
    "a number like an address": (int, 2**46, 2**47),
}


@pytest.mark.parametrize("what", EDITS)
def test_an_edit_is_refused_whatever_it_looks_like(what):
    with pytest.raises(dl.ResumeError, match=r"changed=\['fit\.made"):
        resumed(what, *EDITS[what])


CREDENTIALS = {
    "short": from_variable("DB_PASS"),
    "a storage key": from_variable("AZURE_STORAGE_KEY"),
    "a cookie": from_variable("SESSION_COOKIE"),
    "credentials": from_variable("DB_CREDENTIALS"),
    "encoded": from_variable("SIGNING_KEY", str.encode),
    "a header": from_variable("HF_TOKEN", "Bearer {}".format),
    "a URL": "postgres://ml:{}@db/clicks".format,
    "by its own name": lambda text: {"api_key": text},
}


@pytest.mark.parametrize("what", CREDENTIALS)
def test_a_renewed_credential_stays_new_and_the_program_says_so(what, capfd):
    assert "pw-2" in repr(resumed(what, CREDENTIALS[what], "pw-1", "pw-2"))
    assert (
        re.search(r"goes on with the new .*fit\.made", told := capfd.readouterr().err) and "pw-" not in told
    )


def test_a_threads_id_and_the_programs_own_clock_reading_are_no_edits():
    first, second = time.time(), time.time()
    assert resumed("reading", lambda at: (at, threading.get_ident()), first, second)[0] == second


def test_only_what_was_made_from_a_copy_of_the_generation_stays_new(tmp_path):
    def fit(gang):
        generation, names = gang.generation, {}
        count = len(list(tmp_path.iterdir()))
        (tmp_path / (version := f"v{count}")).touch()
        print(generation, version)
        log = f"try-{generation}"
        names["log"] = log + ".txt"
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "version", 4)
        return count, version, generation, names["log"]

    assert train(fit, "version", 1).values == [(0, "v0", 1, "try-1.txt")]


@pytest.mark.parametrize("form", [np.asarray, np.ndarray.tolist, np.ndarray.tobytes])
def test_a_large_constant_that_differs_at_every_start_stops_a_restart(form):
    with pytest.raises(dl.ResumeError, match=r"another fit\.made.*track it"):
        restarted(lambda gang: form(np.random.default_rng().random(2**14)), form.__name__, len)


def test_a_large_dict_in_another_order_and_an_unwritten_tensor_do_not():
    def make(gang):
        import torch

        torch.full([20_000], gang.step + 0.5)  # The next tensor gets this one's memory.
        return torch.empty(20_000), Counter(np.random.default_rng().permutation(2**15).tolist())

    assert restarted(make, "order", len, generations=3) == (2, 2)


def test_the_generation_stays_new_in_a_dict_that_is_tracked_by_another_name():
    def fit(gang):
        facts = {"try": gang.generation}
        gang.track(about=facts)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "about", 4)
        return facts

    assert train(fit, "about", 1).values == [{"try": 1}]


def test_so_does_a_name_that_a_call_kept_and_a_large_array_that_the_loop_cannot_read():
    def fit(gang):
        generation, names, noise = gang.generation, [], np.random.default_rng().random(2**14)
        names.append(f"log-{generation}")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "called", 4)
        return names, len(noise)

    assert train(fit, "called", 1).values == [(["log-2"], 2**14)]  # After a second look.
