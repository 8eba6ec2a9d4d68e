"""A retry does finished work again if something around it has changed that no file of the user's shows."""

from tests.cli.test_libraries import environment, wheel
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


@pytest.mark.xfail(strict=True)
def test_nor_is_a_renewed_credential_to_an_unfinished_run(submit):  # noqa: F811
    program = """lose_machine, inner = lambda: (answer(), os._exit(3)), summing()
answer(*train_and_lose_machine(dl.range(100), lambda gang: os.environ["API_TOKEN"] and inner(gang)))
"""
    assert [submit(program, options=[f"--env=API_TOKEN={each}"]) for each in "ab"] == [[], [4, 4950]]
