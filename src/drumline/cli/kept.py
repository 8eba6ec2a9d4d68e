"""Commands for the rows that jobs have kept."""

from datetime import datetime
from typing import Annotated

from typer import Argument, Context

from drumline.cli.common import Dir, Json, ask
from drumline.cli.output import print_json, print_table, size
from drumline.errors import Error
from drumline.protocol.kept_messages import DeleteKept, ListKept


def list_kept(context: Context, json: Json = False, dir: Dir = None) -> None:
    """List or delete the rows that jobs have kept."""
    if context.invoked_subcommand:
        return
    versions = ask(dir, ListKept())
    if json:
        return print_json(versions)
    rows = [
        (
            *(each.name, f"{each.rows:,}", size(each.bytes), each.copies, each.job),
            f"{datetime.fromtimestamp(each.expires_at):%F %T}" if each.expires_at else "its readers end",
            ", ".join(each.readers),
        )
        for each in versions
    ]
    print_table(["name", "rows", "size", "copies", "job", "until", "readers"], rows)


def delete(names: Annotated[list[str], Argument(metavar="NAME...")], dir: Dir = None) -> None:
    """Delete kept rows. A running job that has opened them can read them until it ends."""
    versions = [each for each in ask(dir, ListKept()) if each.name in names]
    if unknown := set(names) - {each.name for each in versions}:
        raise Error(f"no rows have the name {min(unknown)!r}, so nothing was deleted")
    ask(dir, DeleteKept([each.version for each in versions]))
    print(f"Deleted {', '.join(dict.fromkeys(names))}.")
