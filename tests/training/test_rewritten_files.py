"""Only a file that the program wrote anew between two runs counts as its own."""

from drumline.training import rewritten_files


def is_the_programs(path):
    return rewritten_files.has(str(path), path.stat().st_ctime_ns, path.stat().st_size)


def test_a_handle_that_was_open_during_a_run_vouches_for_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(rewritten_files, "_running", set())
    (path := tmp_path / "log").write_text("old")
    rewritten_files.begin("first")
    rewritten_files.end("first")
    with path.open("w") as log:
        print("before", file=log, flush=True)
        assert is_the_programs(path)
        rewritten_files.begin("second")
        rewritten_files.end("second")
        print("after", file=log, flush=True)
    assert not is_the_programs(path)
