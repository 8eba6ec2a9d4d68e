"""A retry does finished work again if something around it has changed that no file of the user's shows."""

import pytest

from tests.cli.test_libraries import environment, wheel
from tests.support.seccomp import skip_without_file_guard
from tests.training.restarting import answer_of
from tests.training.test_open_rerun_bugs import or_refusal
from tests.training.test_retry_edits import submit  # noqa: F401


def test_a_variable_that_only_native_code_reads(submit):  # noqa: F811
    program = "answer(*dl.train(lambda gang: dt.datetime.fromtimestamp(0).hour, workers=1).values)"
    assert [submit(program, options=[f"--env=TZ={zone}"]) for zone in ("UTC", "JST-9")] == [[0], [9]]


def test_an_edit_of_an_installed_library(submit, tmp_path):  # noqa: F811
    python = environment(tmp_path / "env", wheel(tmp_path, "1.0", says="old"))
    program = "answer(*dl.train(lambda gang: __import__('fern').VERSION, workers=1).values)"
    assert submit(program, options=["--python", python]) == ["old"]
    [source] = (
        path for path in (tmp_path / "env").rglob("*.py") if "fern" in f"{path.parent.name}{path.name}"
    )
    source.write_text("VERSION = 'edited'")
    assert submit(program, options=["--python", python]) == ["edited"]


def test_a_new_scratch_folder_with_the_same_rows_is_no_change(submit):  # noqa: F811
    program = """import tempfile
lose_machine = lambda: (answer(), os._exit(3))
dl.range(100).write_parquet(stage := tempfile.mkdtemp(dir=top))
answer(*train_and_lose_machine(dl.read_parquet(stage)))
"""
    assert [submit(program), submit(program)] == [[], [4, 4950]]


def test_nor_is_a_renewed_credential_to_an_unfinished_run(submit):  # noqa: F811
    program = """lose_machine, inner = lambda: (answer(), os._exit(3)), summing()
answer(*train_and_lose_machine(dl.range(100), lambda gang: os.environ["API_TOKEN"] and inner(gang)))
"""
    assert [submit(program, options=[f"--env=API_TOKEN={each}"]) for each in "ab"] == [[], [4, 4950]]


def shift_clocks(monkeypatch, folder, seconds):
    """In every process that starts from now on, but not in files' times. `seconds` may be an expression."""
    (folder / "sitecustomize.py").write_text(
        f"import sys, time\nreal, shift = time.time_ns, {seconds}\n"
        "time.time_ns = lambda: real() + shift * 10**9\ntime.time = lambda: real() / 1e9 + shift"
    )
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")


def test_a_restart_does_not_train_on_its_own_result_if_the_files_clock_is_behind(
    make_cluster, tmp_path, monkeypatch
):
    shift_clocks(monkeypatch, tmp_path, 3600)
    (model := (cluster := make_cluster()).work / "model").write_text("0")
    program = """
[weight] = dl.train(lambda gang: int((top / "model").read_text()) + 1, workers=1).values
(top / "model").write_text(str(weight)), lose_machine(), answer()
"""
    answer_of(cluster, or_refusal(program))
    assert model.read_text() == "1"


def test_a_retry_notices_a_new_file_though_the_controllers_clock_is_behind(request, monkeypatch, tmp_path):
    skip_without_file_guard()
    shift_clocks(monkeypatch, tmp_path, "-3600 * ('drumline.control' in sys.orig_argv)")
    night, flag = request.getfixturevalue("submit"), tmp_path / "prices/flag"
    flag.parent.mkdir()
    program = f"answer(*dl.train(lambda gang: os.path.exists('{flag}'), workers=1).values)"
    night(program), flag.touch()
    assert night(program) == [True]


def test_a_retry_notices_an_edit_in_the_users_cache(request, monkeypatch, tmp_path):
    skip_without_file_guard()  # Without a filter, a retry keeps no run.
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    (file := tmp_path / "home/.cache/rate").parent.mkdir(parents=True)
    night, found = request.getfixturevalue("submit"), []
    for rate in "12":
        file.write_text(rate)
        found += night(f"answer(*dl.train(lambda gang: int(open('{file}').read()), workers=1).values)")
    assert found == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the try's end was noted by the old clock")
def test_a_retry_notices_a_new_file_though_the_controllers_clock_was_set_back(request, monkeypatch, tmp_path):
    skip_without_file_guard()
    shift_clocks(monkeypatch, tmp_path, "3600 * ('drumline.control' in sys.orig_argv)")
    night, cluster = map(request.getfixturevalue, ["submit", "cluster"])
    (flag := tmp_path / "prices/flag").parent.mkdir()
    program = f"answer(*dl.train(lambda gang: os.path.exists('{flag}'), workers=1).values)"
    night(program), cluster.down(), shift_clocks(monkeypatch, tmp_path, 0), cluster.up(), flag.touch()
    assert night(program) == [True]


def test_a_tokenizers_token_is_no_credential(submit):  # noqa: F811
    program = """lose_machine = lambda: (answer(), os._exit(3))
dl.range(100).map_batches(lambda rows: rows * int(os.environ["EOS_TOKEN"])).write_parquet(top / "rows")
answer(*train_and_lose_machine(dl.read_parquet(top / "rows")))
"""
    assert [submit(program, options=[f"--env=EOS_TOKEN={each}"]) for each in "12"] == [[], [0, 9900]]
