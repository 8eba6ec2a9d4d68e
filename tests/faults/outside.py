"""What the kernel and the disks show, read without any of Drumline's code."""

import contextlib
import os
import struct
import time
from pathlib import Path
from typing import NamedTuple

import xxhash
from cryptography.exceptions import InvalidTag

from tests.faults.record import Sampled
from tests.support import sealed

_VANISHED = (FileNotFoundError, ProcessLookupError, PermissionError)


class Copy(NamedTuple):
    owner: str
    generation: int
    step: int
    final: bool


def copies_on(disk):
    """Each intact checkpoint or program on a node's disk, and whether its commit is noted there."""
    found = {}
    with contextlib.suppress(FileNotFoundError):
        names = os.listdir(vault := disk / "vault")
        noted = {name.partition(".")[0] for name in names if name.endswith(".commit")}
        for name in names:
            if name.endswith(".bundle") and (copy := _intact(vault / name, _token_of(disk))):
                found[copy] = name.partition(".")[0] in noted
    return found


def _token_of(disk):
    """From the folder of the cluster, which holds all of its machines' disks."""
    return next(file for each in disk.parents if (file := each / "token").exists()).read_bytes().strip()


def _intact(path, token):
    damage = FileNotFoundError, ValueError, KeyError, struct.error, InvalidTag
    with contextlib.suppress(*damage), path.open("rb") as file:
        manifest = sealed.read_manifest(file, token)
        for digest, size in manifest["sizes"].items():
            if size < sealed.PACKED_BYTES:
                part = sealed.read_part(file, digest, size, token)
            else:
                with path.with_name(sealed.part_name(digest, token)).open("rb") as own:
                    part = sealed.read_part(own, digest, size, token) + own.read()
            if xxhash.xxh3_128_hexdigest(part) != digest:
                return None
        return Copy(*(manifest["bundle"][name] for name in Copy._fields))
    return None


def steps_on(disks, runs, at_least):
    """The highest step of these runs on each disk."""
    steps = {}
    for _ in range(3):  # The disks are not read at one instant, and a newer copy may replace one meanwhile.
        for node, disk in disks.items():
            for copy in copies_on(disk):
                if copy.owner in runs:
                    steps[node] = max(copy.step, steps.get(node, 0))
        if sum(step >= at_least for step in steps.values()) >= 2:
            break
    return steps


def children(pid):
    """Of every thread."""
    found = []
    with contextlib.suppress(*_VANISHED):
        for thread in os.listdir(f"/proc/{pid}/task"):
            found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return found


def descendants(pid):
    """In the order of their pids."""
    return sorted(each for child in children(pid) for each in (child, *descendants(child)))


def state_of(pid):
    """One of "running", "stopped" and "gone"."""
    with contextlib.suppress(*_VANISHED):
        letter = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return {"T": "stopped", "Z": "gone", "X": "gone"}.get(letter, "running")
    return "gone"


def born_at(pid):
    """On the monotonic clock, and never too late. It is 0 for a process that is gone."""
    with contextlib.suppress(*_VANISHED):
        ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
        return time.monotonic() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
    return 0


def is_submitted_driver(pid):
    with contextlib.suppress(*_VANISHED):
        return b"DRUMLINE_ATTEMPT=" in Path(f"/proc/{pid}/environ").read_bytes()
    return False


def drivers_of(job, node_pid):
    """The node's children that it has started for that submitted job."""
    found = []
    for pid in children(node_pid):
        with contextlib.suppress(*_VANISHED):
            variables = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
            if f"DRUMLINE_JOB=j{job}".encode() in variables and is_submitted_driver(pid):
                found.append(pid)
    return found


def sample(pids, disks, exact_above=0):
    """`pids` and `disks` are by node. Private bytes up to `exact_above` may be overstated."""
    seen = Sampled({}, [], {}, {}, {})
    for node, pid in pids.items():
        states = {each: state_of(each) for each in [pid, *descendants(pid)]}
        seen.running[node] = [each for each, state in states.items() if state == "running"]
        seen.stopped += [each for each, state in states.items() if state == "stopped"]
        seen.born_at |= {each: born_at(each) for each in states}
        seen.stopped_nodes += [node] * (states[pid] == "stopped")
        seen.shared_bytes[node] = _shared_bytes(pid)
        own = [each for each in states if not is_submitted_driver(each)]
        # The first counts shared pages once for each fork. The second is slow: it walks the page tables.
        if (private := sum(_field_bytes(each, "status", "RssAnon:") for each in own)) > exact_above:
            private = sum(_field_bytes(each, "smaps_rollup", "Pss_Anon:") for each in own)
        seen.private_bytes[node] = private
        seen.spilled_bytes[node] = _bytes_under(disks[node] / "store")
    return seen


def _shared_bytes(pid):
    """The pages that are really in use in the memory files that the process has open."""
    sizes = {}
    with contextlib.suppress(*_VANISHED):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(*_VANISHED):
                if os.readlink(link).startswith(("/memfd:", "/dev/shm/")):
                    sizes[link.stat().st_ino] = link.stat().st_blocks * 512
    return sum(sizes.values())


def _field_bytes(pid, file, field):
    with contextlib.suppress(*_VANISHED, IndexError):
        return int(Path(f"/proc/{pid}/{file}").read_text().partition(field)[2].split()[0]) * 1024
    return 0


def _bytes_under(folder):
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, name)).st_size
    return total
