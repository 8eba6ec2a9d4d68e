"""Runs a submitted program as `python script.py` does, with the same global generators in every attempt."""

import builtins
import os
import sys
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import ModuleType

from drumline.errors import ResumeError
from drumline.linux import name_process
from drumline.runtime.context import become_program, is_submitted
from drumline.runtime.open_files import watch_forks
from drumline.runtime.reruns.draws import record_draws
from drumline.runtime.reruns.early_opens import watch_replaced_tables
from drumline.runtime.reruns.generators import seed_all
from drumline.runtime.reruns.glances import watch_program
from drumline.runtime.reruns.native_listings import watch_input_folders
from drumline.runtime.reruns.opened_folders import watch_written_folders
from drumline.runtime.reruns.own_marks import watch_marks
from drumline.runtime.reruns.retries import checks_at_end, digest_included_files
from drumline.runtime.reruns.tries import note_last_end


def run_as_main(script: str) -> None:
    """Unlike `runpy`, it leaves the program in place as `__main__` for its threads and exit handlers."""
    main = sys.modules["__main__"] = ModuleType("__main__")
    loader = SourceFileLoader("__main__", script)
    vars(main).update(__file__=script, __loader__=loader, __builtins__=builtins)
    sys.path.insert(0, os.path.dirname(os.path.realpath(script)))
    try:
        exec(compile(loader.get_data(script), script, "exec", dont_inherit=True), vars(main))
    except (Exception, KeyboardInterrupt) as error:
        own_frames = error.__traceback__ and error.__traceback__.tb_next
        sys.last_value = error.with_traceback(own_frames)
        sys.excepthook(type(error), error, own_frames)
        sys.exit(130 if isinstance(error, KeyboardInterrupt) else 1)


if __name__ == "__main__":
    del sys.argv[0]
    name_process("program")
    become_program()
    watch_forks()
    digest_included_files(Path(sys.argv[0]))
    watch_written_folders()
    watch_replaced_tables()
    seed_all()
    record_draws()
    note_last_end()
    watch_program()
    watch_marks()
    watch_input_folders()
    try:
        run_as_main(sys.argv[0])
    except SystemExit as ending:
        if ending.code or not is_submitted():
            raise
    try:
        for check in list(checks_at_end):
            check()
    except ResumeError as error:
        sys.exit(f"drumline: {error}")
