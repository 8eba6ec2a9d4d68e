"""Runs one program on a cluster that lasts as long as a Slurm job."""

import asyncio
import contextlib
import os
import re
import select
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Argument, Option

from drumline.cli.backup import sync_backup
from drumline.cli.cluster import BACKUP_TIMEOUT_S, Backup, Memory, Slots
from drumline.cli.common import Dir, ask, connected
from drumline.cli.jobs import TERMINATED
from drumline.cli.output import counted, note, print_error
from drumline.errors import ClusterUnavailableError, Error
from drumline.launch import hosts, ports
from drumline.launch.discovery import Endpoint, given_token
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import Sizing
from drumline.node.programs.program_files import OUTPUTS_FOLDER, clear_scratch
from drumline.protocol.backup_messages import CheckBackup
from drumline.protocol.status_messages import GetStatus
from drumline.protocol.types import ASKER_VARIABLE
from drumline.rpc.retry import every
from drumline.rpc.sockets import split_address
from drumline.storage.artifact_files import CHECKPOINT_FOLDER
from drumline.system import linux

JOIN_S, STOP_S, POLL_S, FIRST_LOOK_S = 300.0, 60.0, 0.2, 20.0
_MAY_REMOVE = b"the checkpoints may go\n"  # The last word to each node, if no named run needs them.
# They describe the nodes' own step, and libraries would take them for the program's rank.
_OF_STEP = re.compile(
    r"SLURM_(PROCID|LOCALID|NODEID|GTIDS|NPROCS|NTASKS.*|TASKS_PER_NODE|TASK_PID|STEP.*|CPU_BIND.*|SRUN_COMM_.*)"
)
_DRUMLINE = sys.executable, "-P", "-m", "drumline"

Scratch = Annotated[
    Path | None, Option(metavar="FOLDER", help="On each machine's own disk.  [default: $TMPDIR, or /tmp]")
]


def slurm(
    words: Annotated[list[str], Argument(metavar="[OPTIONS OF SUBMIT] PROGRAM.py [-- ARGS]")],
    backup: Backup = None,
    scratch: Scratch = None,
    slots: Slots = None,
    memory: Memory = None,
    host: Annotated[
        str | None, Option(help="Where the others reach this machine.  [default: as Slurm does]")
    ] = None,
    dir: Dir = None,
) -> None:
    """In an sbatch script: start a cluster on the allocation, run a program, and exit with its code."""
    given = {word.partition("=")[0] for word in takewhile(lambda word: word != "--", words)}
    if "--detach" in given:
        raise LaunchError("leave out --detach: the cluster ends with this command, and so would the program")
    if "--series" in given and not backup:
        raise LaunchError("--series needs --backup here, since each job's cluster is new and knows no night")
    if not os.environ.get("SLURM_JOB_NUM_NODES"):
        raise LaunchError("there is no Slurm allocation here: run this in a script that you give to sbatch")
    if int(os.environ.get("SLURM_RESTART_COUNT", 0)) and not (backup and "--key" in given):
        print_error(
            "nothing was run, since Slurm has requeued this job and nothing records what it has done. "
            "Submit it anew if it may run again from its top. With --backup and --key, a requeue goes on"
        )
        raise typer.Exit(os.EX_TEMPFAIL)
    Sizing(slots=slots, memory=memory)  # Refuses wrong values once, and not on each machine.
    count, home = int(os.environ["SLURM_JOB_NUM_NODES"]), ClusterFolder(dir)
    place = home.checked_backup(backup)
    with home.locked():  # A requeued job needs the same token, for the secrets in its checkpoints.
        token = given_token() or home.ensure_token()
    address = f"{host or _own_address(count)}:{split_address(ports.choose_addresses(1)[0])[1]}"
    os.environ.update(Endpoint([address], token).variables | home.old_token_variables())
    if dir:
        os.environ["DRUMLINE_DIR"] = str(home.path)  # Salvage needs the token that is there.
    _ignore_warnings()
    with contextlib.ExitStack() as cleanup:
        children = _Children(cleanup)
        folder = cleanup.enter_context(_temporary(scratch))
        start_controller = partial(
            children.start,
            [*_DRUMLINE, "controller", *_options(dir=folder, address=address, backup=place)],
            stop=signal.SIGINT,
            # Slurm signals every process of a job at once, and this one must outlast the last copy.
            preexec_fn=partial(signal.pthread_sigmask, signal.SIG_BLOCK, [signal.SIGTERM]),
        )
        controller = start_controller()

        def keep_controller() -> None:
            nonlocal controller
            if controller.poll() == -signal.SIGKILL:
                note("drumline: the controller was killed, and starts again")
                controller = start_controller()

        nodes = children.start(
            [
                *_srun(count),
                *_DRUMLINE,
                "slurm-node",
                *_options(
                    scratch=scratch, slots=slots, memory=memory, first=os.environ.get("SLURMD_NODENAME")
                ),
            ],
            stdin=subprocess.PIPE,
        )
        asyncio.run(_await_nodes(count, children, {"the controller": controller, "srun": nodes}))
        if place and not children.is_terminated:
            ask(None, CheckBackup(), BACKUP_TIMEOUT_S)
        if children.is_terminated:
            raise typer.Exit(TERMINATED)
        note(f"drumline: {counted(count, 'node')} joined the controller at {address}")
        os.environ[ASKER_VARIABLE] = os.environ["SLURM_JOB_ID"]
        code = children.run([*_DRUMLINE, "submit", *words], keep_controller)
        try:
            at_risk = _sync()
        except Error as error:
            print_error(error)
            code = code or 1
        else:
            if at_risk:
                why = "the backup keeps only each name's newest runs" if place else "there is no --backup"
                note(f"drumline: only the nodes hold {', '.join(at_risk)}, since {why}")
            else:
                with contextlib.suppress(BrokenPipeError):
                    assert nodes.stdin
                    os.write(nodes.stdin.fileno(), _MAY_REMOVE)
    raise typer.Exit(code)


