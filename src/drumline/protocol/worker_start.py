"""What a newly forked worker is given."""

from dataclasses import dataclass, field
from pathlib import Path

from drumline.protocol.types import Lease, NodeInfo
from drumline.rpc.auth import Gate


@dataclass(frozen=True)
class WorkerStart:
    key: bytes = field(repr=False)
    gate: Gate  # Already listening.
    node: NodeInfo
    lease: Lease
    controllers: list[str]
    host: str  # To bind.
    advertise: str
    scratch: Path  # Shared by the job's workers on this node, and removed with the job.
