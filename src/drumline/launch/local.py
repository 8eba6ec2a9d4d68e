"""A cluster of logical nodes on this host: start what is down, and stop it all."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from drumline.control.config import ControllerConfig
from drumline.control.records.interface import ControllerPeer, find_etcd
from drumline.launch import ports, processes, sizes
from drumline.launch.discovery import Endpoint
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder, Shape
from drumline.launch.processes import Daemon
from drumline.launch.readiness import wait_until_ready
from drumline.node.config import NodeConfig
from drumline.rpc.handshake import UNENCRYPTED_PREFIX
from drumline.system.durable import sync

SHORTEST_TOKEN = 16
CONTROLLER_COUNTS = (1, 3)
MAX_NODES = 2000
# Importing takes most of a node's start. Fewer nodes each start by themselves, as they do on real machines.
FEWEST_FORKED_NODES = 32
# These name the launching program's cluster and job, and would mislead the daemons' children.
PROGRAM_VARIABLES = ("DIR", "ADDRESS", "JOB", "ATTEMPT", "NODE", "NOTIFY")

Spawn = Callable[..., subprocess.Popen[Any]]


@dataclass(frozen=True)
class Sizing:
    """None keeps what the folder has, or for a new cluster takes the default."""

    nodes: int | None = None
    slots: int | None = None
    memory: str | int | None = None
    controllers: int | None = None
    memory_limit: str | None = None  # Only for `drumline node`.
    zones: int | None = None
    stable: int | None = None

    def __post_init__(self) -> None:
        if self.nodes is not None and not 1 <= self.nodes <= MAX_NODES:
            raise LaunchError(f"a cluster on one host has 1 to {MAX_NODES:,} nodes, not {self.nodes}")
        if self.slots is not None and self.slots < 1:
            raise LaunchError(f"a node needs at least one slot, not {self.slots}")
        if self.zones is not None and self.zones < 1:
            raise LaunchError(f"a cluster has at least one zone, not {self.zones}")
        if self.memory is not None:
            sizes.parse_memory(self.memory)
        if self.controllers not in (None, *CONTROLLER_COUNTS):
            raise LaunchError(f"a cluster has 1 or 3 controllers, not {self.controllers}")


@dataclass
class LocalCluster:
    """Owns the daemons of one cluster folder. `up` starts only what is down, and `down` keeps the disks."""

    folder: ClusterFolder
    lifeline_fd: int | None = None
    inherited_fds: Sequence[int] = ()
    started: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def running(self) -> dict[str, Daemon]:
        pid_files = self.folder.pid_file("*").parent.glob("*.pid")
        return {path.stem: daemon for path in pid_files if (daemon := Daemon.running_from(path))}

    def up(self, sizing: Sizing, backup: str | None = None, token: str = "") -> Shape:
        """Start whichever processes are down, on what is left of their disks, and wait until they serve.

        A `backup` of None keeps the cluster's setting.
        """
        with self.folder.locked():
            running, before = self.running(), self.folder.read_shape()
            if not before and self.folder.address_file.exists():
                raise LaunchError(
                    f"{self.folder.path} is part of a cluster that spans hosts: use another --dir"
                )
            shape = self._reshape(before, sizing, running) if before else _new_shape(sizing)
            if backup is not None and (place := self.folder.checked_backup(backup) or None) != shape.backup:
                if running:
                    raise LaunchError(
                        "the cluster is running, and its backup changes only after `drumline down`"
                    )
                shape = replace(shape, backup=place)
            if len(shape.controllers) > 1:
                find_etcd()
            if self.folder.token_file.exists() or not token:  # One that is given stays off this disk.
                token = self.folder.read_token() if before else self.folder.ensure_token()
            if shape != before:
                self.folder.write_shape(shape)
            self.folder.stopped_marker.unlink(missing_ok=True)
            if self.folder.synced_marker.exists():
                self.folder.synced_marker.unlink()
                sync(self.folder.path)
            try:
                # Only this start says "", so that a file that has lost the place never turns the backup off.
                given = replace(shape, backup="") if backup == "" else shape
                daemons = running | self._start_missing(given, token, running)
                retired = before.node_ids[shape.nodes :] if before else []
                wait_until_ready(self.folder, Endpoint(shape.controllers, token), daemons, retired)
            except BaseException:
                if not running:  # Otherwise the cluster may need them to recover.
                    self._stop()
                raise
        return shape

    def down(self, sync_backup: Callable[[], bool] = lambda: False) -> int:
        """Stop every process, even if the sync raises. The disks stay. Returns how many were running."""
        with self.folder.locked():
            try:
                is_synced = sync_backup()
            finally:
                self.folder.stopped_marker.touch()
                stopped = self._stop()
            if is_synced:
                self.folder.synced_marker.touch()
            return stopped

    def _stop(self) -> int:
        running = self.running()
        # Controllers go first, or they would record the nodes' end as failures.
        for prefix in "cn":
            processes.stop([daemon for id, daemon in running.items() if id.startswith(prefix)])
        for child in self.started.values():
            child.poll()
        return len(running)

    def _reshape(self, before: Shape, sizing: Sizing, running: dict[str, Daemon]) -> Shape:
        if sizing.controllers not in (None, len(before.controllers)):
            raise LaunchError(
                f"the cluster in {self.folder.path} keeps its records on {len(before.controllers)} "
                f"controller(s), and that cannot change: use another --dir"
            )
        addresses = before.controllers
        named = (Daemon.named_in(self.folder.pid_file(id)) for id in before.controller_ids)
        if not running and len(addresses) > 1 and any(daemon and daemon.running for daemon in named):
            raise LaunchError(
                f"{self.folder.path} is a copy of a running cluster's folder, and needs that one's addresses"
            )
        if not running and len(addresses) == 1 and not ports.is_free(addresses[0]):
            addresses = ports.choose_addresses(1)  # No process remembers the old one.
        capacity = sizes.parse_memory(sizing.memory) if sizing.memory else before.store_capacity
        nodes, slots = sizing.nodes or before.nodes, sizing.slots or before.slots
        shape = Shape(
            addresses, nodes, slots, capacity, backup=before.backup, zones=sizing.zones or before.zones
        )
        shape = replace(shape, stable=before.stable if sizing.stable is None else sizing.stable)
        only_grows = shape.nodes >= before.nodes and shape == replace(before, nodes=shape.nodes)
        if running and not only_grows:
            raise LaunchError(
                f"the cluster in {self.folder.path} is running with {before.nodes} nodes of {before.slots} "
                f"slots and {before.store_capacity // 2**20}MB: only more nodes can be added without "
                f"`drumline down`"
            )
        return shape

    def _start_missing(self, shape: Shape, token: str, running: dict[str, Daemon]) -> dict[str, Daemon]:
        missing = [config for config in self._configs(shape) if config.id not in running]
        for config in missing:
            self.folder.log_file(config.id).parent.mkdir(mode=0o700, exist_ok=True)
            self.folder.config_file(config.id).write_bytes(msgspec.json.encode(config))
        nodes = [config for config in missing if isinstance(config, NodeConfig)]
        with ports.claim(shape.controllers) as claim:
            fds = [claim.fileno(), *self.inherited_fds]
            spawn = partial(
                subprocess.Popen,
                env=daemon_environment(token, self.folder),
                # A lasting cluster must not depend on the folder that it was started from.
                cwd=self.folder.path if self.lifeline_fd is None else None,
                pass_fds=fds if self.lifeline_fd is None else [*fds, self.lifeline_fd],
                start_new_session=True,
            )
            if len(nodes) < FEWEST_FORKED_NODES:
                return {config.id: self._start(config, spawn) for config in missing}
            controllers = [config for config in missing if isinstance(config, ControllerConfig)]
            return {config.id: self._start(config, spawn) for config in controllers} | self._fork(
                nodes, spawn
            )

    def _configs(self, shape: Shape) -> list[ControllerConfig | NodeConfig]:
        peers = list(map(ControllerPeer, shape.controller_ids, shape.controllers))
        controllers = [
            ControllerConfig(
                id=peer.id,
                dir=str(self.folder.disk(peer.id)),
                address=peer.address,
                peers=peers if len(peers) > 1 else [],
                lifeline_fd=self.lifeline_fd,
                log_file=str(self.folder.log_file(peer.id)),
                backup=shape.backup,
            )
            for peer in peers
        ]
        nodes = [
            NodeConfig(
                id=id,
                dir=str(self.folder.disk(id)),
                controllers=shape.controllers,
                slots=shape.slots,
                store_capacity=shape.store_capacity,
                lifeline_fd=self.lifeline_fd,
                log_file=str(self.folder.log_file(id)),
                zone=shape.zone_of(id),
                is_stable=int(id[1:]) < shape.stable,
            )
            for id in shape.node_ids
        ]
        return [*controllers, *nodes]

    def _start(self, config: ControllerConfig | NodeConfig, spawn: Spawn) -> Daemon:
        with open(self.folder.log_file(config.id), "ab") as log:
            command = daemon_command(config, str(self.folder.config_file(config.id)))
            self.started[config.id] = child = spawn(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return self._record(config.id, child.pid)

    def _fork(self, nodes: list[NodeConfig], spawn: Spawn) -> dict[str, Daemon]:
        """One at a time, so that an interrupted launcher has left pid files by which to stop them."""
        daemons = {}
        command = daemon_command(nodes[0], "-")
        with spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as template:
            assert template.stdin and template.stdout
            for node in nodes:
                with contextlib.suppress(BrokenPipeError):
                    template.stdin.write(msgspec.json.encode(node) + b"\n")
                if not (pid := template.stdout.readline()):
                    raise LaunchError(
                        f"{node.id} could not be started: the process that forks nodes has ended"
                    )
                daemons[node.id] = self._record(node.id, int(pid))
        return daemons

    def _record(self, id: str, pid: int) -> Daemon:
        daemon = Daemon.of(pid)
        daemon.record(self.folder.pid_file(id))
        return daemon


def _new_shape(sizing: Sizing) -> Shape:
    nodes = sizing.nodes or sizes.default_nodes()
    return Shape(
        controllers=ports.choose_addresses(sizing.controllers or 1),
        nodes=nodes,
        slots=sizing.slots or sizes.default_slots(nodes),
        store_capacity=sizes.parse_memory(sizing.memory or sizes.default_memory(nodes)),
        zones=sizing.zones or 1,
        stable=sizing.stable or 0,
    )


def daemon_command(config: ControllerConfig | NodeConfig, config_file: str) -> list[str]:
    module = "drumline.node" if isinstance(config, NodeConfig) else "drumline.control"
    return [sys.executable, "-P", "-m", module, config_file]  # -P: the user's files shadow no module.


def daemon_environment(token: str, folder: ClusterFolder) -> dict[str, str]:
    if len(token.removeprefix(UNENCRYPTED_PREFIX)) < SHORTEST_TOKEN:
        raise LaunchError(
            f"the cluster's token has fewer than {SHORTEST_TOKEN} characters, and could be guessed. "
            "`drumline token --new` replaces it"
        )
    dropped = {f"DRUMLINE_{name}" for name in PROGRAM_VARIABLES}
    kept = {name: value for name, value in os.environ.items() if name not in dropped}
    return kept | folder.old_token_variables() | {"DRUMLINE_TOKEN": token}
