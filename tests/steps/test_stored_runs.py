"""A run outlasts its program, and a retry goes on from its checkpoint."""

import pytest

from tests.steps.keyed_job import TOTAL, Night


@pytest.fixture
def night(shared_cluster, tmp_path):
    return Night(shared_cluster, tmp_path)


def test_a_run_keeps_its_programs_values_and_rows_and_repeats_no_import(night):
    modules = {
        "settings": "import time\nDRAWN, SET = time.time_ns() % 1000 + 1, 0",
        "load": "open('tally', 'a').write('x')",
    }
    source = """
        import load, settings
        settings.SET, local = 7, time.time_ns() % 1000 + 1
        scaled = lambda frame: counted(frame.select(pl.col("id") * settings.SET))
        rows = rows_of(*range(100)).map_batches(scaled).materialize()
        tally("factor", str(7 * settings.DRAWN * local))
        die_at_checkpoint()
        run_of(lambda gang: add_up(gang, settings.DRAWN * local), rows)
        tally("rest")
    """
    assert night.write(source, modules).submit() == 75
    assert "resumes from step" in night.output and f"run '{night.name}': finished" in night.output
    assert night.totals() == [TOTAL * int(night.text("factor"))]
    assert (night.text(), night.text("rest"), len(night.text("rows"))) == ("x", "", 100)


def test_a_run_goes_on_although_its_functions_name_the_programs_folder(night):
    source = """
        from pathlib import Path
        HERE, SCRIPT = Path(__file__).parent, __file__
        sys.path.insert(0, str(HERE / "lib"))

        def scaled(frame):
            assert os.path.exists(SCRIPT)
            return frame.select(pl.col("id") * int((HERE / "scale.py").read_text()))

        die_at_checkpoint()
        run_of(rows=dl.range(100).map_batches(scaled))
    """
    assert night.write(source, {"scale": "3"}).submit() == 75 and "resumes from step" in night.output
    assert night.totals() == [3 * TOTAL]


def test_a_run_that_holds_a_ref_warns_and_keeps_its_checkpoint(night):
    night.write("""
        ref = dl.put(3)
        die_at_checkpoint()
        run_of(lambda gang: add_up(gang, dl.get(ref)), resume=os.path.exists("died"))
    """)
    assert (
        night.submit() == 75 and "cannot go on if" in night.output and "could not be stored" in night.output
    )
    assert night.submit("--redo", "program") == 0 and "resumes from step" in night.output
    assert night.totals() == [3 * TOTAL]


@pytest.mark.parametrize(
    "fault", ["die_once_stored()", "die_at_entry('trained')", "die_at_entry('returned')"]
)
def test_a_run_that_starts_from_its_own_name_is_made_once(night, fault):
    night.write(f"""
        @dl.step
        def one():
            return later_run_of()

        @dl.step
        def two():
            {fault}
            return later_run_of(init_from=NAME)

        @dl.step
        def tell(two):
            tally(text=str(two.values[0]))
    """)
    assert night.submit() == 0 and night.has_died()
    assert night.totals() == [2 * TOTAL] == [float(night.text())]


def test_a_run_starts_from_a_model_that_is_too_large_to_store(night):
    night.write("""
        def fit(gang):
            weights = np.zeros(9_000_000)
            gang.track(weights=weights)
            for epoch in gang.epochs(1):
                for batch in epoch.batches(1):
                    weights += np.random.default_rng(0).random(len(weights))
            return weights[0] / np.random.default_rng(0).random()

        @dl.step
        def one():
            return later_run_of(fit, dl.range(1), workers=1)

        @dl.step
        def two():
            return later_run_of(fit, dl.range(1), workers=1, init_from=NAME)

        dl.step(lambda two: tally(text=str(two.values[0])), name="tell")
    """)
    assert night.submit() == 0 and night.text() == "2.0"


SWAP = """
    def swap():
        old = os.stat("in.csv")
        open("new", "w").write("id\\n" + "{value}\\n" * 100)
        os.utime("new", ns=(old.st_atime_ns, old.st_mtime_ns))
        os.rename("new", "in.csv")

    @dl.step
    def train():
        die_at_checkpoint(meanwhile=swap)
        rows = dl.read_csv("in.csv").map_batches(counted, schema=dict(id=pl.Int64))
        return later_run_of(rows=rows, shuffle={shuffle!r})
"""


def test_a_run_does_not_mix_its_input_with_a_file_of_equal_size_and_time(night):
    (night.folder / "in.csv").write_text("id\n" + "1\n" * 100)
    night.write(SWAP.format(value=2, shuffle="blocks"))
    assert night.submit() == 1 and "has changed its rows" in night.output


