"""Old, empty and corrupt disks for a `Trial` that holds at steps 150 and 250."""

import time
from dataclasses import dataclass

from tests.faults.record import Began
from tests.faults.scenarios import moves
from tests.support.cluster import NO_PID
from tests.support.processes import is_running

ETCD_SILENCE_S = 5  # After which a member closes a connection to another.


@dataclass
class Copying:
    """Copying a disk pauses its machine, on a busy host for so long that it is rightly taken for dead."""

    began_at: float
    ended_at: float

    def __contains__(self, entry):
        return self.began_at < entry.at < self.ended_at


def spoil(trial, id, how, old_disks):
    """Kill the machine, and leave it that kind of disk."""
    cluster = trial.cluster
    trial.note_fault(how, [id], [id])
    if how == "old":
        cluster.roll_back(id, old_disks[id])
    elif how == "empty":
        cluster.wipe(id)
    else:
        cluster.kill(id)
        for path in cluster.disk(id).glob("vault/*"):
            if data := bytearray(path.read_bytes()):
                data[-1] ^= 0xFF
                path.write_bytes(data)


def copy_disks_at_100_and_save_200(trial, machines, paused=()):
    """Returns the old disks, the nodes that hold step 200, and the `Copying`."""
    trial.start().reach(150)
    moves.holders(trial, 100, copies=3)
    began_at = time.monotonic()
    old_disks = {id: trial.cluster.copy_disk(id) for id in machines}
    _await_whole_gang(trial)
    copying = Copying(began_at, time.monotonic())
    for id in paused:
        # Its kernel would keep what arrives, for it to read when it wakes. So it first loses its connections.
        trial.cluster.cut_off(id)
        time.sleep(ETCD_SILENCE_S + 3)
        trial.cluster.pause(id)
    trial.release(150)
    trial.reach(250)
    return old_disks, moves.holders(trial, 200, copies=3), copying


def _await_whole_gang(trial):
    def is_whole(status):
        gang = status["gangs"][-1]
        return (
            all(node["state"] == "alive" for node in status["nodes"])
            and (gang["state"], gang["generation"]) == ("running", moves.newest_generation(trial)[1])
            and sum(is_running(each["pid"] or NO_PID) for each in gang["members"]) == trial.job.workers
        )

    trial.cluster.wait_for_status(is_whole, "the gang to be whole")
    moves.members(trial)


def starts(trial, copying):
    """The step at which each later generation's members began, but for a restart from 100 in `copying`."""
    later = [began for began in trial.record.refresh()[Began] if began.generation != (1, 0)]
    return [began.state.step for began in later if not (began in copying and began.state.step == 100)]