def _sync() -> list[str]:
    """Brings any backup up to date, and returns the job's named runs that it does not keep."""
    has_backup = sync_backup(None, holds_saves=True)
    backup = ask(None, CheckBackup(), BACKUP_TIMEOUT_S) if has_backup else None
    return [
        f"{run.run} ({run.name!r})"
        for run in ask(None, GetStatus(is_whole=True)).gangs
        if run.name and (run.saved_step, run.saving_step) != (None, None)
        if not backup or backup.runs is None or run.run in backup.left_out
    ]


def slurm_node(scratch: Scratch = None, slots: Slots = None, memory: Memory = None, first: str = "") -> None:
    """Keep a node with this task's share of the machine, until its input closes or has a last word."""
    cores = int(os.environ["SLURM_CPUS_ON_NODE"])
    megabytes = int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or cores * int(
        os.environ.get("SLURM_MEM_PER_CPU", 0)
    )
    sizing = Sizing(slots=slots or cores, memory=memory, memory_limit=f"{megabytes}MB" if megabytes else None)
    controllers, id = os.environ["DRUMLINE_ADDRESS"], os.environ["SLURMD_NODENAME"]
    signal.signal(signal.SIGTERM, lambda *_: None)
    _ignore_warnings()
    is_first = os.environ.get("SLURM_NODEID") == "0"  # It has the controller, so no job outlasts it anyway.
    for name in list(filter(_OF_STEP.fullmatch, os.environ)):
        del os.environ[name]
    with _temporary(scratch, lambda: sys.stdin.buffer.readline() == _MAY_REMOVE) as folder:
        # Slurm's kill may come before the last sync has ended, and then nothing else could name it.
        last_words = (
            f"drumline: if Slurm kills this job, {os.uname().nodename}:{folder} keeps its checkpoints\n"
        )
        signal.signal(signal.SIGTERM, lambda *_: _say_from_handler(last_words))
        code = -signal.SIGKILL
        while code == -signal.SIGKILL:
            if not (node := os.fork()):
                home = ClusterFolder(folder)
                hosts.become_node(home, controllers, sizing, id, None, None, is_task=True, is_stable=is_first)
            with open(linux.pidfd_open(node), "rb", 0) as ending:
                while not select.select([ending], [], [], FIRST_LOOK_S)[0]:
                    _requeue_without(first, controllers)
            code = os.waitstatus_to_exitcode(os.waitpid(node, 0)[1])
    raise typer.Exit(int(code != 0))


def _requeue_without(first: str, controller: str) -> None:
    """With --no-kill, Slurm keeps a job whose script's machine is lost. It is asked only after a silence."""
    with contextlib.suppress(OSError):
        socket.create_connection(split_address(controller), FIRST_LOOK_S).close()
        return
    with contextlib.suppress(OSError):
        shown = subprocess.run(["scontrol", "show", "node", first], capture_output=True).stdout
        if first and re.search(rb"\bState=DOWN", shown):
            job = os.environ["SLURM_JOB_ID"]
            if subprocess.call(["scontrol", "requeue", job]):  # It may not be, or another node has done it.
                subprocess.call(["scancel", "--state=RUNNING", job])


