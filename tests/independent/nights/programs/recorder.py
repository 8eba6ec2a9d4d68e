import json
import os
import time


def note(root, kind, **fields):
    """Append one line, unbuffered, so that a kill loses nothing."""
    line = json.dumps({"kind": kind, "time": time.time(), "pid": os.getpid(), **fields})
    with open(f"{root}/record.jsonl", "ab", buffering=0) as file:
        file.write(f"{line}\n".encode())
