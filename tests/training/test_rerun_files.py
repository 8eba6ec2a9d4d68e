"""A file that runs read and write is, after a restart or a retry, as a clean run would have left it."""

import errno
import functools
import http.server
import json
import os
import py_compile
import threading

import pytest
from drumline.runtime.reruns import file_watcher

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

FILES = """import uuid
read = lambda name, default=None: json.loads((top / name).read_text()) if (top / name).exists() else default
write = lambda name, value: (top / name).write_text(json.dumps(value))
weight = lambda name: dl.load_checkpoint(name).state["w"].item()

def stage(name, rate, start=lambda: 0, each=lambda w: None, end=lambda w: None, label="", **options):
    def fit(gang):
        gang.track(w=(w := np.zeros(1) + start() + 0 * len(label)))
        for epoch in gang.epochs(2):
            for batch in epoch.batches(1) if label else ():  # Only steps show what a label does.
                pass
            w += rate
            gang.rank or each(w.item())
        gang.all_reduce(np.ones(1))
        gang.rank or end(w.item())
    dl.train(fit, name=name, **{"workers": 1, "data": dl.range(1) if label else None} | options)

load, save = lambda: read("w"), lambda w: write("w", w)
add = lambda w: write("history", [*read("history", []), w])
"""
RETRIES = {
    "a stage on another's file": (
        "stage('a', RATE, end=save), stage('b', 50, load, end=save), answer(weight('b'), load())",
        [104, 104],
    ),
    "a stage on the program's file": (
        "save(RATE), stage('b', 50, load, end=save), answer(weight('b'), load())",
        [102, 102],
    ),
    "a sweep with one history": (
        "for each in zip('abc', [5, RATE, 3]):\n    stage(*each, end=add)\nanswer(*read('history'))",
        [7, 10, 4, 6],
    ),
    "a run that failed": (
        "try:\n    stage('a', 2, load, lambda w: (save(w), 1 / (RATE - 1)))\n"
        "except dl.TaskError:\n    pass\nanswer(load())",
        [104],
    ),
    "two ranks": ("stage('a', RATE, load, end=save, workers=2), answer(weight('a'), load())", [104, 104]),
}


@pytest.mark.parametrize(("program", "expected"), RETRIES.values(), ids=RETRIES)
def test_an_edited_retry_gives_what_a_clean_run_would(cluster, submit, program, expected):  # noqa: F811
    (cluster.work / "w").write_text("100")
    (cluster.work / "history").write_text("[7]")
    assert [submit(f"{FILES}RATE = {rate}\n{program}") for rate in (1, 2)][1] == expected


def test_a_retry_keeps_stages_whose_files_are_written_as_before(submit):  # noqa: F811
    program = f"""{FILES}save(1), stage('a', 1, load, end=save), stage('b', 50, load, end=save)
answer(load(), dl.load_checkpoint('a').run, dl.load_checkpoint('b').run)"""
    assert submit(program) == submit(program) == [103, "r1", "r2"]


def test_a_repeated_ending_leaves_what_the_run_read_and_wrote(cluster):
    program = f"""{FILES}label = uuid.uuid4().hex
stage("loop", 1, load, save, label=label)
stage("new", 1, end=add, label=label)
stage("large", 1, end=lambda w: write("large", [each + w for each in read("large")]), label=label)
stage("ids", 1, end=lambda w: write("ids", [*read("ids"), label]))
lose_machine(), answer(load(), read("history"), read("large")[0], read("ids") == [0, label])
"""
    for name, value in {"w": 100, "large": [100] * 40_000, "ids": [0]}.items():
        (cluster.work / name).write_text(json.dumps(value))
    assert answer_of(cluster, program) == [102, [2], 102, True]
    assert not list(cluster.work.glob("*.copy"))


