"""One process of a cluster that spans hosts, run in the foreground for a service manager to keep."""

import os
import re
import signal
import zlib
from pathlib import Path
from typing import NoReturn

import msgspec

from drumline.control.config import ControllerConfig
from drumline.control.records.interface import ControllerPeer, find_etcd
from drumline.launch import sizes
from drumline.launch.discovery import given_token, parse_addresses
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import Sizing, daemon_command, daemon_environment
from drumline.node.config import NodeConfig
from drumline.rpc.sockets import own_host_towards, split_address
from drumline.system import linux, seccomp
from drumline.system.durable import replace_file

EVERY_INTERFACE = "0.0.0.0"


def become_controller(
    folder: ClusterFolder, address: str, peers: str | None, listen: str | None, backup: str | None
) -> NoReturn:
    addresses = sorted(set(parse_addresses(peers or address)))  # So that the order given does not matter.
    if address not in addresses:
        raise LaunchError(f"--peers must list every controller, and lacks this one's --address, {address}")
    Sizing(controllers=len(addresses))  # Refuses any number but 1 or 3.
    if any(split_address(address)[0] == EVERY_INTERFACE for address in addresses):
        raise LaunchError(
            f"others cannot reach {EVERY_INTERFACE}: give this host's own address, and --listen"
        )
    if folder.shape_file.exists():
        raise LaunchError(f"{folder.path} belongs to `drumline up`: give this controller its own --dir")
    members = [ControllerPeer(f"c{index}", address) for index, address in enumerate(addresses)]
    if len(members) > 1:
        find_etcd()
    config = ControllerConfig(
        id=members[addresses.index(address)].id,
        dir=str(folder.path / "controller"),
        address=address,
        host=listen or split_address(address)[0],
        peers=members if len(members) > 1 else [],
        backup=folder.checked_backup(backup),
    )
    _become(config, folder, addresses, may_make_token=len(members) == 1)


def become_node(
    folder: ClusterFolder,
    controllers: str,
    sizing: Sizing,
    id: str | None,
    host: str | None,
    listen: str | None,
    zone: str | None = None,
    port: int = 0,
    is_task: bool = False,
    is_stable: bool = False,
) -> NoReturn:
    """A task of a batch system ends when its standard input closes, and not on SIGTERM."""
    addresses = parse_addresses(controllers)
    if host == EVERY_INTERFACE:
        raise LaunchError(f"others cannot reach {EVERY_INTERFACE}: give it as --listen, not as --host")
    host = host or _own_address_towards(addresses)
    if not host.startswith("127.") and (obstacle := seccomp.obstacle()):
        raise LaunchError(
            f"this machine cannot join others ({obstacle}), since its processes could then write after they "
            "have been replaced. Use Linux 5.7 or later, and let its container make seccomp filters"
        )
    # Cloned machines often share a name, and nodes of one host share an address.
    id = id or f"{host}-{zlib.crc32(bytes(folder.path)) % 2**16:04x}"
    for what, name in ("id", id), ("zone", zone):
        if name is not None and not re.fullmatch(r"\w[\w.-]{0,63}", name):
            raise LaunchError(
                f"a node's {what} is up to 64 letters, digits, dots and dashes, unlike {name!r}"
            )
    if (shape := folder.read_shape()) and id in shape.node_ids:
        raise LaunchError(f"{id} belongs to `drumline up`: give this node another --id")
    limit = sizes.parse_memory(sizing.memory_limit) if sizing.memory_limit else None
    capacity = sizes.parse_memory(sizing.memory or sizes.default_memory(1, limit))
    if limit and limit < (least := capacity + sizes.LEAST_BESIDE_STORE_BYTES):
        raise LaunchError(f"--memory-limit leaves no room for a worker: give at least {least // 2**20 + 1}MB")
    config = NodeConfig(
        id=id,
        dir=str(folder.path / "node"),
        controllers=addresses,
        slots=sizing.slots or sizes.default_slots(nodes=1),
        store_capacity=capacity,
        memory_limit=limit,
        host=listen or host,
        advertise=host,
        zone=zone or "",
        is_stable=is_stable,
        port=port,
        lifeline_fd=0 if is_task else None,
        obeys_sigterm=not is_task,
    )
    _become(config, folder, addresses, may_make_token=False)


def _own_address_towards(controllers: list[str]) -> str:
    """Any controller will do. One that is down may have lost its name too, as a pod does."""
    problems = []
    for address in controllers:
        try:
            return own_host_towards(address)
        except OSError as error:
            problems.append(f"{address}: {error}")
    raise LaunchError(f"there is no route to any controller ({'; '.join(problems)})")


def _update(path: Path, data: bytes) -> None:
    """It writes only what has changed, since a node with a full disk must still offer its checkpoints."""
    if not path.exists() or path.read_bytes() != data:
        replace_file(path, data)


def _become(
    config: ControllerConfig | NodeConfig, folder: ClusterFolder, controllers: list[str], may_make_token: bool
) -> NoReturn:
    """Replace this process with the daemon. That frees the command's memory, and keeps its pid."""
    with folder.locked():
        if not (given_token() or folder.token_file.exists() or may_make_token):
            raise LaunchError(
                f"the cluster's token is needed, in {folder.token_file} or $DRUMLINE_TOKEN: "
                f"`drumline token` makes one on the first host"
            )
        token = given_token() or folder.ensure_token()
        _update(folder.address_file, ",".join(controllers).encode() + b"\n")
        folder.stopped_marker.unlink(missing_ok=True)
        _update(folder.config_file(config.id), msgspec.json.encode(config))
    os.makedirs(config.dir, mode=0o700, exist_ok=True)
    if linux.child_pids():
        _go_on_in_a_child()
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    command = daemon_command(config, str(folder.config_file(config.id)))
    os.execve(command[0], command, daemon_environment(token, folder))


def _go_on_in_a_child() -> None:
    """After a script's `exec`, its background processes are our children, and a node ends all below it.

    The parent keeps them. It passes on signals and the exit code, and the child dies with it.
    """
    passed_on = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2
    lifeline, parents_end = os.pipe()
    if not (child := os.fork()):
        linux.kill_when_closed(lifeline, os.getpid())
        os.set_inheritable(lifeline, True)
        return os.close(parents_end)
    for each in passed_on:
        signal.signal(each, lambda number, _: os.kill(child, number))
    while (ended := os.wait())[0] != child:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    os._exit(code if code >= 0 else 128 - code)
