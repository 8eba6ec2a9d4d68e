"""The public names of the runtime."""

from drumline.core.connecting import connect, disconnect
from drumline.core.groups import Group
from drumline.core.leases import LeasePool
from drumline.core.placement import lease_pool, reserve
from drumline.core.tasks.exits import ActorExit
from drumline.core.tasks.refs import ObjectRef
from drumline.core.tasks.remote import ActorHandle, remote
from drumline.core.tasks.verbs import cancel, exit_of, get, get_actor, kill, put, wait
from drumline.wire.nouns import Lease

__all__ = [
    "ActorExit",
    "ActorHandle",
    "Group",
    "Lease",
    "LeasePool",
    "ObjectRef",
    "cancel",
    "connect",
    "disconnect",
    "exit_of",
    "get",
    "get_actor",
    "kill",
    "lease_pool",
    "put",
    "remote",
    "reserve",
    "wait",
]
