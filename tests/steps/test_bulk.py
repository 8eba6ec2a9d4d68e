"""What grows with a job is stored once, and in parts."""

import secrets


def test_a_sweep_stores_its_list_of_files_once(night):
    for _ in range(300):
        (night.folder / "logs" / (name := secrets.token_hex(100))).parent.mkdir(exist_ok=True)
        (night.folder / "logs" / f"{name}.csv").write_text("id\n1\n")
    night.write("""
        import atexit
        from drumline.runtime.replay import job_log

        def count(gang):
            return sum(len(batch["id"]) for epoch in gang.epochs(1) for batch in epoch.batches(500))

        @dl.step
        def rows():
            return dl.later(dl.read_csv("logs").materialize)

        @dl.step
        def sweep(rows):
            held = dl.read_csv("logs", infer_schema_files=1)
            calls = {at: dl.later(dl.train, count, rows, validation=held, workers=1) for at in range(3)}
            atexit.register(show)
            return calls

        def show():
            name = sorted(os.listdir("logs"))[150].encode()  # No sample, whose name a plan has too.
            log = job_log.job_log()
            kept = [each for each in log.entries if each.kind != "deed" or each.attempt == log.caller.attempt]
            print("lists:", sum(log.body(each).count(name) for each in kept))

        @dl.step
        def report(sweep):
            print("rows:", [each.values[0] for each in sweep.values()])
    """)
    assert night.submit() == 0
    assert "rows: [300, 300, 300]" in night.output
    assert "lists: 2\n" in night.output


def test_a_program_with_thousands_of_files_runs(night):
    for number in range(4000):
        (night.folder / "code" / f"{number:0230}.py").touch()
    night.write("dl.step(tally)")
    assert night.submit() == 0
    assert night.text() == "x"
