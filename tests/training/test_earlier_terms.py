"""Runs resume although an earlier release gave their data another fingerprint."""

import ast
import os
from functools import partial

import polars as pl
import pytest

import drumline as dl
from drumline.data.logical import code_forms
from drumline.data.planner import query, record
from tests.training.programs import order_sensitive


def resumes(rows):
    try:
        return dl.train(order_sensitive(2), rows, workers=1, name="old", resume=True)
    except dl.ResumeError:
        return None


@pytest.fixture
def as_0_3(connected, monkeypatch):
    """Begins a run with that release's record, and with whatever else is patched meanwhile."""

    def begin(rows):
        monkeypatch.setattr(query, "QueryRecord", partial(record.QueryRecord, 3))
        dl.train(order_sensitive(1), rows, workers=1, name="old")
        monkeypatch.undo()

    return begin


def test_a_run_of_0_3_resumes_on_a_csv_file_with_decimal_commas(tmp_path, as_0_3):
    (path := tmp_path / "trips.csv").write_text("id;risk\n" + "1;1,17E-07\n" * 100)
    rows = dl.read_csv(path)
    rows.plan.source.sampled_schema = pl.Schema({"id": pl.Int64, "risk": pl.String})
    as_0_3(rows.select("id"))
    assert resumes(dl.read_csv(path).select("id"))


@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize(
    ("folder", "time", "old_type"),
    [
        ("logs", "2027-01-01T00:00:00.000000001", pl.Datetime("us")),
        ("logs", "25/01/27", pl.Date()),
        ("at=27-01-05", None, pl.Date()),
    ],
)
def test_a_run_of_0_4_resumes_unless_it_used_a_time_that_is_now_guessed_otherwise(
    tmp_path, monkeypatch, connected, folder, time, old_type, is_used
):
    def train(rows, resume):
        rows = rows.select(pl.col("id") + (pl.col("at").cast(pl.String).str.len_bytes() if is_used else 0))
        name = f"guessed {len(time or '')} {is_used}"
        return dl.train(order_sensitive(1 + resume, 50), rows, workers=1, name=name, resume=resume)

    (tmp_path / folder).mkdir()
    (tmp_path / folder / "a.csv").write_text(
        "id,at\n" + f"1,{time}\n" * 100 if time else "id\n" + "1\n" * 100
    )
    old = dl.read_csv(tmp_path, try_parse_dates=True)
    source = old.plan.source
    source.sampled_schema = pl.Schema(source.sampled_schema | {"at": old_type})
    source.read = lambda *_, **__: (pl.DataFrame({"id": [1] * 100, "at": "as it was read"}) for _ in [0])
    with monkeypatch.context() as patch:
        patch.setenv("DRUMLINE_DATASET_VERSION", "4")
        train(old, resume=False)
    rows = dl.read_csv(tmp_path, try_parse_dates=True)
    if is_used:
        with pytest.raises(dl.ResumeError, match="read a date or time otherwise"):
            train(rows, resume=True)
    else:
        assert train(rows, resume=True).steps == 4


def test_a_run_of_0_3_resumes_with_a_package_from_another_folder(make_cluster, tmp_path):
    (tmp_path / "units.py").write_text("def miles(km):\n    return km * 2\n")
    program = """
        import sys, drumline as dl
        from units import miles
        fit = lambda gang: [len(batch["id"]) for epoch in gang.epochs(1) for batch in epoch.batches(50)]
        rows = dl.range(100).map_batches(lambda frame, more=int(sys.argv[1]): miles(frame) + more)
        print(dl.train(fit, rows, workers=1, name="old", resume=bool(sys.argv[2:])).steps)
    """
    (cluster := make_cluster(up=False)).env["PYTHONPATH"] = f"{tmp_path}:{os.getenv('PYTHONPATH', '')}"
    cluster.up(nodes=2).run(
        program, 0
    )  # That release took it for the user's, as this one does with no record.
    (tmp_path / "units-1.0.dist-info").mkdir()
    (tmp_path / "units-1.0.dist-info" / "RECORD").write_text("units.py,,\n")
    assert "cannot resume" in cluster.run(program, 1, "resume", check=False).stderr
    assert cluster.run(program, 0, "resume").stdout == "2\n"


def rows_from_a_cell(folder, docstring="", factor=1):
    source = f"import math\ndef grown(rows):\n    {docstring}\n    return rows * math.floor({factor})\n"
    (path := folder / f"cell {len(docstring)} {factor}.py").write_text(source)
    namespace = {"__name__": "__main__"}
    for statement in ast.parse(source).body:
        exec(compile(ast.Module([statement], []), str(path), "exec"), namespace)
    return dl.range(100).map_batches(namespace["grown"])


def test_a_docstring_in_a_notebooks_cell_does_not_count(connected, tmp_path):
    dl.train(order_sensitive(1), rows_from_a_cell(tmp_path), workers=1, name="old")
    assert resumes(rows_from_a_cell(tmp_path, '"""It grows."""'))


def test_a_run_that_0_4_began_from_such_a_cell_resumes_unless_it_is_edited(connected, monkeypatch, tmp_path):
    monkeypatch.setattr(code_forms, "_compiled_in_cell", lambda source: set())
    dl.train(order_sensitive(1), rows_from_a_cell(tmp_path), workers=1, name="old")
    monkeypatch.undo()
    assert not resumes(rows_from_a_cell(tmp_path, factor=2)) and resumes(rows_from_a_cell(tmp_path))
