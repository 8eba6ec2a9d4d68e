"""Commands that start, stop and repair a cluster."""

import os
from functools import partial
from typing import Annotated

from typer import Argument, Option

from drumline.cli.backup import sync_backup
from drumline.cli.common import Dir, ask
from drumline.cli.output import counted, printable, size
from drumline.errors import Error
from drumline.launch.discovery import given_token
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import LocalCluster, Sizing
from drumline.protocol.backup_messages import CheckBackup
from drumline.protocol.control_messages import ConfirmRecords, RemoveNode
from drumline.protocol.status_messages import GetStatus

Memory = Annotated[str | None, Option(metavar="SIZE", help="Each node's store, such as 256MB or 2GB.")]
Slots = Annotated[int | None, Option(help="How many tasks or gang members each node runs at once.")]
Backup = Annotated[
    str | None,
    Option(
        metavar="FOLDER_OR_S3_URL", help="Copy named runs here, and in a new cluster take them from here."
    ),
]
BACKUP_TIMEOUT_S = 600.0  # The controller gives up sooner on a backup that is silent.


def up(
    nodes: Annotated[int | None, Option(help="How many logical nodes.")] = None,
    slots: Slots = None,
    memory: Memory = None,
    controllers: Annotated[int | None, Option(help="1, or 3 with their records in etcd.")] = None,
    zones: Annotated[int | None, Option(help="Deal the nodes out over this many zones.")] = None,
    stable: Annotated[int | None, Option(min=0, help="Programs prefer this many first nodes.")] = None,
    backup: Backup = None,
    dir: Dir = None,
) -> None:
    """Start a cluster on this host, or restart whichever of its processes are down.

    An option that is left out keeps the cluster's setting. A new cluster is sized to fit this host.
    """
    cluster = LocalCluster(ClusterFolder(dir))
    token = "" if os.environ.get("DRUMLINE_ADDRESS") else given_token()  # That would be another cluster's.
    shape = cluster.up(Sizing(nodes, slots, memory, controllers, zones=zones, stable=stable), backup, token)
    print(
        f"The cluster in {cluster.folder.path} is up: {counted(shape.nodes, 'node')} of "
        f"{counted(shape.slots, 'slot')} and {size(shape.store_capacity)}, "
        f"{counted(len(shape.controllers), 'controller')}."
    )
    running = cluster.running()
    if len(cluster.started) < len(running):
        print(f"Started: {', '.join(cluster.started) or 'nothing, since all were running'}.")
    if paused := [id for id, daemon in running.items() if daemon.paused]:
        print(f"Paused, and left alone: {', '.join(sorted(paused))}.")
    if shape.nodes == 1:
        print("With one node, a checkpoint has only one copy.")
    if (shape.backup or not paused) and (state := ask(cluster.folder.path, CheckBackup(), BACKUP_TIMEOUT_S)):
        held = "has not been read" if state.runs is None else f"holds {counted(state.runs, 'run')}"
        print(f"Its backup in {state.place} {held}.", *map(printable, state.notes), sep="\n")


def down(dir: Dir = None) -> None:
    """Bring the backup up to date, and stop all of the cluster's processes. Checkpoints stay."""
    folder = ClusterFolder(dir)
    if not folder.shape_file.exists():
        if folder.address_file.exists():
            raise LaunchError(f"`drumline up` did not start what runs in {folder.path}: stop it with SIGTERM")
        print(f"There is no cluster in {folder.path}.")
    elif (cluster := LocalCluster(folder)).down(partial(_sync_before_down, cluster)):
        print(f"The cluster in {folder.path} is stopped.")
    else:
        print(f"The cluster in {folder.path} was not running.")


def _sync_before_down(cluster: LocalCluster) -> bool:
    try:
        shape, running = cluster.folder.read_shape(), cluster.running()
    except LaunchError:  # A damaged file must not keep it from stopping. Its leader still syncs on SIGTERM.
        return False
    if not (shape and shape.backup) or (not running and cluster.folder.synced_marker.exists()):
        return False
    advice = "Keep its folder until `drumline up` and another `drumline down` have succeeded"
    awake = [id for id in shape.controller_ids if id in running and not running[id].paused]
    if 2 * len(awake) <= len(shape.controllers):
        raise LaunchError(
            "the cluster is stopped, but no controller led it, so the backup may lack the newest "
            f"checkpoints. {advice}"
        )
    try:
        sync_backup(cluster.folder.path, holds_saves=True)
    except Error as error:
        raise LaunchError(f"the cluster is stopped, but {str(error).rstrip('.')}. {advice}") from None
    return True


def remove_node(node: Annotated[str, Argument(help="The node's id.")], dir: Dir = None) -> None:
    """Stop waiting for a node that will not return."""
    if node not in {known.id for known in ask(dir, GetStatus(is_whole=True)).nodes}:
        raise LaunchError(f"there is no node {node!r}: `drumline status` lists them")
    ask(dir, RemoveNode(node))
    print(f"Removed {node}.")


def confirm_records(dir: Dir = None) -> None:
    """Go on from records that were restored or are in doubt, giving up any newer checkpoint.

    Start every node first: one that knows of a newer checkpoint says so.
    """
    if ask(dir, ConfirmRecords()):
        print("The controller goes on from its records.")
    else:
        print("The controller's records need no confirmation.")
