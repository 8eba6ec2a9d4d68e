"""Variables that a loop changes may be secrets."""

import importlib
import os
import pickle
import shutil
import sys

import pytest

from drumline.errors import ResumeError
from drumline.training.member.state import sealing, variables
from drumline.training.member.state.settings import Settings


@pytest.fixture
def saved(monkeypatch):
    monkeypatch.setenv("TRACKER_KEY", "made-up-1")
    settings = Settings()
    os.environ["TRACKER_KEY"] += "-renewed"
    changes = settings.changes()
    assert changes == settings.changes()
    return changes


def test_a_checkpoint_does_not_show_their_values(saved):
    assert b"made-up" not in pickle.dumps(saved)


@pytest.mark.parametrize(
    ("first", "is_new_run", "expected"),
    [
        ("made-up-1", False, "made-up-1-renewed"),
        ("made-up-2", False, "made-up-1-renewed"),
        ("made-up-1", True, "made-up-1-renewed"),
        ("made-up-2", True, "made-up-2"),
    ],
)
def test_they_are_restored_unless_a_new_run_has_set_up_another_value(saved, first, is_new_run, expected):
    os.environ["TRACKER_KEY"] = first
    Settings().restore(saved, is_new_run)
    assert os.environ["TRACKER_KEY"] == expected


def under_another_token(monkeypatch, name, first, saved, again):
    def set_to(value):
        monkeypatch.delenv(name, raising=False) if value is None else monkeypatch.setenv(name, value)

    monkeypatch.setattr(sealing, "_CIPHER", sealing._cipher_of(b"the old token"))
    set_to(first)
    settings = Settings()
    set_to(saved)
    changes = settings.changes()
    monkeypatch.setattr(sealing, "_CIPHER", sealing._cipher_of(b"the new token"))
    set_to(again)
    Settings().restore(changes, True)
    return os.environ.get(name)


CHANGES = [
    ("TRACKER_KEY", "made-up-secret-number-1", "made-up-secret-number-2"),
    ("PHASE", None, "fine-tuning of the last layers"),
    ("PHASE", "warm-up", None),
    ("SORT_KEY", None, "minutes_since_midnight"),
    ("MAX_TOKENS", "", "512"),
    ("DB_PWD", None, "made-up"),
    ("DB_PWD", "a placeholder in the script", "made-up"),
    ("HF_TOKEN", None, "made-up-secret-number-1"),
]


@pytest.mark.parametrize(("name", "first", "saved"), CHANGES)
def test_the_old_token_restores_them_on_a_cluster_with_another(monkeypatch, name, first, saved):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", "the old token\n")
    assert under_another_token(monkeypatch, name, first, saved, first) == saved


@pytest.mark.parametrize("given", ["", "a wrong token"])
@pytest.mark.parametrize(("name", "first", "saved"), CHANGES)
def test_nothing_else_opens_them_and_the_resume_is_refused(monkeypatch, name, first, saved, given):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", given)
    with pytest.raises(ResumeError, match=rf"\${name}.*DRUMLINE_OLD_TOKEN"):
        under_another_token(monkeypatch, name, first, saved, first)


@pytest.mark.parametrize(("given", "again"), [("the old token", "new"), ("lost", "new"), ("lost", "old")])
def test_set_ups_value_stays_if_it_is_new_or_the_token_is_given_up(monkeypatch, given, again):
    monkeypatch.setenv("DRUMLINE_OLD_TOKEN", given)
    assert under_another_token(monkeypatch, "TRACKER_KEY", "old", "renewed", again) == again


@pytest.mark.parametrize("case", ["a library", "the loop changes it", "the user's module"])
def test_only_what_a_librarys_import_set_needs_no_token(monkeypatch, tmp_path, case):
    def start_under(token):
        monkeypatch.setattr(sealing, "_CIPHER", sealing._cipher_of(token))
        monkeypatch.setattr(variables, "set_by_imports", {})
        os.environ.pop("CACHE_DIR", None), sys.modules.pop("sets_one", None)
        return Settings()

    (tmp_path / "sets_one.py").write_text("import os\nos.environ.setdefault('CACHE_DIR', 'made-up')")
    monkeypatch.syspath_prepend(tmp_path), monkeypatch.setenv("CACHE_DIR", "")
    monkeypatch.setattr(variables, "is_users", lambda _: case == "the user's module")
    settings = start_under(b"old")
    importlib.import_module("sets_one")
    os.environ["CACHE_DIR"] += "-changed" * (case == "the loop changes it")
    changes = settings.changes()
    assert b"made-up" not in pickle.dumps(changes)
    (restarted := start_under(b"old")).restore(changes)
    assert restarted.changes() == changes
    if case == "a library":
        start_under(b"new").restore(changes)
        assert os.environ["CACHE_DIR"] == "made-up"
    else:
        with pytest.raises(ResumeError, match="CACHE_DIR"):
            start_under(b"new").restore(changes)


PROGRAM = """
    import os, sys
    import numpy as np
    import drumline as dl

    def fit(gang):
        gang.track(total=(total := np.zeros(1)))
        for epoch in gang.epochs(int(sys.argv[1])):
            for batch in epoch.batches(5):
                total += gang.all_reduce(np.ones(1)) * len(os.environ.get("DB_PWD", ""))
                if gang.step == 1:
                    os.environ["DB_PWD"] = "made-up"
        return total[0]

    print(dl.train(fit, dl.range(20), workers=1, name="model", resume=len(sys.argv) > 2).values[0])
"""
IMPORTING = PROGRAM.replace('os.environ["DB_PWD"] = "made-up"', "import sklearn").replace(
    "DB_PWD", "KMP_INIT_AT_FORK"
)


def test_a_loop_that_imports_a_library_resumes_under_another_token(make_cluster, tmp_path):
    old = make_cluster(nodes=2, backup=tmp_path / "backup")
    old.run(IMPORTING, 1), old.down()
    new = make_cluster(nodes=2, backup=tmp_path / "backup")
    assert new.run(IMPORTING, 2, "resume").stdout == new.run(IMPORTING, 2).stdout


def test_a_rebuilt_cluster_resumes_with_the_recovery_key_or_else_the_old_token(make_cluster, tmp_path):
    old = make_cluster(nodes=2, backup=tmp_path / "backup")
    old.run(PROGRAM, 1), old.down()
    rebuilt = make_cluster(nodes=2, backup=shutil.copytree(tmp_path / "backup", tmp_path / "copy"))
    assert rebuilt.token != old.token
    assert rebuilt.run(PROGRAM, 2, "resume").stdout == rebuilt.run(PROGRAM, 2).stdout
    shutil.rmtree(tmp_path / "backup/seal")  # The tokens go with it.
    new = make_cluster(nodes=2, backup=tmp_path / "backup")
    assert "ResumeError: the loop had changed $DB_PWD" in new.run(PROGRAM, 2, "resume", check=False).stderr
    given = f"--env=DRUMLINE_OLD_TOKEN={old.token}"
    resumed = new.cli("submit", given, new.write(PROGRAM), "--", 2, "resume")
    assert new.run(PROGRAM, 2).stdout in resumed.stdout