@pytest.mark.parametrize("value", [1, 2], ids=["another host's copy", "a replacement"])
def test_a_run_that_has_stored_all_of_its_input_keeps_those_rows_whatever_the_inodes(night, value):
    (night.folder / "in.csv").write_text("id\n" + "1\n" * 100)
    assert night.write(SWAP.format(value=value, shuffle=True)).submit() == 0
    assert "resumes from step" in night.output
    assert (night.totals(), len(night.text("rows"))) == ([200], 100)


SPLIT = """
    def fit(gang):
        total = add_up(gang)
        return total + gang.all_reduce(np.array([sum(float(e["id"].sum()) for e in gang.validation(2))]))[0]

    @dl.step
    def train():
        die_at_checkpoint(meanwhile=swap)
        rows = dl.read_csv("in.csv", row_index_name="at")
        kept = rows.filter(pl.col("at") < 80).map_batches(counted, schema=rows.schema)
        return later_run_of(fit, kept, validation=rows.filter(pl.col("at") >= 80))

    dl.step(lambda train: tally(text=str(train.values[0])), name="tell")
"""


@pytest.mark.parametrize("value", [1, 2], ids=["another host's copy", "a replacement"])
def test_a_run_does_not_validate_on_another_version_of_the_file_that_it_has_stored(night, value):
    (night.folder / "in.csv").write_text("id\n" + "1\n" * 100)
    code = night.write(SWAP.partition("    @dl.step")[0].format(value=value) + SPLIT).submit()
    if value == 1:  # The run keeps its old blocks.
        assert (code, night.text(), len(night.text("rows"))) == (0, "180.0", 80)
    else:
        assert code == 1 and "has changed its rows" in night.output


BESIDE_MATERIALIZED = SPLIT.replace("schema=rows.schema)", "schema=rows.schema).materialize()")
BESIDE_A_RUN = """
    def once_lost(gang):
        while not os.path.exists("died"):
            time.sleep(0.02)
        return add_up(gang)

    @dl.step
    def train():
        die_at_checkpoint(meanwhile=swap)
        return {fn.__name__: later_run_of(fn, dl.read_csv("in.csv"), fn.__name__, workers=1)
                for fn in (add_up, once_lost)}

    dl.step(lambda train: tally(text=str(sum(each.values[0] for each in train.values()))), name="tell")
"""
MIXES = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is taken for a copy")


@pytest.mark.parametrize("value", [1, pytest.param(2, marks=MIXES)], ids=["a copy", "a replacement"])
@pytest.mark.parametrize(
    ("source", "total"), [(BESIDE_MATERIALIZED, 180), (BESIDE_A_RUN, 400)], ids=["materialized", "a run"]
)
def test_a_successor_reads_no_other_version_than_its_step_has_read(night, source, total, value):
    (night.folder / "in.csv").write_text("id\n" + "1\n" * 100)
    code = night.write(SWAP.partition("    @dl.step")[0].format(value=value) + source).submit()
    assert night.has_died() and (code == 0 or (value == 2 and "changed" in night.output))
    if code == 0 and float(night.text()) != total:
        pytest.fail(f"it has mixed two versions into {night.text()}")


def test_blocks_that_a_run_cannot_adopt_are_freed_before_it_ends(night):
    (night.folder / "in.csv").write_text("id\n" + "1\n" * 100)
    night.write(
        SWAP.partition("    @dl.step")[0].format(value=1)
        + """
    def note_blocks():
        from drumline.protocol.store_messages import ListObjects
        from drumline.runtime.session.connecting import current_session
        session = current_session()
        listing = ListObjects(f"{session.caller.job}/data-train")
        found = (session.run(session.pool.call(node.address, listing)) for node in session.nodes.values())
        return {each.name for listed in found for each in listed}

    def fit(gang):
        def look(gang):
            if gang.rank == 0 and gang.step == 5 and first_time("old"):
                tally("old", " ".join(note_blocks()))
            until = time.monotonic() + 60
            while gang.generation and not note_blocks().isdisjoint(open("old").read().split()):
                assert time.monotonic() < until, "the old blocks are still stored"
                time.sleep(0.1)
        return add_up(gang, on_step=look)

    @dl.step
    def train():
        die_at_checkpoint(meanwhile=swap)
        return later_run_of(fit, dl.read_csv("in.csv"), shuffle="blocks", deterministic=False)
    """
    )
    assert night.submit() == 0 and "resumes from step" in night.output
    assert night.text("old") and night.totals() == [200]


