"""A finished run on rows in a temporary folder is kept if the same bytes are staged again."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

NIGHT = """import tempfile
with tempfile.TemporaryDirectory(dir=top) as stage:
    {staging}
    total = dl.train(summing(), dl.read_parquet(stage), workers=1, name="night").values[0][1]
lose_machine() if {is_lost} else None
answer(total, dl.load_checkpoint("night").run)
"""
STAGINGS = {
    "by Drumline": ("dl.range(100).write_parquet(stage)", [4950, "r1"]),
    "by Polars": ("pl.DataFrame({'id': [1, 2]}).write_parquet(stage + '/rows.parquet')", [3, "r1"]),
    "other rows": ("pl.DataFrame({'id': [1, 2 + again]}).write_parquet(stage + '/rows.parquet')", [4, "r2"]),
}


@pytest.mark.parametrize(("staging", "expected"), STAGINGS.values(), ids=STAGINGS)
def test_after_a_restart(cluster, staging, expected):
    assert answer_of(cluster, NIGHT.format(staging=staging, is_lost=True)) == expected


def test_in_a_retry(submit):  # noqa: F811
    programs = [
        NIGHT.format(staging=f"dl.range({rows}).write_parquet(stage)", is_lost=False) for rows in "445"
    ]
    first, second, third = map(submit, programs)
    assert (first, second, third[0]) == ([6, "r1"], [6, "r1"], 10)


def test_a_folder_that_once_keeps_is_no_other_input(cluster):
    program = """import tempfile
dl.range(4).write_parquet(stage := dl.once("stage", lambda: tempfile.mkdtemp(dir=top)))
dl.train(summing(), dl.read_parquet(stage), workers=1, name="night")
lose_machine(), answer(dl.load_checkpoint("night").run)
"""
    assert answer_of(cluster, program) == ["r1"]


def test_a_model_that_goes_to_the_same_folder_is_written_again(cluster):
    program = """import tempfile
dl.range(4).write_parquet((stage := tempfile.mkdtemp(dir=top)) + "/rows")
fit = lambda gang: np.save(f"{stage}/total.npy", summing()(gang)[1])
dl.train(fit, dl.read_parquet(f"{stage}/rows"), workers=1, name="night")
lose_machine(), answer(np.load(f"{stage}/total.npy").item(), dl.load_checkpoint("night").run)
"""
    assert answer_of(cluster, program) == [6, "r1"]
