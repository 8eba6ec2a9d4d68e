"""The `drumline` command."""

import gc
import sys

import typer

from drumline.cli import (
    backup,
    checkpoints,
    cluster,
    dashboard,
    demo,
    drain,
    hosts,
    jobs,
    kept,
    profile,
    report,
    runs,
    slurm,
    status,
)
from drumline.cli.common import Dir
from drumline.cli.output import print_error
from drumline.errors import Error
from drumline.protocol.build import BUILD

app = typer.Typer(
    help="Preprocess huge data and train on it with a lockstep gang, on one cluster runtime.",
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _show_version(asked: bool) -> None:
    if asked:
        print(f"drumline {BUILD}")
        raise typer.Exit


@app.callback()
def _common_options(
    dir: Dir = None,
    version: bool = typer.Option(False, "--version", callback=_show_version, help="Show the version."),
) -> None:
    pass


for _command in (
    *(demo.demo, cluster.up, cluster.down, status.status, dashboard.dashboard, profile.profile),
    *(jobs.submit, jobs.jobs, jobs.logs, report.report, jobs.cancel, jobs.events, runs.runs, runs.metrics),
    *(
        hosts.controller,
        hosts.node,
        hosts.token,
        hosts.ready,
        drain.drain,
        cluster.remove_node,
        cluster.confirm_records,
    ),
):
    app.command()(_command)

# What follows its own options is for `submit`.
app.command(context_settings={"ignore_unknown_options": True, "allow_interspersed_args": False})(slurm.slurm)
app.command(hidden=True)(slurm.slurm_node)

_checkpoints = typer.Typer(no_args_is_help=True)
app.add_typer(_checkpoints, name="checkpoints", help="List, export and delete saved checkpoints.")
_checkpoints.command("list")(checkpoints.list_checkpoints)
_checkpoints.command()(checkpoints.export)
_checkpoints.command()(checkpoints.salvage)
_checkpoints.command()(checkpoints.restore)
_checkpoints.command()(checkpoints.delete)


_kept = typer.Typer(callback=kept.list_kept, invoke_without_command=True)
app.add_typer(_kept, name="kept")
_kept.command()(kept.delete)

_backup = typer.Typer(no_args_is_help=True)
app.add_typer(_backup, name="backup", help="Begin a backup, bring it up to date, or unlock it.")
_backup.command()(backup.init)
_backup.command()(backup.key)
_backup.command()(backup.sync)
_backup.command()(backup.unlock)
_backup.command()(backup.upgrade)


@_backup.callback()
@_checkpoints.callback()
def _group_options(dir: Dir = None) -> None:
    pass


def main() -> None:
    try:
        app(prog_name="drumline")
    except (Error, OSError) as error:
        print_error(error)
        sys.exit(1)
    finally:
        gc.freeze()  # Python would search for garbage as it ends, for a quarter of a short command.
