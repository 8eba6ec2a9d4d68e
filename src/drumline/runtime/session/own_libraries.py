"""Has the nodes build a job's libraries before its work begins."""

import asyncio

from drumline.errors import Error, InputError
from drumline.protocol.libraries import UseLibraries
from drumline.runtime.session.cluster_link import ClusterLink


async def build_on_nodes(cluster: ClusterLink, use: UseLibraries) -> None:
    """All begin, and it returns once one has them. Raises `InputError` if none could build them."""
    asked = [cluster.spawn_unchecked(cluster.pool.call(node.address, use)) for node in cluster.nodes.values()]
    refusal = None
    for answer in asyncio.as_completed(asked):
        try:
            return await answer
        except InputError as error:
            refusal = refusal or error
        except Error:  # A node that is out of reach builds them for its first worker.
            pass
    if refusal:
        raise refusal
