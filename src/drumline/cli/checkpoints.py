"""Commands that list checkpoints, take them out of the cluster, and delete them."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from drumline.cli.cluster import BACKUP_TIMEOUT_S
from drumline.cli.common import Dir, Json, ask, endpoint_of
from drumline.cli.exports import WRITERS, State
from drumline.cli.output import print_json, print_table, printable
from drumline.cli.status import holders_of
from drumline.errors import Error
from drumline.launch.discovery import known_tokens
from drumline.launch.folder import ClusterFolder
from drumline.protocol.backup_messages import AwaitRemoval, RestoreRun
from drumline.protocol.control_messages import DeleteCheckpoint
from drumline.protocol.status_messages import GangStatus, GetStatus
from drumline.storage.artifact_files import identify
from drumline.system.durable import sync

Name = Annotated[str, Argument(metavar="NAME", help="A run's name, or its id.")]
File = Annotated[Path, Argument(metavar="FILE", help="Ends in .npz, .pt or .pkl, which picks the format.")]
Overwrite = Annotated[bool, Option("--overwrite", help="Replace the file if it exists.")]
CLAIM_TIMEOUT_S = 90.0  # A new cluster first takes its backup over.
FIELDS = ("run", "name", "job", "state", "saved_step", "saved_on")


def _saved_runs(dir: Path | None) -> list[GangStatus]:
    return [gang for gang in ask(dir, GetStatus(is_whole=True)).gangs if gang.saved_step is not None]


def list_checkpoints(json: Json = False, dir: Dir = None) -> None:
    """List each run's newest saved checkpoint."""
    runs = _saved_runs(dir)
    if json:
        print_json([{field: getattr(run, field) for field in FIELDS} for run in runs])
    elif runs:
        rows = [(r.run, r.name, r.job, r.state, r.saved_step, holders_of(r)) for r in runs]
        print_table(["run", "name", "job", "state", "step", "saved on"], rows)
    else:
        print("No checkpoint is saved.")


def delete(
    names: Annotated[list[str], Argument(metavar="NAME...", help="Runs' names, or their ids.")],
    dir: Dir = None,
) -> None:
    """Delete ended runs' checkpoints from every node, and from the backup."""
    # A run that saved nothing counts too: it is what keeps `resume=True` from the run before it.
    known = [gang for gang in ask(dir, GetStatus(is_whole=True)).gangs if not gang.is_deleted]
    runs = dict.fromkeys([_only_match(name, known) for name in names])
    # Newest first, since a run that resumed another may still have that one's checkpoint.
    for run in sorted(runs, key=lambda run: (len(run), run), reverse=True):
        ask(dir, DeleteCheckpoint(run), CLAIM_TIMEOUT_S)
    for run in runs:
        ask(dir, AwaitRemoval(run), BACKUP_TIMEOUT_S)
        print(f"Deleted the checkpoint of {run}.")


def restore(name: Name, dir: Dir = None) -> None:
    """Give up a checkpoint whose holders are all lost, and go back to the backup's older one."""
    saved = _saved_runs(dir)
    lost = [run for run in saved if name in (run.run, run.name) and not run.saved_on]
    if not lost and any(name in (run.run, run.name) for run in saved):
        raise Error(f"live nodes hold the checkpoint of {name!r}, so there is nothing to restore")
    if len(lost) > 1:  # Those that the backup has in full come back by themselves.
        lost = [run for run in lost if not run.is_from_backup] or lost
    step = ask(dir, RestoreRun(run := _only_match(name, lost)), BACKUP_TIMEOUT_S)
    print(f"Run {run} is back at step {step}. Submit its job again with the same key, or resume it.")


def _only_match(name: str, known: list[GangStatus]) -> str:
    matches = [run.run for run in known if name in (run.run, run.name)]
    if not matches:
        raise Error(f"there is no saved checkpoint named {name!r}: `drumline checkpoints list` shows them")
    if len(matches) > 1:
        raise Error(f"{name!r} could mean any of the runs {', '.join(matches)}: give one of these ids")
    return matches[0]