def test_a_sweep_keeps_what_its_loops_added_to_one_history(cluster):
    (cluster.work / "history").write_text("[7]")
    program = f"""{FILES}seen = []
for rate in 1, 10:
    stage(f"m {{rate}}", rate, lambda: 0 * len(read("history")), add), seen.append(read("history"))
lose_machine(), answer(*seen)
"""
    assert answer_of(cluster, program) == [[7, 1, 2], [7, 1, 2, 10, 20]]


def test_a_run_that_begins_anew_does_not_start_from_the_lost_ones_file(cluster):
    (cluster.work / "w").write_text("100")
    program = f"""{FILES}from drumline.protocol.call_messages import ListCalls
def lose_once_noted():
    while not any(b"uses 2" in (note := call.note or b"") and note.count(b"\\xa1w") > 1 for call in calls()):
        time.sleep(0.02)
    lose_machine()

calls = lambda: (session := dl.connect()).run(session.leader.call(ListCalls(session.caller)))
again or threading.Thread(target=lose_once_noted).start()
each = lambda w: (save(w), again or time.sleep(600))
stage("m", 1, load, each, data=dl.range(1 + again)), answer(load())
"""
    assert answer_of(cluster, program) == [102]


ONE_ROUND = f"""{FILES}dl.once("base", lambda: stage("m", 50))
try:
    stage("m", day := read("day", 1), init_from="m"), write("day", day + 1), answer(weight("m"))
except dl.ResumeError as error:
    answer("may follow that run or replace it" in str(error))
"""


def test_a_retry_with_no_edit_does_not_take_the_next_round_for_the_last(submit):  # noqa: F811
    assert [submit(ONE_ROUND), submit(ONE_ROUND)] == [[102], [True]]


READERS = {
    "a script": ("rate.py", "__import__('runpy').run_path(f'{top}/rate.py')['RATE']"),
    "a child's script": ("rate.py", "int(os.popen(f'{sys.executable} {top}/rate.py').read())"),
    "a child's module": ("rate.py", "int(os.popen(f'{sys.executable} -c \"import rate\"').read())"),
    "a wide space": ("a\u3000b", "(top / 'a\\u3000b').read_text()[6]"),
    "opened to append": ("rate", "((file := open(top / 'rate', 'a+')).seek(0), file.read())[1][6]"),
    "only its size": ("rate", "(top / 'rate').stat().st_size"),
    "its size, by a child": ("rate", "os.popen(f'stat -c %s {top}/rate').read()"),
}


@pytest.mark.parametrize(("name", "reader"), READERS.values(), ids=READERS)
def test_a_retry_notices_an_edit(cluster, submit, name, reader):  # noqa: F811
    found = []
    for rate in 1, 22:
        (cluster.work / name).write_text(f"print({rate})\nRATE = {rate}")
        if name == "rate.py":
            py_compile.compile(cluster.work / name)
        found += submit(f"{FILES}stage('m', 0, lambda: int({reader})), answer(weight('m'))")
    assert found[0] != found[1]


def test_the_users_own_files_in_system_folders_count(submit):  # noqa: F811
    program = """import pwd
from drumline.runtime.reruns.job_log import job_log_of
from drumline.training.reruns.stored import stored_runs_of
def fit(gang):
    pwd.getpwall()
    for path in "/usr/src/app/rate", "/usr/local/app/rate", "/etc/app/rate", "/usr/share/app/rate":
        try:
            pathlib.Path(path).read_text()
        except OSError:
            pass

dl.train(fit, workers=1)
answer(*sorted(stored_runs_of(job_log_of(dl.connect())).present[0].uses.inputs))
"""
    assert submit(program) == ["/etc/app/rate", "/usr/local/app/rate", "/usr/src/app/rate"]


def test_a_handler_of_childrens_ends_makes_no_call_fail(submit):  # noqa: F811
    program = """
def fit(gang):
    signal.signal(signal.SIGCHLD, lambda *_: None)  # As PyTorch's loader does.
    for _ in range(100):
        child = os.posix_spawnp("true", ["true"], {})
        while not os.waitpid(child, os.WNOHANG)[0]:
            os.listdir(top)
    return "done"

answer(*dl.train(fit, workers=1).values)
"""
    assert submit(program) == ["done"]