def _say_from_handler(text: str) -> None:
    with contextlib.suppress(OSError):
        os.write(sys.stderr.fileno(), os.fsencode(text))


def _ignore_warnings() -> None:
    """Those of `sbatch --signal`. Children inherit this, and a program may still set a handler."""
    for number in signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, signal.SIG_IGN)


class _Children:
    """Stops each in the reverse order of their starts. SIGTERM ends only the one that `run` waits for."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self._cleanup, self.is_terminated = cleanup, False
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "is_terminated", True))

    def start(self, command: list[str], stop: int | None = None, **options: Any) -> subprocess.Popen[bytes]:
        child = subprocess.Popen(command, **options)
        self._cleanup.callback(self._stop, child, stop)
        return child

    def run(self, command: list[str], meanwhile: Callable[[], None]) -> int:
        child = self.start(command, stop=signal.SIGTERM)
        while child.poll() is None and not self.is_terminated:
            time.sleep(POLL_S)
            meanwhile()
        self._stop(child, signal.SIGTERM)
        return child.returncode if child.returncode >= 0 else 128 - child.returncode

    def _stop(self, child: subprocess.Popen[bytes], number: int | None) -> None:
        if number:
            child.send_signal(number)
        try:
            child.communicate(timeout=STOP_S)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def _srun(count: int) -> list[str]:
    """One task on each machine, with all of its cores. The end of one ends no other."""
    spread = f"--nodes={count}", f"--ntasks={count}", "--ntasks-per-node=1", "--whole", "--cpu-bind=none"
    apart = "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none"
    return ["srun", *spread, *apart, "--overlap", "--export=ALL", "--input=all"]


def _own_address(count: int) -> str:
    """As the other machines see it. A host's own name often leads to loopback."""
    asked = subprocess.run(
        [*_srun(count), "printenv", "SLURM_LAUNCH_NODE_IPADDR"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
    )
    if not (seen := re.findall(r"^\d+\.\d+\.\d+\.\d+$", asked.stdout, re.MULTILINE)):
        raise LaunchError("srun gave no IPv4 address for this machine: give one with --host")
    return str(max(seen, key=lambda each: (not each.startswith("127."), seen.count(each))))


def _options(**values: object) -> list[str]:
    return [f"--{name}={value}" for name, value in values.items() if value is not None]


@contextlib.contextmanager
def _temporary(
    scratch: Path | None, may_lose_checkpoints: Callable[[], bool] = lambda: False
) -> Iterator[str]:
    """A folder that is removed afterwards, if what matters in it is safe elsewhere."""
    folder = tempfile.mkdtemp(prefix=f"drumline-{os.environ['SLURM_JOB_ID']}-", dir=scratch)
    try:
        yield folder
    finally:
        node, host = Path(folder, "node").absolute(), os.uname().nodename
        is_cleared = clear_scratch(node)
        if saved := list(node.glob(f"{OUTPUTS_FOLDER}/*")):
            kept = tempfile.mkdtemp(prefix="drumline-outputs-", dir=scratch)
            for path in saved:
                path.rename(Path(kept, path.name))
            note(f"drumline: the files saved in the program's copy are now in {host}:{kept}")
        if any(node.glob(f"{CHECKPOINT_FOLDER}/*.bundle")) and not may_lose_checkpoints():
            words = shlex.join([str(node), *_options(dir=os.environ.get("DRUMLINE_DIR"))])
            note(
                f"drumline: {host}:{folder} is kept, since it may have a checkpoint's only copies. To "
                f"recover them, run this there: drumline checkpoints salvage {words}"
            )
        elif not is_cleared:
            note(f"drumline: {host}:{folder} is kept, since it has files saved in the program's copy")
        else:
            shutil.rmtree(folder, ignore_errors=True)


async def _await_nodes(count: int, children: _Children, needed: dict[str, subprocess.Popen[bytes]]) -> None:
    deadline, alive = time.monotonic() + JOIN_S, 0
    async with connected(None) as client:
        async for _ in every(POLL_S):
            with contextlib.suppress(ClusterUnavailableError):
                alive = sum(node.state == "alive" for node in (await client.ask(GetStatus(), 1)).nodes)
            if alive >= count or children.is_terminated:
                return
            for name, child in needed.items():
                if child.poll() is not None:
                    raise LaunchError(f"{name} ended with code {child.returncode} as the cluster started")
            if time.monotonic() > deadline:
                raise LaunchError(f"only {alive} of {counted(count, 'node')} joined in {JOIN_S:g} s")
