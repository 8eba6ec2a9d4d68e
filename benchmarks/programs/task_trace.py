"""Notes where and when each of a program's tasks ran, for `nightly_job.py --trace`."""

import json
import threading
import time
from collections import deque
from pathlib import Path

from drumline.data.scheduler.executors import Engine


def record(path: Path) -> None:
    """Each second gets a line, with the calls that ended in it and the CPU time of the program."""
    attempt, lines = Engine._attempt, deque()

    async def noted(engine, executor, worker, work, located):
        began, tasks = time.time(), [task.index for task, _ in located]
        try:
            await attempt(engine, executor, worker, work, located)
        finally:
            stage = work.stage
            lines.append((stage.group, work.progress.name, worker.node.id, tasks, began, time.time()))

    def write() -> None:
        with path.open("a") as file:
            while True:
                calls = [lines.popleft() for _ in range(len(lines))]
                print(json.dumps({"at": time.time(), "cpu": time.process_time(), "calls": calls}), file=file)
                file.flush()
                time.sleep(1)

    Engine._attempt = noted
    threading.Thread(target=write, daemon=True).start()
