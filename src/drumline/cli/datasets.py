"""Commands for the datasets that jobs have kept."""

from datetime import datetime
from typing import Annotated

from typer import Argument

from drumline.cli.common import Dir, Json, ask
from drumline.cli.output import print_json, print_table
from drumline.errors import Error
from drumline.protocol.kept_messages import DeleteKept, ListKept


def list_datasets(json: Json = False, dir: Dir = None) -> None:
    """List the kept datasets."""
    datasets = ask(dir, ListKept())
    if json:
        return print_json(datasets)
    if not datasets:
        return print("No dataset is kept.")
    rows = [
        (
            *(each.name, each.rows, each.bytes, each.copies, each.job),
            "deleted" if each.is_deleted else f"{datetime.fromtimestamp(each.expires_at):%F %T}",
            ", ".join(each.readers),
        )
        for each in datasets
    ]
    print_table(["name", "rows", "bytes", "copies", "job", "until", "readers"], rows)


def delete(names: Annotated[list[str], Argument(metavar="NAME...")], dir: Dir = None) -> None:
    """Delete kept datasets. A running job that has opened one can read it until it ends."""
    datasets = {each.name: each for each in ask(dir, ListKept()) if not each.is_deleted}
    if unknown := [name for name in names if name not in datasets]:
        raise Error(f"no dataset is named {unknown[0]!r}, so nothing was deleted")
    for each in (datasets[name] for name in dict.fromkeys(names)):
        ask(dir, DeleteKept(each.name, each.kept_at))
        later = f" Its rows stay until the end of {', '.join(each.readers)}." if each.readers else ""
        print(f"Deleted {each.name}.{later}")
