"""Commands for a cluster that spans hosts."""

from typing import Annotated

from typer import Argument, Option

from drumline.cli.cluster import Backup, Memory, Slots
from drumline.cli.common import Dir, ask, is_running
from drumline.launch import hosts
from drumline.launch.discovery import given_token
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import Sizing
from drumline.protocol.status_messages import GetStatus
from drumline.rpc.handshake import UNENCRYPTED_PREFIX, opts_out

Listen = Annotated[str | None, Option(metavar="IP", help="Listen here, if not where others reach this host.")]


def controller(
    address: Annotated[
        str,
        Option(metavar="HOST:PORT", help="Where others reach it. With --peers it takes three more ports."),
    ] = "127.0.0.1:7450",
    peers: Annotated[
        str | None, Option(metavar="A,B,C", help="All three controllers' addresses, if it is not alone.")
    ] = None,
    listen: Listen = None,
    backup: Backup = None,
    dir: Dir = None,
) -> None:
    """Run one controller of a cluster that spans hosts, in the foreground."""
    hosts.become_controller(ClusterFolder(dir), address, peers, listen, backup)


def node(
    controllers: Annotated[
        str, Option(metavar="A,B,C", envvar="DRUMLINE_ADDRESS", help="Every controller's HOST:PORT.")
    ],
    slots: Slots = None,
    memory: Memory = None,
    memory_limit: Annotated[
        str | None,
        Option(
            metavar="SIZE", help="For its store and all its processes.  [default: its machine's or cgroup's]"
        ),
    ] = None,
    id: Annotated[str | None, Option(help="Its name, unique in the cluster.")] = None,
    host: Annotated[
        str | None, Option(help="Where others reach it.  [default: its address towards the controllers]")
    ] = None,
    listen: Listen = None,
    zone: Annotated[
        str | None, Option(metavar="NAME", help="Its rack or zone. Copies are kept in different ones.")
    ] = None,
    stable: Annotated[bool, Option("--stable", help="Its machine stays, so programs prefer it.")] = False,
    port: Annotated[int, Option(min=0, max=65535, help="For a probe to find it. 0 picks a free one.")] = 0,
    dir: Dir = None,
) -> None:
    """Run one node of a cluster that spans hosts, in the foreground."""
    hosts.become_node(
        ClusterFolder(dir),
        controllers,
        Sizing(slots=slots, memory=memory, memory_limit=memory_limit),
        id,
        host,
        listen,
        zone,
        port,
        is_stable=stable,
    )


def ready(
    name: Annotated[str, Argument(help="A node's id, or a controller's address.")], dir: Dir = None
) -> None:
    """For probes: exit with 0 if the leader counts on that node or controller."""
    status = ask(dir, GetStatus())
    serving = [node.id for node in status.nodes if node.state == "alive"]
    if name not in serving + [each.address for each in status.controllers]:
        raise LaunchError(f"{name} has not joined the cluster")


def token(
    unencrypted: Annotated[
        bool, Option("--unencrypted", help="Make a token that turns encryption off, for a trusted network.")
    ] = False,
    new: Annotated[bool, Option("--new", help="Replace the token of a stopped cluster.")] = False,
    dir: Dir = None,
) -> None:
    """Print the cluster's token, making one if there is none. Whoever has it can run code on every node."""
    folder, prefix = ClusterFolder(dir), UNENCRYPTED_PREFIX if unencrypted else ""
    with folder.locked():
        if new:
            if is_running(folder):
                raise LaunchError("the cluster is running. First stop it, with `drumline down`")
            folder.replace_token(prefix, given_token())
        is_given = given_token() and folder.shape_file.exists() and not folder.token_file.exists()
        token = given_token() if is_given else folder.ensure_token(prefix)
    if unencrypted and not opts_out(token.encode()):
        raise LaunchError(
            f"{folder.token_file} already holds a token that encrypts. To opt out, stop the cluster, "
            "run this again with --new, and copy `token` and `old-tokens` to every host"
        )
    print(token)
