"""`drop_partitions`: a write that brings no rows."""

import os
import secrets
from collections.abc import Mapping
from typing import Any, Literal

from drumline.data.files.hive import partition_of
from drumline.data.files.named_partitions import NamedPartitions, Partitions
from drumline.data.write.exits import delaying_exit
from drumline.errors import PlanError
from drumline.runtime.replay import effects
from drumline.runtime.session.connecting import current_session
from drumline.runtime.variables.api import refuse_in_a_workers_import


@delaying_exit()
def drop_partitions(
    table: str | os.PathLike[str],
    partitions: Partitions | Literal["missing"],
    *,
    storage_options: Mapping[str, Any] | None = None,
) -> None:
    """Deletes the partitions that are named, as in `{"day": [1, 2]}`, in one commit. They need not be there.

    With `"missing"` it deletes no rows, and readers no longer miss the partitions that have gone.
    """
    from drumline.data.write import publish  # It loads cloud clients, which would delay every start.
    from drumline.data.write.output_folder import Folder

    is_missing = isinstance(partitions, str) and partitions == "missing"
    refuse_in_a_workers_import("drop_partitions")
    session, folder = current_session(), Folder(os.fspath(table), storage_options or {})
    effects.begin("drop_partitions")
    publish.prepare(session, folder)
    files = folder.files_that_are_read()
    if not (folder.before or folder.slips or folder.has_receipt()):
        raise PlanError(f"drop_partitions: there is no table at {folder.name}.")
    if files and not (folder.has_receipt() or any(path.endswith(".parquet") for path in files)):
        raise PlanError(
            f"drop_partitions deletes only files that end in .parquet, and {folder.name} has none."
        )
    if not is_missing:
        with folder.naming_errors():
            # A guess must not turn the text "007" into the folder `id=7`.
            dated = {key: dtype for key, dtype in folder.guessed_types().items() if dtype.is_temporal()}
            folder.named = NamedPartitions.listed(
                "drop_partitions", partitions, dated | folder.stored_types()
            )
        keys = {key for path in files for key in partition_of(os.path.dirname(path[len(folder.path) :]))}
        if files and (unknown := folder.named.names.keys() - keys):
            raise PlanError(
                f"drop_partitions: {folder.name} has the keys {sorted(keys)}, not {min(unknown)!r}."
            )
    folder.note_own(tag := secrets.token_hex(8))
    publish.drop_partitions(session, folder, tag)