def test_a_task_that_has_trained_never_runs_again(night):
    night.write("""
        @dl.remote
        def tune(name, then):
            tally(name)
            run_of(name=name, workers=1)
            then()
            return dl.load_checkpoint(NAME + name).state["total"][0]

        assert dl.get(tune.remote("a", int)) == 9900 == dl.load_checkpoint(NAME + "a").state["total"][0]
        dl.get(tune.remote("b", die_once))
    """)
    assert night.submit() == 1 and "WorkerCrashedError" in night.output and night.text("b") == "x"


def test_a_loop_of_runs_stops_after_its_present_round(night):
    night.write("""
        for round in range(3):
            round == 1 and die_at_checkpoint()
            run_of(init_from=NAME if round else None)
    """)
    assert night.submit() == 75 and night.output.count("': finished") == 2
    assert night.totals() == [2 * TOTAL]


# Retries.

CRASH = """
    def crash(gang):
        gang.rank or tally("steps", f"{gang.step} ")
        gang.step == 35 and gang.rank == 0 and die_once()
    fit = partial(add_up, on_step=crash)
"""
ENDINGS = {
    "uncaught": "run_of(fit, max_restarts=0)",
    "caught and turned into an exit": """
    try:
        run_of(fit, max_restarts=0)
    except dl.GangFailedError:
        sys.exit("the run has failed")
    """,
    "in a thread": """
    from concurrent.futures import ThreadPoolExecutor
    ThreadPoolExecutor().submit(run_of, fit, max_restarts=0).result()
    """,
    "within a step": """
    dl.step(lambda: run_of(fit, max_restarts=0), name="train")
    """,
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_retry_goes_on_with_a_run_whose_error_ended_the_program(night, ending):
    assert night.write(f"{CRASH}    {ENDINGS[ending]}").submit() == 1
    (night.folder / "steps").unlink()
    assert night.submit() == 75 and "': finished" in night.output
    assert int(night.text("steps").split()[0]) >= 20 and night.totals() == [TOTAL]


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("run_of(fit, max_restarts=0)", "program"),
        ("dl.step(lambda: later_run_of(fit, max_restarts=0), name='t')", "t"),
    ],
)
def test_redo_must_name_a_run_that_has_a_checkpoint(night, source, name):
    assert night.write(f"{CRASH}    {source}").submit() == 1
    (night.folder / "steps").unlink()
    assert night.submit("--redo", name) == 75 and f"add --redo {night.name}" in night.output
    assert not night.text("steps")
    assert night.submit("--redo", name, "--redo", night.name) == 0
    assert int(night.text("steps").split()[0]) <= 1 and night.totals() == [TOTAL]


def test_a_retry_after_a_cancel_goes_on_with_the_run(night):
    night.write("""
        def wait_once(gang):
            if gang.step == 35 and gang.rank == 0 and first_time("waited"):
                print("under way", flush=True)
                time.sleep(600)
        run_of(partial(add_up, on_step=wait_once))
    """)
    first = night.start().wait_for_output("under way")
    [job] = [each["id"] for each in night.cluster.status()["jobs"] if each["state"] == "running"]
    night.cluster.cli("cancel", job)
    first.wait(check=False)
    assert night.submit("--redo", "program") == 75 and "has a checkpoint" in night.output
    assert night.submit() == 75 and "resumes from step" in night.output
    assert night.submit() == 75 and "': finished" in night.output and night.totals() == [TOTAL]


GIVES_UP = """
    def late(*_):
        raise TimeoutError
    signal.signal(signal.SIGUSR1, late)
    program = os.getpid()

    def stall(gang):
        if gang.step == 25:
            gang.rank or os.kill(program, signal.SIGUSR1)
            time.sleep(600)
    try:
        run_of(partial(add_up, on_step=stall), name="big")
    except TimeoutError:
        {before}
        run_of(name="small")
        {after}
"""


@pytest.mark.parametrize(("before", "after"), [("die_at_checkpoint()", "pass"), ("pass", "1 / 0")])
def test_a_run_that_the_program_gave_up_does_not_go_on(night, before, after):
    assert night.write(GIVES_UP.format(before=before, after=after)).submit() != 0
    assert night.submit() == 75 and "big': raised an error" in night.output
    assert night.totals("small") == [TOTAL]


