"""Old, empty and corrupt disks for a `Trial` that holds at steps 150 and 250."""

import time

from tests.faults.record import Began, Injected, Shown
from tests.faults.scenarios import moves

ETCD_SILENCE_S = 5  # After which a member closes a connection to another.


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
    """Returns the old disks, and the nodes that hold step 200."""
    trial.start().reach(150)
    moves.holders(trial, 100, copies=3)
    old_disks = {id: trial.cluster.copy_disk(id) for id in machines}
    for id in paused:
        # Its kernel would keep what arrives, for it to read when it wakes. So it first loses its connections.
        trial.cluster.cut_off(id)
        time.sleep(ETCD_SILENCE_S + 3)
        trial.cluster.pause(id)
    trial.release(150)
    trial.reach(250)
    return old_disks, moves.holders(trial, 200, copies=3)


def starts(trial):
    """The step at which each member began once a disk had been spoilt, or from below a saved step.

    Copying a disk pauses its machine, which on a busy host can restart the gang before any of that.
    """
    record = trial.record.refresh()
    return [
        began.state.step
        for began in record[Began]
        if began.at > record[Injected][0].at
        or any(shown.at < began.at and (shown.saved_step or 0) > began.state.step for shown in record[Shown])
    ]
