"""A client that keeps asking for the status and the checkpoint, and looks at the disks after each answer.

It runs until the record has a file named `done`, and then asks once more.
"""

import argparse
import contextlib
import io
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import drumline as dl
from drumline.cli.status import status as print_status
from tests.faults import outside
from tests.faults.record import Loaded, Recorder, Shown
from tests.faults.workload import state_of

STATUS_INTERVAL_S = 0.1
LOAD_INTERVAL_S = 0.3


class Onlooker:
    def __init__(self, record, name, disks):
        self._record, self._name, self._disks = record, name, disks
        self._recorder = Recorder(record, "onlooker")
        self._runs = set()

    def repeat(self, ask, interval_s):
        is_last = False
        while not is_last:
            is_last = (self._record / "done").exists()
            try:
                ask(time.monotonic())
            except dl.Error as error:  # Faults may cost an answer. They may not make one wrong.
                is_last = False
                print(f"{time.monotonic():.3f} {ask.__name__}: {error!r}", file=sys.stderr)
            time.sleep(0 if is_last else interval_s)

    def status(self, asked_at):
        # The command itself, without the quarter of a second that it takes to start Python.
        with contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO())) as output:
            print_status(json=True)
        status = json.loads(output.buffer.getvalue())
        leader = next((each["id"] for each in status["controllers"] if each["leader"]), None)
        gangs = [gang for gang in status["gangs"] if gang["name"] == self._name]
        self._runs |= {gang["run"] for gang in gangs}
        if gangs:
            gang = max(gangs, key=lambda gang: int(gang["run"][1:]))
            generation, step = (int(gang["job"][1:]), gang["generation"]), gang["saved_step"]
            facts = generation, gang["state"], step, gang["slots_held"], gang["saved_on"], leader
            self._recorder.add(Shown(asked_at, *facts, self._on_disk(step), gang["saving_step"]))

    def load(self, asked_at):
        if not self._runs:
            return
        try:
            saved = dl.load_checkpoint(self._name, running=True)
        except dl.ResumeError:
            return self._recorder.add(Loaded(asked_at, None, {}))
        self._recorder.add(Loaded(asked_at, state_of(saved.step, **saved.state), self._on_disk(saved.step)))

    def _on_disk(self, step):
        if step is None:
            return {}
        # A resumed run may have begun since the last status.
        newest = max(int(run[1:]) for run in list(self._runs))
        return outside.steps_on(self._disks, self._runs | {f"r{newest + 1}"}, step)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("name")
    parser.add_argument("disks", type=json.loads, help="each node's folder, by id")
    args = parser.parse_args()

    onlooker = Onlooker(args.record, args.name, {node: Path(disk) for node, disk in args.disks.items()})
    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(onlooker.repeat, onlooker.status, STATUS_INTERVAL_S)
        onlooker.repeat(onlooker.load, LOAD_INTERVAL_S)
        watching.result()
