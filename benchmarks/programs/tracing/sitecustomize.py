"""Notes where and when each of a job's tasks ran, for `machines/run.py --trace`.

Python imports it at its start, so it also reaches the process that makes a stored call.
"""

import json
import os
import sys
import threading
import time
from collections import deque
from pathlib import Path


def record(path: Path) -> None:
    """From the first task on, each second gets a line, with the calls that ended and the CPU time."""
    from drumline.data.scheduler.executors import Engine

    attempt, lines, started = Engine._attempt, deque(), time.time()

    async def noted(engine, executor, worker, work, located):
        if writer.ident is None:
            writer.start()
        began, tasks = time.time(), [task.index for task, _ in located]
        try:
            await attempt(engine, executor, worker, work, located)
        finally:
            stage = work.stage
            lines.append((stage.group, work.progress.name, worker.node.id, tasks, began, time.time()))

    def write() -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("a", buffering=1) as file:
            while True:
                calls = [lines.popleft() for _ in range(len(lines))]
                second = {"started": started, "at": time.time(), "cpu": time.process_time(), "calls": calls}
                print(json.dumps(second), file=file)
                time.sleep(1)

    writer = threading.Thread(target=write, daemon=True)
    Engine._attempt = noted


if "drumline.start" in sys.orig_argv:
    record(Path(os.environ["TRACE_FOLDER"], "tasks.jsonl"))
