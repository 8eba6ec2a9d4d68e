"""What a job's next process does, by its log."""

import pytest

from drumline.runtime.replay.job_log import Entry
from drumline.steps.progress import (
    CutOff,
    End,
    FinishCalls,
    NeverReturned,
    Progress,
    Refuse,
    Reopen,
    RunProgram,
    RunStep,
    Try,
)

FILES, EDITED = {"night.py": "1"}, {"night.py": "2"}


class Log:
    """The steps are `load` and `score`, which are repeatable, with `mail` between them."""

    def __init__(self):
        self.entries, self.clean_ends, self.attempt = [], set(), 0

    def process(self, *entries, is_clean=True):
        for kind, fields in entries:
            self.entries.append(Entry(len(self.entries), kind, fields, self.attempt))
        self.clean_ends |= {self.attempt} if is_clean else set()
        self.attempt += 1
        return self

    def program(self, try_=0, kept=(), files=FILES, is_clean=True):
        steps = {"names": ["load", "mail", "score"], "repeatable": ["load", "score"], "kept": kept}
        started = {"try_": try_, "files": files}
        return self.process(("program", started), ("steps", steps | {"files": files}), is_clean=is_clean)

    def step(self, name, *kinds, stop=None, is_clean=False):
        entries = [(kind, {"step": name, "try_": 0, "stop": stop}) for kind in ("begun", *kinds)]
        return self.process(*entries, is_clean=is_clean)

    def finish(self, *names):
        for name in names:
            self.step(name, "returned", is_clean=True)
        return self

    def move(self, *redo, try_=0, files=FILES, runs=(), is_old=False):
        now = Try(try_ or len(redo), files, frozenset(redo), is_old)
        return Progress(self.entries, self.clean_ends).next_move(now, runs)


def refuses(move, words):
    return isinstance(move, Refuse) and words in move.why


def test_a_clean_night_runs_the_program_and_then_each_step():
    log = Log()
    assert log.move() == RunProgram()
    log.program()
    for name in "load", "mail", "score":
        assert log.move() == RunStep(name)
        log.finish(name)
    assert log.move() == End(0)


@pytest.mark.parametrize("try_", [0, 1])
def test_a_program_that_did_not_end_cleanly_never_runs_again_unasked(try_):
    log = Log().program(is_clean=False)
    assert log.move(try_=try_) == CutOff("program", 0)
    assert log.move("program") == RunProgram()


@pytest.mark.parametrize("kinds", [(), ("returned",), ("call",)])
def test_only_a_repeatable_step_runs_again_after_an_unclean_end(kinds):
    log = Log().program().step("load", *kinds)
    assert log.move() == RunStep("load")
    log.finish("load").step("mail", *kinds)
    assert log.move() == log.move(try_=1) == CutOff("mail", len(log.entries) - len(kinds) - 1)


def test_a_stored_call_is_finished_and_its_step_never_runs_again():
    log = Log().program().finish("load").step("mail", "call", is_clean=True)
    assert log.move() == log.move(try_=1) == FinishCalls("mail", log.entries[-1])
    log.process(("returned", {"step": "mail", "stop": None}))
    assert log.move() == RunStep("score")


def test_a_step_that_ends_its_process_fails_its_try():
    log = Log().program().step("load", is_clean=True)
    assert (log.move(), log.move(try_=1)) == (NeverReturned("load"), RunStep("load"))


@pytest.mark.parametrize("code", [0, 3])
def test_a_stop_ends_the_job(code):
    assert Log().program().step("load", "returned", stop=code, is_clean=True).move() == End(code)


def test_redo_of_a_step_never_runs_the_program_and_counts_once_in_a_try():
    log = Log().program().finish("load").step("mail")
    assert log.move("mail") == Reopen(("mail",))
    log.process(("redo", {"steps": ("mail",), "try_": 1}))
    assert log.move("mail") == RunStep("mail")
    assert isinstance(log.step("mail").move("mail"), CutOff)


def test_redo_of_a_step_must_name_the_later_ones_that_have_begun():
    log = Log().program().finish("load", "mail").step("score")
    assert refuses(log.move("load"), "add --redo mail")
    assert log.move("load", "mail") == Reopen(("load", "mail", "score"))
    assert refuses(log.step("score", "call", is_clean=True).move("load", "mail"), "add --redo score")


@pytest.mark.parametrize("log", [Log(), Log().program(is_clean=False), Log().program().step("load")])
def test_an_unknown_name_is_refused(log):
    assert refuses(log.move("anounce"), "and not anounce")
    assert refuses(log.move("program", "anounce"), "and not anounce")


def test_a_run_is_named_together_with_what_began_it():
    log = Log().program(is_clean=False)
    assert refuses(log.move("eta", runs=["eta"]), "add --redo program")
    assert log.move("eta", "program", runs=["eta"]) == RunProgram()


def test_edited_files_need_redo_of_the_program():
    log = Log().program().finish("load").step("mail")
    assert refuses(log.move(try_=1, files=EDITED | {"new.py": "1"}), "edited: new.py, night.py.")
    assert refuses(log.move("mail", files=EDITED), "add --redo program")
    assert refuses(log.move("program", files=EDITED), "add --redo mail")
    assert log.move("program", "mail", files=EDITED) == RunProgram(("load",))
    assert log.program(2, ("load",), EDITED).move("program", "mail", files=EDITED) == RunStep("mail")


def test_redo_of_the_program_keeps_a_stored_call_but_not_a_repeatable_steps_beginning():
    assert Log().program().step("load", "call", is_clean=True).move("program") == RunProgram(("load",))
    assert Log().program().step("load").move("program") == RunProgram(())


def test_a_redone_program_that_fails_leaves_the_steps_as_they_were():
    log = Log().program().finish("load").program(1, files=EDITED, is_clean=False)
    assert isinstance(log.move("program", files=EDITED), CutOff)
    assert log.move(try_=2) == RunStep("mail")


def test_a_job_of_an_earlier_release_runs_only_when_asked():
    assert refuses(Log().move(is_old=True), "0.7.0 or earlier")
    assert Log().move("program", is_old=True) == RunProgram()


def test_a_setting_that_an_old_release_did_not_record_is_no_difference():
    from drumline.steps.comparing import check_kept

    check_kept(["load"], {"": {}, "load": {}}, {"": {"the umask": "18"}, "load": {}}, [], None)
