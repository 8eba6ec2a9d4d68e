"""Watches which files the user's functions open in a worker."""

import functools
import os
import pickle
import re
import sys
from collections import defaultdict
from collections.abc import Callable
from types import FrameType, ModuleType
from typing import Any, NamedTuple

from drumline.data.reruns.side_files import MOST_FILES, UNSEEN, VARIABLE
from drumline.data.reruns.unseen_reads import is_unseen, is_users_doing
from drumline.protocol.types import NONCE_VARIABLE
from drumline.runtime.context import current_worker
from drumline.runtime.on_import import on_import
from drumline.runtime.ownership import is_users
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks import runner

NATIVE_READ = "drumline.native_read"  # An audit event for each path that one of these readers is given.
_NATIVE_READERS = {
    "polars": """read_avro read_csv read_csv_batched read_delta read_excel read_ipc read_ipc_stream read_json
        read_ndjson read_ods read_parquet scan_csv scan_delta scan_ipc scan_ndjson scan_parquet""",
    "lightgbm": "Booster.__init__ Dataset.__init__",
    "lightgbm.basic": "_InnerPredictor.from_model_file",
    "pyarrow": "input_stream memory_map OSFile",
    "pyarrow.csv": "open_csv read_csv",
    "pyarrow.dataset": "dataset",
    "pyarrow.feather": "read_feather read_table",
    "pyarrow.ipc": "open_file open_stream",
    "pyarrow.json": "read_json",
    "pyarrow.parquet": "ParquetDataset.__init__ ParquetFile.__init__ read_pandas read_table",
    "torch.jit": "load",
    "xgboost": "Booster.load_model DMatrix.__init__",
}
NATIVE_WRITE = "drumline.native_write"
_NATIVE_WRITERS = {
    "lightgbm": "Booster.save_model",
    "polars": "DataFrame.write_csv DataFrame.write_ipc DataFrame.write_parquet",
    "pyarrow.parquet": "write_table",
    "torch": "save",
    "xgboost": "Booster.save_model",
}
_SQL_READER = re.compile(r"\bread_\w+\s*\(\s*'((?:[^']|'')*)'", re.IGNORECASE)
_PATH_OPTIONS = "source", "path", "path_or_paths", "model_file", "fname", "data", "f"
_WRITING_MODES = "w", "wb", "a", "ab"
_NOT_DATA = (
    "/proc/",
    "/sys/",
    "/dev/",
    *(os.path.join(each, "lib", "") for each in (sys.prefix, sys.base_prefix)),
)

# In a submitted program: what the functions of all its queries have read, since they may cache it.
read_by_queries: set[str] = set()
_MOST_TEMPORARIES = 100_000
_temporaries: set[str] = set()  # Their names, which are random.
is_executor = False  # Of a submitted job.


class TaskFiles(NamedTuple):
    read: set[str]
    written: set[str]


used_by_tasks: dict[int, TaskFiles] = {}  # In the program, by the index of the run whose members call them.
_runs_of_tasks: dict[bytes, int] = {}  # In a task's worker, by its `watch`.


@functools.cache
def watch_native_code() -> None:
    """Python raises no audit event when native code opens a file."""
    for module, names in _NATIVE_READERS.items():
        on_import(module, functools.partial(_wrap, _watched, names.split()))
    on_import("polars", functools.partial(_wrap, _watched_sql, ["SQLContext.execute"]))
    _watch_variables()
    for module, names in _NATIVE_WRITERS.items():
        on_import(module, functools.partial(_wrap, _watched_writer, names.split()))


def _watch_variables() -> None:
    """Nor when a variable is read. One that is not set may be sent with a retry."""
    kind: Any = type(os.environ)
    get, iterate, seen = kind.__getitem__, kind.__iter__, set[str]()
    of_node = os.environ.keys() - current_worker().environment.variables.keys()

    def note(key: str | bytes) -> None:
        if (name := os.fsdecode(key)) not in seen and is_users_doing(sys._getframe(1).f_back):
            seen.update([name] if name else ["", *of_node])  # The names alone show one that is sent later.
            sys.audit(NATIVE_READ, VARIABLE + name)

    def get_watched(environment: object, name: Any) -> Any:
        note(name)
        return get(environment, name)

    def iterate_watched(environment: object) -> Any:
        note("")
        return iterate(environment)

    vars(note)["_dynamo_marked_constant"] = True  # `torch.compile` then calls it, and does not trace it.
    kind.__getitem__, kind.__iter__ = get_watched, iterate_watched


def _wrap(watch: Callable[[Any], Callable[..., Any]], names: list[str], module: ModuleType) -> None:
    for name, _, method in (each.partition(".") for each in names):
        if (reader := vars(module).get(name)) is None:
            continue
        if method:
            setattr(reader, method, watch(getattr(reader, method)))
        elif isinstance(reader, type):  # A native class cannot be changed, and is built before `__init__`.
            setattr(module, name, type(name, (reader,), {"__init__": watch(lambda *_, **__: None)}))
        else:
            watched = watch(reader)
            for holder in module, sys.modules[reader.__module__]:  # A pickle names the second.
                setattr(holder, name, watched)