@pytest.mark.parametrize("job", ["sleep 0.001", "kill -USR1 $$"])
def test_nor_does_that_of_a_shell_make_its_pattern_match_nothing(submit, job):  # noqa: F811
    program = """
(top / "d").mkdir(), (top / "d/a").touch()
script = f"cd {top}; trap : USR1; "
script += "for i in $(seq 100); do JOB & for j in 1 2 3 4 5 6 7 8; do echo d/*; done; done"
answer(*dl.train(lambda gang: os.popen(script).read().count("d/a"), workers=1).values)
"""
    assert submit(program.replace("JOB", job)) == [800]


def open_as_ranks(path, content, aside):
    """Returns the error that each got."""
    leftovers, errors = {str(path): (file_watcher.stamp_of(str(path)), content, str(aside), None)}, []
    watchers = [file_watcher.Files("(?!)", leftovers, False) for _ in range(8)]
    opening = lambda each: errors.append(each.on_open(str(path), os.O_RDONLY))  # noqa: E731
    ranks = [threading.Thread(target=opening, args=[each]) for each in watchers]
    [rank.start() for rank in ranks], [rank.join() for rank in ranks]
    return set(errors)


@pytest.mark.parametrize("before", [b"first", None])
def test_no_version_of_a_file_is_lost_when_it_is_set_aside(tmp_path, before):
    for version in "one", "another":  # Each cluster's runs count from r1.
        (tmp_path / "w").write_text(version)
        assert open_as_ranks(tmp_path / "w", before, tmp_path / ".aside") == {0}
    found = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    assert found == {".aside": b"one", ".aside-2": b"another"} | ({"w": before} if before else {})


def test_a_link_stays_one_when_its_file_is_put_back(tmp_path):
    (tmp_path / "w").write_text("result"), (tmp_path / "link").symlink_to("w")
    open_as_ranks(tmp_path / "link", b"first", tmp_path / ".aside")
    assert (tmp_path / "link").is_symlink() and (tmp_path / "w").read_text() == "first"


def test_a_file_that_cannot_be_put_back_is_not_read(tmp_path):
    (tmp_path / "w").write_text("result")
    assert open_as_ranks(tmp_path / "w", b"first", tmp_path / "no folder" / ".aside") == {errno.EACCES}


def test_an_edited_retry_does_not_take_the_next_round_for_the_last(submit):  # noqa: F811
    assert [submit(f"EDIT = {edit}\n{ONE_ROUND}") for edit in (1, 2)] in ([[102], [True]], [[102], [106]])


def test_a_retry_notices_an_edit_on_a_server(cluster, submit):  # noqa: F811
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=cluster.work)
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url, found = f"http://127.0.0.1:{server.server_port}/rate", []
        program = f"from urllib.request import urlopen\nstage('m', 0, lambda: int(urlopen({url!r}).read()))"
        for rate in "12":
            (cluster.work / "rate").write_text(rate)
            found += submit(f"{FILES}{program}\nanswer(weight('m'))")
        server.shutdown()
    assert found == [1, 2]


def test_a_file_that_is_read_just_after_it_was_written_was_not_read_first(tmp_path):
    watcher, path = file_watcher.Files("(?!)", {}, False), tmp_path / "w"
    watcher.on_open(str(path), os.O_WRONLY), path.touch(), watcher.on_open(str(path), os.O_RDONLY)
    assert [kind for kind, *_ in watcher.events] == [file_watcher.CREATED]


def test_a_shell_that_traps_a_signal_opens_every_file(submit):  # noqa: F811
    program = """
(top / "a").touch()
script = f"cd {top}; trap : USR1; for i in $(seq 100); do kill -USR1 $$ & "
script += "for j in 1 2 3 4 5 6 7 8; do echo opened < a; done; done"
answer(*dl.train(lambda gang: os.popen(script).read().count("opened"), workers=1).values)
"""
    assert submit(program) == [800]