def test_runs_in_threads_go_on_side_by_side_and_one_failure_stops_no_other(night):
    night.write("""
        from concurrent.futures import ThreadPoolExecutor
        rows, program = dl.range(100).map_batches(counted).materialize(), os.getpid()

        def meet(scale, gang):
            "All three must be at step 25 at once: before the loss, and again after it."
            if gang.step == 25:
                open(f"at-{gang.generation}-{scale}", "w").close()
                while not all(os.path.exists(f"at-{gang.generation}-{each}") for each in (1, 2, 3)):
                    time.sleep(0.02)
                if gang.generation == 0:
                    scale == 1 and os.kill(program, signal.SIGKILL)
                    time.sleep(600)
                assert scale != 1 or not first_time("failed"), "a bad rate"

        def trial(scale):
            run_of(partial(add_up, scale=scale, on_step=partial(meet, scale)), rows, str(scale), workers=1)
        list(ThreadPoolExecutor(3).map(trial, (1, 2, 3)))
    """)
    assert night.submit() == 75 and "1': failed, and a retry goes on with it" in night.output
    assert night.totals("2", "3") == [2 * TOTAL, 3 * TOTAL] and len(night.text("rows")) == 100


def test_the_same_run_under_another_key_harms_neither(night):
    night.write("""
        def wait(gang):
            if gang.step == 25 and gang.rank == 0 and first_time("waited"):
                print("under way", flush=True)
                while not os.path.exists("other"):
                    time.sleep(0.02)
                os.kill(program, signal.SIGKILL)
        program = os.getpid()
        run_of(partial(add_up, on_step=wait))
    """)
    first = night.start().wait_for_output("under way")
    assert night.submit(key="other") == 0
    (night.folder / "other").touch()
    assert first.wait(check=False).returncode == 75 and night.totals() == [TOTAL]


# Names.

OTHER_JOB = """
    def train_elsewhere(scale, as_child=False, programs=dict(os.environ)):
        variables = programs | (os.environ if as_child else {})
        as_child or variables.pop("DRUMLINE_JOB")
        top = open(__file__).read().partition("def train_elsewhere")[0]
        source = f"{top}run_of(partial(add_up, scale={scale}))"
        subprocess.run([sys.executable, "-c", source], env=variables, check=True)

    def total():
        return dl.load_checkpoint(NAME).state["total"][0]
"""


def test_a_name_gives_the_jobs_own_run_in_a_later_step_or_its_childs(night):
    night.write(f"""{OTHER_JOB}
    dl.step(lambda: later_run_of(), name="train")

    @dl.step
    def publish():
        train_elsewhere(5)
        tally(text=f"{{total()}} ")
        train_elsewhere(2, as_child=True)
        tally(text=f"{{total()}}")
    """)
    assert night.submit() == 0 and night.text() == "9900.0 19800.0"


def test_a_gang_keeps_the_model_that_a_name_first_gave_it(night):
    night.write(f"""{OTHER_JOB}
    def fit(gang):
        tally(text=f"{{total()}} ")
        gang.generation or die_once(lambda: train_elsewhere(5))

    train_elsewhere(1)
    dl.train(fit, workers=1)
    tally(text=f"{{total()}}")
    """)
    assert night.submit() == 0 and night.text() == "9900.0 9900.0 49500.0"


def test_a_query_keeps_the_model_that_a_name_first_gave_it(night):
    night.write(f"""{OTHER_JOB}
    def score(frame):
        tally(text=f"{{total()}} ")
        die_once(lambda: train_elsewhere(5))
        return frame

    train_elsewhere(1)
    for _ in range(2):
        rows_of(1).map_batches(score).collect()
    """)
    assert night.submit() == 0
    assert list(dict.fromkeys(night.text().split()[:2])) == ["9900.0"] and night.text().endswith("49500.0 ")


def test_a_pytorch_run_ends_with_the_clean_runs_bits(night):
    night.write("""
        import torch

        def fit(gang):
            model = torch.nn.Sequential(torch.nn.Linear(1, 4), torch.nn.Dropout(0.2), torch.nn.Linear(4, 1))
            optimizer = torch.optim.Adam(model.parameters())
            gang.track(model=model, optimizer=optimizer)
            for epoch in gang.epochs(2):
                for batch in epoch.batches(2):
                    time.sleep(0.01)
                    optimizer.zero_grad()
                    model(torch.tensor(batch["id"]).float()[:, None]).square().mean().backward()
                    optimizer.step()
            return model.state_dict()

        @dl.step
        def clean():
            return later_run_of(fit, name="clean", workers=1)

        @dl.step
        def lost():
            die_at_checkpoint()
            return later_run_of(fit, name="lost", workers=1)

        @dl.step
        def compare(clean, lost):
            assert lost.generations == 2
            assert all(torch.equal(each, lost.values[0][name]) for name, each in clean.values[0].items())
    """)
    assert night.submit() == 0 and "resumes from step" in night.output
