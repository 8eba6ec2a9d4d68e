"""Commands for the backup."""

from pathlib import Path
from typing import Annotated

from typer import Argument

from drumline.backup.layout import Backup
from drumline.backup.places import place_at
from drumline.cli.common import Dir, ask
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.protocol.backup_messages import SyncBackup


def init(place: Annotated[str, Argument(metavar="FOLDER_OR_S3_URL")], dir: Dir = None) -> None:
    """Begin a new, empty backup. Do it once, and only while its disk is mounted."""
    if not (url := ClusterFolder(dir).checked_backup(place)):
        raise LaunchError("a backup needs a folder, or s3://BUCKET/PREFIX")
    Backup(place_at(url)).create()
    print(f"{url} is a new backup. Give it to a cluster with --backup.")


def sync(dir: Dir = None) -> None:
    """Copy each named run's newest checkpoint to the backup now, and wait for that."""
    if not (place := sync_backup(dir, holds_saves=False)):
        raise LaunchError("the cluster has no backup")
    print(f"The backup in {place} has each named run's newest checkpoint.")


def sync_backup(dir: Path | None, holds_saves: bool) -> str | None:
    """A copy may take any time. The controller answers with an error if it fails or falls silent."""
    return ask(dir, SyncBackup(holds_saves), is_slow=True)