def _watched(reader: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(reader)
    def watched(*arguments: Any, **options: Any) -> Any:
        given = *arguments, *map(options.get, (*_PATH_OPTIONS, "mode"))
        source, *rest = [each for each in given if isinstance(each, str | os.PathLike | list | tuple)] or [()]
        for each in source if isinstance(source, list | tuple) else [source]:
            if isinstance(each, str | os.PathLike) and not any(mode in _WRITING_MODES for mode in rest):
                _announce_read(os.fsdecode(each))
        return reader(*arguments, **options)

    return watched


def _watched_sql(execute: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(execute)
    def watched(context: object, query: str, *arguments: Any, **options: Any) -> Any:
        for path in _SQL_READER.findall(query):
            _announce_read(path.replace("''", "'"))
        return execute(context, query, *arguments, **options)

    return watched


def _announce_read(path: str) -> None:
    path = os.path.expanduser(path)
    sys.audit(NATIVE_READ, os.path.join(path, "**") if os.path.isdir(path) else path)


def _watched_writer(writer: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(writer)
    def watched(*arguments: Any, **options: Any) -> Any:
        for each in (*arguments, *options.values()):
            if isinstance(each, str | os.PathLike):
                sys.audit(NATIVE_WRITE, os.path.expanduser(os.fsdecode(each)))
        return writer(*arguments, **options)

    return watched


def note_temporary(event: str, arguments: tuple[Any, ...]) -> None:
    """What a worker keeps in a temporary file or folder of its own is neither input nor output."""
    if event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
        if len(_temporaries) > _MOST_TEMPORARIES:
            _temporaries.clear()
        _temporaries.add(os.path.basename(os.fsdecode(arguments[0])))


def is_read(event: str, arguments: tuple[Any, ...]) -> bool:
    """Whether an audit event opens its first argument only to read it."""
    return event == NATIVE_READ or (event == "open" and arguments[2] & os.O_ACCMODE == os.O_RDONLY)


def data_path(name: Any, folder: str) -> str | None:
    """Relative to the working folder if it is below that, since the folder may be another on each node."""
    if isinstance(name, int):
        return None
    path = os.fsdecode(name).removeprefix(os.path.join(folder, ""))
    is_data = not path.startswith(_NOT_DATA) and "__pycache__" not in path
    is_data = is_data and _temporaries.isdisjoint(os.path.abspath(path).split(os.sep))
    return path if is_data and path.isprintable() else None


def report_reads() -> None:
    """In an executor of a submitted job: from now on, the program hears of each read before it is made."""
    global is_executor
    if not (is_executor := NONCE_VARIABLE in current_worker().environment.variables):
        return
    reported, folder, executor = set[str](), os.getcwd(), os.getpid()

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        note_temporary(event, arguments)
        if is_unseen(event, arguments) and UNSEEN not in reported and os.getpid() == executor:
            reported.add(UNSEEN)
            call_in_session(None, note_read, UNSEEN)
        if len(reported) > MOST_FILES or not is_read(event, arguments) or os.getpid() != executor:
            return
        path = data_path(arguments[0], folder)
        if path and path not in reported and _is_for_user(sys._getframe().f_back):
            reported.add(path)
            call_in_session(None, note_read, path)

    watch_native_code()
    sys.addaudithook(hook)


def note_read(path: str) -> None:
    if path not in read_by_queries:
        read_by_queries.add(path if len(read_by_queries) < MOST_FILES else UNSEEN)


def watch_tasks_of(run: int) -> None:
    """In a member: the tasks and actors that it calls, and theirs, report their files for its run."""
    if runner.running:
        runner.running.watch = pickle.dumps(functools.partial(_report_for, run))


def _report_for(run: int) -> None:
    """In a task's worker, which may serve other callers too."""
    assert runner.running
    is_first, _runs_of_tasks[runner.running.watch] = not _runs_of_tasks, run
    if not is_first:
        return
    reported: defaultdict[tuple[int, bool], set[str]] = defaultdict(set)
    folder, worker = os.getcwd(), os.getpid()

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        note_temporary(event, arguments)
        if event not in ("open", "os.rename", NATIVE_READ, NATIVE_WRITE) or os.getpid() != worker:
            return
        run, is_input = _runs_of_tasks.get(getattr(runner.running, "watch", b"")), is_read(event, arguments)
        if run is not None and len(paths := reported[run, is_input]) <= MOST_FILES:
            path = data_path(arguments[event == "os.rename"], folder)
            if path and path not in paths and _is_for_user(sys._getframe().f_back):
                paths.add(path)
                call_in_session(None, _note_for, run, path, is_input)

    watch_native_code()
    sys.addaudithook(hook)


def _note_for(run: int, path: str, is_input: bool) -> None:
    if files := used_by_tasks.get(run):
        if not is_input:
            files.written.add(path)
        elif len(files.read) < MOST_FILES // 2:  # The members' own come first.
            files.read.add(path)


def _is_for_user(frame: FrameType | None) -> bool:
    """Whether the user's code is nearer on the stack than Drumline's, which reads the datasets' files."""
    while frame:
        module = frame.f_globals.get("__name__", "")
        if module.startswith("drumline.") and module != __name__:
            return False
        if module and is_users(module):
            return True
        frame = frame.f_back
    return False