def export(name: Name, file: File, overwrite: Overwrite = False, dir: Dir = None) -> None:
    """Write rank 0's tracked state and the tables from the newest saved checkpoint to a file."""

    def load() -> tuple[int, State]:
        os.environ.update(endpoint_of(dir).variables)
        from drumline.training.api import load_checkpoint  # Slow: it imports NumPy and Polars.

        checkpoint = load_checkpoint(name)
        tables = {key: table.to_numpy() for key, table in checkpoint.tables.items()}
        return checkpoint.step, _with_tables(checkpoint.state, tables)

    _write_state(name, load, file, overwrite)


def salvage(
    folders: Annotated[list[Path], Argument(metavar="FOLDER...", help="Nodes' folders, or copies of them.")],
    run: Annotated[str | None, Option(metavar="ID", help="The run to export.")] = None,
    to: Annotated[Path | None, Option(metavar="FILE", help="Where to export it, as `export` does.")] = None,
    overwrite: Overwrite = False,
    dir: Dir = None,
) -> None:
    """List the saved checkpoints in nodes' folders, or export one, with no controller."""
    from drumline.training.checkpoints.salvage import saved_in, state_of, tables_of

    if (run is None) != (to is None):
        raise Error("--run and --to go together")
    tokens = [token for home in (dir, *map(_home_of, folders)) for token in known_tokens(ClusterFolder(home))]
    locked: dict[Path, Error] = {}
    found = saved_in(folders, tokens, locked.__setitem__)
    if run is None or to is None:
        rows = [(c.artifact.owner, c.artifact.step, c.artifact.final, str(c.path.parents[1])) for c in found]
        print_table(["run", "step", "final", "folder"], rows)
        if locked:
            raise next(iter(locked.values()))
        return
    newest = next((copy for copy in found if copy.artifact.owner == run), None)
    for path, error in locked.items():  # A lost token costs only what it sealed, and hides no newer step.
        if not (newest and (it := identify(path)) and (it.run != run or it.step <= newest.artifact.step)):
            raise error
    if not newest:
        raise Error(f"these folders hold no saved checkpoint of the run {run!r}")
    _write_state(
        run, lambda: (newest.artifact.step, _with_tables(state_of(newest), tables_of(newest))), to, overwrite
    )


def _home_of(node: Path) -> Path:
    """The cluster's folder, as `drumline up` or `drumline node` lays it out."""
    parent = node.resolve().parent
    return parent.parent if parent.name == "nodes" else parent


def _with_tables(state: State, tables: State) -> State:
    if tables and "tables" in state:
        raise Error(
            "the run tracks an object named 'tables', where a file has its tables: use dl.load_checkpoint"
        )
    return {**state, "tables": tables} if tables else state


def _write_state(name: str, load: Callable[[], tuple[int, State]], file: Path, overwrite: bool) -> None:
    if file.suffix not in WRITERS:
        raise Error(f"cannot tell the format of {file}: end its name in .npz, .pt or .pkl")
    if file.exists() and not overwrite:
        raise Error(f"{file} exists: pass --overwrite to replace it")
    if not file.parent.is_dir():
        raise Error(f"there is no folder {file.parent}")
    sys.path.append(os.getcwd())
    draft = file.with_name(f".{file.name}.{os.getpid()}")
    try:
        step, state = load()
        with open(draft, "wb") as output:
            WRITERS[file.suffix](state, output)
            output.flush()
            os.fsync(output.fileno())
        draft.replace(file)
        sync(file.parent)
    except ModuleNotFoundError as error:
        raise Error(f"exporting needs the module {error.name}: install it, or run this beside it") from None
    finally:
        draft.unlink(missing_ok=True)
    print(printable(f"Wrote step {step} of {name} to {file}."))
