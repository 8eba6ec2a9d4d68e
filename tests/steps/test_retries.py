"""Submitting a failed job's key again: `--redo`, `--accept`, and `dl.once`."""

import re

APPEND = (
    "dl.step(lambda: dl.later(plus(1).write_parquet, 'table', overwrite=True), name='a', repeatable=True)"
)
LISTING_AT_THE_TOP = """
    files = sorted(glob.glob("*.csv"))

    @dl.step
    def first():
        pass

    @dl.step(repeatable=True)
    def append():
        rows = dl.concat([dl.read_parquet("table"), dl.read_csv(files)])
        return dl.later(rows.write_parquet, "table", overwrite=True)

    @dl.step(repeatable=True)
    def remove():
        1 / 0
        list(map(os.remove, files))
"""


def token_in(output):
    return re.search(r"--accept (\w+)", output)[1]


def test_an_edit_is_refused_while_a_kept_steps_value_or_code_differs(night):
    (night.folder / "1.csv").write_text("id\n1\n")
    assert night.write(LISTING_AT_THE_TOP).submit() == 1
    (late := night.folder / "2.csv").write_text("id\n2\n")
    night.write(mended := LISTING_AT_THE_TOP.replace("1 / 0", "pass"))
    assert night.submit("--redo", "remove") == 75
    assert "have been edited" in night.output
    assert night.submit("--redo", "program") == 75
    assert "differ from what they ran with: files." in night.output
    token = token_in(night.output)
    assert night.submit("--redo", "program", "--redo", "first") == 75
    assert "add --redo append" in night.output
    assert late.exists()

    late.unlink()
    night.write(mended.replace("overwrite=True", "overwrite=bool(1)"))
    assert night.submit("--redo", "program", "--accept", token) == 75
    assert "ran with: the code of append." in night.output
    assert night.write(mended).submit("--redo", "program") == 0
    assert "keeps the finished steps: first, append" in night.output
    assert (night.ids(), list(night.folder.glob("*.csv"))) == ([0, 1], [])


def test_a_token_accepts_the_differences_that_were_listed(night):
    text = """
        now = time.time()

        @dl.step
        def first():
            import settings
            return now and settings.RATE

        @dl.step(repeatable=True)
        def second(first):
            import settings
            assert settings.RATE > 1
            tally(text=[first, settings.RATE])
    """
    assert night.write(text, settings="RATE = 1").submit() == 1
    assert night.write(text, settings="RATE = 2").submit("--redo", "program") == 75
    assert "ran with: now, settings.py." in night.output
    assert night.submit("--redo", "program", "--accept", token_in(night.output)) == 0
    assert night.text() == "[1, 2]"


def test_kept_steps_must_stay_first(night):
    assert night.write("dl.step(tally)\ndl.step(lambda: 1 / 0, name='b', repeatable=True)").submit() == 1
    assert night.write("dl.step(print)\ndl.step(tally)").submit("--redo", "program") == 75
    assert "must come first" in night.output
    assert night.write("").submit("--redo", "program") == 75
    assert night.text() == "x"


def test_redo_first_says_that_a_write_was_made(night):
    assert night.write(APPEND).submit(stop_at="before returned a", meanwhile="os._exit(9)") == 9
    assert night.submit("--redo", "a") == 75
    assert "table has been made" in night.output
    assert night.write(f"{APPEND}  # Edited.").submit("--redo", "program") == 0
    assert night.ids() == [0, 1]


def test_redo_makes_a_stored_write_anew_that_was_never_made(night):
    other = "import polars as pl; pl.DataFrame({'id': [9]}).write_parquet('table/other.parquet')"
    assert night.write(APPEND).submit(stop_at="calls of a", meanwhile=other) == 1
    assert night.ids() == [0, 9]
    assert night.submit("--redo", "a") == 0
    assert night.ids() == [0, 1, 9]


def test_a_retry_has_its_own_variables(night):
    night.write("""
        os.environ["OWN"] = os.environ["SECRET"]

        @dl.step(repeatable=True)
        def use():
            tally(text=os.environ["OWN"] + os.environ["SECRET"])
            assert os.environ["SECRET"] == "2"
    """)
    assert (night.submit("--env=SECRET=1"), night.submit("--env=SECRET=2")) == (1, 0)
    assert night.text() == "1112"


def test_a_stop_closes_the_key_and_lets_its_series_go_on(night):
    night.write("dl.step(tally)\ndl.step(lambda: dl.stop(3), name='reject')")
    series = f"--series={night.folder}"
    assert night.submit(series) == 3 == night.submit(series)
    assert (night.text(), night.job()["state"]) == ("x", "finished")
    assert night.submit(series, f"--key={night.folder}/next") == 3
    assert night.text() == "xx"


def test_once_stops_a_redone_program_at_its_listing(night):
    (night.folder / "1.csv").write_text("id\n1\n")
    night.write("""
        files = dl.once("input", lambda: sorted(glob.glob("*.csv")))
        assert dl.once("input", list) == files
        dl.concat([dl.read_parquet("table"), dl.read_csv(files)]).write_parquet("table", overwrite=True)
        die_once()
    """)
    assert (night.submit(), night.submit("--redo", "program")) == (75, 1)
    assert "began once('input')" in night.output
    assert night.ids() == [0, 1]


def test_once_stops_a_redone_program_before_it_deletes_what_it_never_loaded(night):
    (night.folder / "1.csv").write_text("id\n1\n")
    night.write("""
        files = sorted(glob.glob("*.csv"))
        rows = dl.concat([dl.read_parquet("table"), dl.read_csv(files)])
        dl.once("append", lambda: rows.write_parquet("table", overwrite=True))
        die_once()
        list(map(os.remove, files))
    """)
    assert night.submit() == 75
    (night.folder / "2.csv").write_text("id\n2\n")
    assert night.submit("--redo", "program") == 1
    assert (night.ids(), len(list(night.folder.glob("*.csv")))) == ([0, 1], 2)
