"""The public names of the runtime."""

from drumline.core.connecting import connect, disconnect
from drumline.core.tasks.refs import ObjectRef
from drumline.core.tasks.remote import ActorHandle, remote
from drumline.core.tasks.verbs import cancel, get, get_actor, kill, put, wait

__all__ = [
    "ActorHandle",
    "ObjectRef",
    "cancel",
    "connect",
    "disconnect",
    "get",
    "get_actor",
    "kill",
    "put",
    "remote",
    "wait",
]
