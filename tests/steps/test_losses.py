"""Programs and steps whose process or node is lost."""

from tests.steps.night import Night


def test_a_plain_program_never_runs_twice_unasked(night):
    night.write("tally(); plus(1).write_parquet('table', overwrite=True); die_once(); tally('rest')")
    assert night.submit() == 75
    assert "table: made" in night.output
    assert night.submit() == 75  # As cron would.
    assert night.submit("--redo", "anounce") == 75
    assert (night.ids(), night.text(), night.text("rest")) == ([0, 1], "x", "")
    assert night.submit("--redo", "program") == 0
    assert (night.text(), night.text("rest")) == ("xx", "x")


def test_a_step_that_was_cut_off_runs_again_only_when_named(night):
    night.write("""
        tally("tops")

        @dl.step
        def append():
            tally()
            die_once()

        dl.step(partial(tally, "rest"), name="rest")
    """)
    assert night.submit() == 75 == night.submit()
    assert "These steps have not run: rest." in night.output
    assert (night.text(), night.text("rest")) == ("x", "")
    assert night.submit("--redo", "append") == 0
    assert (night.text("tops"), night.text(), night.text("rest")) == ("x", "xx", "x")
    assert night.submit("--redo", "rest") == 1
    assert "--redo is only for a key that has failed" in night.output


def test_a_step_that_is_called_repeatable_is_believed(night):
    assert night.write("dl.step(lambda: (tally(), die_once()), repeatable=True, name='a')").submit() == 0
    assert (night.text(), night.job()["restarts"]) == ("xx", 1)


def test_steps_get_the_same_values_after_a_loss(night):
    night.write(
        """
        import settings
        settings.SEEN.append("top")

        @dl.step
        def first():
            settings.SEEN.append("first")
            os.environ["LEFT"] = "first"
            return time.time()

        @dl.step(repeatable=True)
        def second(first):
            tally(text=f"{settings.SEEN} {os.environ.get('LEFT')} {first};")
            die_once()
        """,
        settings="__sent__ = ['SEEN']\nSEEN = []",
    )
    assert night.submit() == 0
    before, after, _ = night.text().split(";")
    assert before == after
    assert after.startswith("['top'] None ")


def test_no_step_runs_if_the_programs_last_lines_are_cut_off(night):
    night.write("import atexit\ndl.step(tally)\natexit.register(die_once)")
    assert night.submit() == 75
    assert not night.text()


def test_a_step_is_not_finished_until_its_threads_are(night):
    night.write("""
        from concurrent.futures import ThreadPoolExecutor

        def upload():
            while "after returned" not in Path("points").read_text():
                time.sleep(0.01)
            die_once()
            tally()

        @dl.step(repeatable=True)
        def send():
            ThreadPoolExecutor().submit(upload)
    """)
    assert night.submit() == 0
    assert night.text() == "x"


def test_steps_go_on_after_their_node_is_lost(cluster, tmp_path):
    night = Night(cluster, tmp_path / "night").write("""
        HERE = Path(__file__).parent

        @dl.step
        def append():
            return dl.later(plus(1).write_parquet, "table", overwrite=True)

        @dl.step(repeatable=True)
        def report():
            hold_once()
            tally(text=(HERE / "night.py").exists())
    """)
    job = night.start()
    night.wait_until_held()
    cluster.wipe(night.job()["node"])
    assert night.wait(job) == 0
    assert (night.ids(), night.text()) == ([0, 1], "True")


def test_a_drain_waits_only_for_a_step_that_cannot_repeat(cluster, tmp_path):
    night = Night(cluster, tmp_path / "night").write("""
        dl.step(hold_once, repeatable=True)

        @dl.step
        def mail():
            tally()
            while not os.path.exists("go"):
                time.sleep(0.01)
    """)
    cluster.up(nodes=4)
    job = night.start()
    night.wait_until_held()
    cluster.cli("drain", night.job()["node"])
    cluster.wait_for_status(lambda _: night.text(), "the second step")
    drain = cluster.start_cli("drain", node := night.job()["node"])
    cluster.wait_for_status(lambda now: any(each["id"] == node and each["draining"] for each in now["nodes"]))
    (night.folder / "go").touch()
    assert night.wait(job) == 0 == drain.wait().returncode
    assert night.text() == "x"


def test_a_drain_does_not_wait_for_a_stored_call(cluster, tmp_path):
    night = Night(cluster, tmp_path / "night").write(
        "dl.step(lambda: tally() or dl.later(plus(1).write_parquet, 'table', overwrite=True), name='a')"
    )
    job = night.start(stop_at="calls of a", meanwhile="open('held', 'w'); __import__('time').sleep(600)")
    night.wait_until_held()
    cluster.cli("drain", night.job()["node"])
    assert (night.wait(job), night.ids(), night.text()) == (0, [0, 1], "x")


def test_the_exit_handlers_of_a_step_that_returns_a_call_outlast_a_loss(night):
    night.write("""
        @dl.step
        def a():
            __import__("atexit").register(tally)
            return dl.later(plus(1).write_parquet, "table", overwrite=True)
    """)
    assert (night.submit(stop_at="after written"), night.text()) == (0, "x")


def test_no_call_is_made_if_its_steps_exit_handlers_are_cut_off(night):
    night.write("""
        @dl.step
        def a():
            __import__("atexit").register(die_once)
            return dl.later(plus(1).write_parquet, "table", overwrite=True)
    """)
    assert (night.submit(), night.ids()) == (75, [0])
    assert (night.submit("--redo", "a"), night.ids()) == (0, [0, 1])


def test_a_process_that_exits_with_0_before_its_calls_are_made_fails_the_job(night):
    night.write("""
        dl.step(lambda: dl.later(plus(1).write_parquet, "table", overwrite=True), name="a")
        dl.step(tally)
    """)
    assert (night.submit(stop_at="calls of a", meanwhile="os._exit(0)"), night.ids()) == (1, [0])
    assert (night.submit(), night.ids(), night.text()) == (0, [0, 1], "x")


def test_a_program_trains_although_its_working_directory_is_gone(night):
    night.write("""
        dl.connect()
        os.mkdir("gone"), os.chdir("gone"), os.rmdir("../gone")
        assert dl.train(add_up, dl.range(4), workers=1).values == [12]
    """)
    assert night.submit() == 0
