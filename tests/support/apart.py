"""`--jobs N` runs each test file in a process of its own, up to N at a time.

A test that connects to a cluster is that cluster's program. In a process that has imported the whole suite,
each of its calls takes along the variables of 500 modules and has the nodes load PyTorch, which makes it
three or four times slower. So this process only collects the tests, and shows the others' reports.

Some tests keep ten cores busy, and some none. So while no core is idle, up to half of the processes wait
between two tests. Otherwise the tests' clusters would miss their time limits whenever heavy ones meet.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import warnings
from collections import deque
from pathlib import Path

import pytest

from tests.support.idle_cores import IdleCores

LOOK_S = 0.05
TURN_S = 10  # For so long after it has been let go on, a process begins tests without asking.
FEWEST_AT_WORK = 4  # Or half of the processes. Others' load must not bring a run to a halt.
LAST_WORDS_S = 60  # For a process to end once its tests have, or once it has been interrupted.
SHOWN_CHARACTERS = 4000


class Leader:
    """`divide(tests)` gives the lists of tests that share a process, in the order in which they start."""

    def __init__(self, jobs, divide):
        self._jobs, self._divide, self._idle_cores = jobs, divide, IdleCores()

    def pytest_sessionstart(self, session):
        """Rewriting assertions would be a third of the collection, for which all others wait."""
        sys.meta_path[:] = [
            each for each in sys.meta_path if each is not session.config.pluginmanager.rewrite_hook
        ]

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session):
        if session.testsfailed or session.config.option.collectonly:
            return None  # As without this plugin.
        waiting, running = deque(self._divide(session.items)), []
        try:
            while (waiting or running) and not (session.shouldfail or session.shouldstop):
                for each in running:
                    if each.is_held and self._has_room(running):
                        each.release()
                while waiting and len(running) < self._jobs and self._has_room(running):
                    running.append(_Process(session.config, waiting.popleft()))
                time.sleep(LOOK_S)
                self._idle_cores.look()
                running = [each for each in running if each.relay()]
        finally:
            for each in running:
                each.interrupt()
            for each in running:
                each.end()
        if reason := session.shouldfail or session.shouldstop:
            raise session.Failed(reason)
        return True

    def _has_room(self, running):
        at_work = sum(not each.is_held for each in running)
        return at_work < max(FEWEST_AT_WORK, self._jobs // 2) or self._idle_cores.take()


class _Process:
    def __init__(self, config, tests):
        self._config, self._left = config, {test.nodeid: test for test in tests}
        self._last, self._ended_at = tests[-1], None
        self._folder = config._tmp_path_factory.mktemp("part")
        order = {"file": str(tests[0].path), "tests": list(self._left)}
        (self._folder / "order").write_text(json.dumps(order))
        (self._folder / "reports").touch()
        self._read_bytes, self.is_held = 0, False
        options = f"--part={self._folder}", f"--basetemp={self._folder / 't'}"
        with open(self._folder / "output", "wb") as output:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "pytest", *config.invocation_params.args, *options],
                cwd=config.invocation_params.dir,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def relay(self):
        """Passes on what it has reported. Returns whether it still runs."""
        code = self._process.poll()
        for kind, content in self._news():
            getattr(self, f"_on_{kind}")(content)
        if code is None and not self._left:
            self._ended_at = self._ended_at or time.monotonic()
            if time.monotonic() > self._ended_at + LAST_WORDS_S:
                self._process.kill()
        if code is not None and (
            self._left or code not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED)
        ):
            self._fail_the_rest(code)
        return code is None

    def release(self):
        self.is_held = False
        (self._folder / "go").touch()

    def interrupt(self):
        self._process.send_signal(signal.SIGINT)

    def end(self):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(LAST_WORDS_S)
        self._process.kill()
        self._process.wait()

    def _news(self):
        with open(self._folder / "reports", "rb") as reports:
            reports.seek(self._read_bytes)
            # In one read, or the rest of a line that is being written could pass for a line.
            lines = [line for line in reports.read().splitlines(keepends=True) if line.endswith(b"\n")]
        self._read_bytes += sum(map(len, lines))
        return map(json.loads, lines)

    def _on_asking(self, _):
        self.is_held = True

    def _on_report(self, data):
        report = self._config.hook.pytest_report_from_serializable(config=self._config, data=data)
        if isinstance(report.longrepr, list):  # A skip's, which JSON has made a list.
            report.longrepr = tuple(report.longrepr)
        report.location = tuple(report.location)
        self._config.hook.pytest_runtest_logreport(report=report)
        if report.when == "teardown":
            del self._left[report.nodeid]

    def _on_warning(self, content):
        test, text, file, line = content
        message = warnings.WarningMessage(text, Warning, file, line)
        self._config.hook.pytest_warning_recorded.call_historic(
            kwargs={"warning_message": message, "when": "runtest", "nodeid": test, "location": None}
        )

    def _fail_the_rest(self, code):
        output = (self._folder / "output").read_text(errors="replace")[-SHOWN_CHARACTERS:]
        text = f"E   The process of this test's file ended with {code}. Its output ends:\n{output}"
        for test in self._left.values() or [self._last]:
            report = pytest.TestReport(test.nodeid, test.location, {}, "failed", text, "call")
            self._config.hook.pytest_runtest_logreport(report=report)


class Part:
    """The other side: runs the tests that are ordered in `folder`, and writes its reports there."""

    def __init__(self, config, folder):
        self._config, self._reports = config, Path(folder, "reports")
        order = json.loads(Path(folder, "order").read_text())
        config.args, self._tests, self._pid = [order["file"]], set(order["tests"]), os.getpid()
        config.workerinput = {"workerid": Path(folder).name}  # Plugins then leave their files to the leader.
        self._go, self._leader, self._released_at = Path(folder, "go"), os.getppid(), time.monotonic()

    def pytest_collection_modifyitems(self, items):
        items[:] = [item for item in items if item.nodeid in self._tests]

    @pytest.hookimpl(wrapper=True, tryfirst=True)  # Before the test's time limit begins.
    def pytest_runtest_protocol(self):
        if time.monotonic() > self._released_at + TURN_S:
            self._send("asking", None)
            while not self._go.exists() and os.getppid() == self._leader:
                time.sleep(LOOK_S)
            self._go.unlink(missing_ok=True)
            self._released_at = time.monotonic()
        return (yield)

    def pytest_runtest_logreport(self, report):
        self._send(
            "report", self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        )

    def pytest_warning_recorded(self, warning_message, when, nodeid):
        if when == "runtest":  # The leader has met the others itself.
            text = f"{warning_message.category.__name__}: {warning_message.message}"
            self._send("warning", [nodeid, text, warning_message.filename, warning_message.lineno])

    def _send(self, kind, content):
        if os.getpid() == self._pid:  # A test's fork may stray back into pytest.
            with open(self._reports, "a") as reports:
                print(json.dumps([kind, content], default=repr), file=reports)
