"""What one process of a job has learnt, the others know."""

from tests.formats.test_added_entries import log_of

FACTS = """
    from drumline.runtime.replay import facts

    def note(value):
        facts.note("read", "trips", value)

    def show(**options):
        print("known:", *(f"{each.step}={each.value}" for each in facts.find("read", "trips", **options)))
"""


def test_every_process_of_a_job_notes_and_finds_facts(night, run):
    night.write(
        """
        from learning import facts, note, show
        note(1)

        @dl.step
        def first():
            note(2), note(2), facts.note("read", "other", 0)
            dl.get(dl.remote(note).remote(3))
            subprocess.run([sys.executable, "-c", "from learning import *; note(4)"], cwd="code", check=True)
            if not os.fork():
                note(5), os._exit(0)
            os.wait()
            note(6)

        @dl.step
        def second():
            show()
            print("task:", dl.get(dl.remote(lambda: len(facts.find("read", "trips"))).remote()))
        """,
        learning=FACTS,
    )
    assert run() == 0
    assert "known: program=1 first=2 first=3 first=4 first=5 first=6\ntask: 6\n" in night.output


def test_a_step_that_begins_again_drops_its_facts(night):
    night.write(
        """
        from learning import note, show
        note(os.environ["TRY"])

        @dl.step
        def first():
            note(os.environ["TRY"])

        @dl.step
        def second():
            note(os.environ["TRY"]), show(), show(with_redone=True)
            os._exit(1)
        """,
        learning=FACTS,
    )
    assert night.submit("--env=TRY=a") != 0
    assert night.submit("--env=TRY=b", "--redo=second") != 0
    assert "known: program=a first=a second=b\nknown: program=a first=a second=a second=b\n" in night.output
    assert night.submit("--env=TRY=c", "--redo=second", "--redo=program") != 0
    assert "known: first=a program=c second=c\n" in night.output


def test_a_note_fetches_no_known_facts_and_a_refusal_misses_none(monkeypatch):
    notes, fetched = {}, []
    log, child = log_of(notes, monkeypatch), log_of(notes, monkeypatch)
    listed = log._list
    monkeypatch.setattr(log, "_list", lambda *span: fetched.extend(found := listed(*span)) or found)
    child.facts(is_quick=True)
    for number in range(100):
        assert len(log.facts(is_quick=True)) == number
        log.add_fact({"value": number}, None)
    assert len(fetched) < 100
    child.add_fact({"value": "late"}, None)
    assert len(log.facts()) == 101
    child.facts(is_quick=True)
    child.add_fact({"value": "last"}, None)
    assert log.facts(is_quick=True)[-1] == {"value": "last"}
