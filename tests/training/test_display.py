import io
import sys

from drumline.protocol.status_messages import GangProgress, MemberStatus, Progress, StageProgress
from drumline.runtime.session.display import ProgressDisplay


def play(progress, seconds, change=lambda: None):
    now = [0.0]
    display = ProgressDisplay(progress, clock=lambda: now[0])
    while now[0] < seconds:
        now[0] += 0.25
        change()
        display.refresh()
    display.close()


def training(name):
    members, metrics = [MemberStatus(0, "n0")], {"loss": 0.25}
    return GangProgress("r1", name, 1, epoch=2, epochs=20, saved_step=50, members=members, metrics=metrics)


def test_quick_work_shows_nothing(capsys):
    play(Progress(stages=[StageProgress("scan", 10)]), seconds=2)
    assert capsys.readouterr() == ("", "")


def test_a_query_that_stopped_early_shows_nothing(capsys):
    play(Progress(stages=[StageProgress("head", 100, done=1, ended=True)]), seconds=60)
    assert capsys.readouterr() == ("", "")


def test_plain_lines_are_sparse(capsys):
    gang = training("nightly")

    def step():
        gang.step += 1
        gang.rows += 500
        gang.left_s = 4000

    play(Progress(gangs=[gang]), seconds=600, change=step)
    out, err = capsys.readouterr()
    assert out == ""
    assert 5 < len(err.splitlines()) < 20
    for detail in (
        "nightly",
        "epoch 3/20",
        "2.0k rows/s, 1 h 6 min left",
        "loss 0.25",
        "saved step 50",
        "generation 1",
    ):
        assert detail in err.splitlines()[0]


def test_a_terminal_shows_names_as_text_and_leaves_a_piped_stdout_alone(monkeypatch, capsys):
    terminal = io.StringIO()
    terminal.isatty = lambda: True
    monkeypatch.setattr(sys, "stderr", terminal)
    monkeypatch.setenv("TERM", "xterm")
    play(Progress(gangs=[training("[bold]x[/]")]), seconds=2, change=lambda: print("mine"))
    assert "[bold]x[/]" in terminal.getvalue()
    assert capsys.readouterr().out == "mine\n" * 8
