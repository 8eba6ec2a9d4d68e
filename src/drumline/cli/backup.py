"""Commands for the backup."""

import getpass
import os
import sys
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from drumline.backup import upgrade as upgrading
from drumline.backup.layout import Backup
from drumline.backup.places import Place, place_at
from drumline.backup.seal import RECOVERY_VARIABLE, Seal, recovery_key
from drumline.cli.common import Dir, ask, is_running
from drumline.launch.discovery import given_token
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.protocol.backup_messages import SyncBackup
from drumline.system.encryption import RECOVERY_KEY, RETIRED

Where = Annotated[str, Argument(metavar="FOLDER_OR_S3_URL")]


def init(place: Where, dir: Dir = None) -> None:
    """Begin a new, empty backup, and print its recovery key. Do it once, while its disk is mounted."""
    folder = ClusterFolder(dir)
    Backup(found := _place(place, folder), _tokens_to_seal_with(folder)).create(_show_key)
    where = "$DRUMLINE_TOKEN" if given_token() else folder.token_file
    print(f"{found.url} is a new backup. Give it with --backup to the cluster whose token is in {where}.")


def upgrade(
    place: Where,
    is_plain: Annotated[
        bool, Option("--from-0.7", help="0.7.0 or earlier wrote it, so its plain files are to be trusted.")
    ] = False,
    dir: Dir = None,
) -> None:
    """Seal a backup under this cluster's token, and print its new recovery key. Stop its clusters first."""
    folder = ClusterFolder(dir)
    found, tokens = _place(place, folder), _present_tokens(folder)
    if (
        is_running(folder)
        and (seal := Seal(found, tokens)).find_key()
        and seal.key != recovery_key(tokens[0])
    ):
        raise LaunchError(
            "this would replace the recovery key, so first stop the cluster. "
            f"To see the key, run `drumline backup key {found.url}`"
        )
    if upgrading.upgrade(found, tokens, _show_key, is_plain):
        print(f"{found.url} is sealed. No earlier recovery key opens it.")
    else:
        print(f"{found.url} is sealed under that key already. For another, first run `drumline token --new`.")


def key(place: Where, dir: Dir = None) -> None:
    """Print a backup's recovery key again."""
    folder = ClusterFolder(dir)
    (seal := Seal(_place(place, folder), _present_tokens(folder))).find_key()
    _show_key(seal.require_key())


def _present_tokens(folder: ClusterFolder) -> list[bytes]:
    if not (given_token() or folder.token_file.exists()):
        raise LaunchError(
            f"the cluster's token is needed, in {folder.token_file} or $DRUMLINE_TOKEN. "
            "If it is lost, make the new cluster's with `drumline token`"
        )
    return _tokens_to_seal_with(folder)


def unlock(place: Where, dir: Dir = None) -> None:
    """Let the cluster in this folder open a backup. Asks for the key, or takes $DRUMLINE_RECOVERY_KEY."""
    folder = ClusterFolder(dir)
    seal = Seal(found := _place(place, folder), [key := _recovery_key()])
    if not seal.find_key():
        raise LaunchError(f"{found.url} holds no backup that this recovery key opens")
    if RETIRED + key in folder.old_tokens():  # Or the new token would be sealed under it.
        raise LaunchError(
            f"a change of token has retired that key. Run `drumline backup upgrade {found.url}`"
        )
    with folder.locked():
        folder.keep_old_tokens([*seal.kept_tokens(), key])
    if damaged := seal.damaged_tokens():
        raise LaunchError(
            f"{found.url}/{damaged[0]} is damaged. {folder.old_tokens_file} now opens the backup's models, "
            "but a retry or a resume may need the token that was in that file"
        )
    print(f"{folder.old_tokens_file} now opens {found.url}. Copy it to each other host before it starts.")


def _place(place: str, folder: ClusterFolder) -> Place:
    if not (url := folder.checked_backup(place)):
        raise LaunchError("a backup needs a folder, or s3://BUCKET/PREFIX")
    return place_at(url)


def _tokens_to_seal_with(folder: ClusterFolder) -> list[bytes]:
    if not (token := given_token()):
        with folder.locked():
            token = folder.ensure_token()
    elif (
        folder.token_file.exists()
        and token != folder.read_token()
        and os.fsencode(token) in folder.old_tokens()
    ):
        raise LaunchError(f"$DRUMLINE_TOKEN has an old token. Give it the one in {folder.token_file}")
    return [os.fsencode(token), *folder.old_tokens()]


def _show_key(key: bytes) -> None:
    """It is flushed, so that nothing is sealed unless this has worked."""
    print("Keep this recovery key away from the cluster and the backup. A rebuilt cluster needs it:")
    print(f"\n    {key.decode()}\n", flush=True)


def _recovery_key() -> bytes:
    if not (text := os.environ.get(RECOVERY_VARIABLE)):
        text = getpass.getpass("Recovery key: ") if sys.stdin.isatty() else sys.stdin.readline()
    if not RECOVERY_KEY.fullmatch(key := os.fsencode(text.strip())):
        raise LaunchError("a recovery key is `recovery-` and 64 hex digits, as `backup init` printed it")
    return key


def sync(dir: Dir = None) -> None:
    """Copy each named run's newest checkpoint to the backup now, and wait for that."""
    if not (place := sync_backup(dir, holds_saves=False)):
        raise LaunchError("the cluster has no backup")
    print(f"The backup in {place} has each named run's newest checkpoint.")


def sync_backup(dir: Path | None, holds_saves: bool) -> str | None:
    """A copy may take any time. The controller answers with an error if it fails or falls silent."""
    return ask(dir, SyncBackup(holds_saves), is_slow=True)
