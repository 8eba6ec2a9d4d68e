"""The few etcd calls that the records need, through its JSON gateway and off the event loop."""

import asyncio
import itertools
from base64 import b64decode, b64encode
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, NamedTuple

import requests
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception
from msgspec import Struct

from drumline.control.records.interface import ControllerPeer
from drumline.rpc.certificates import Credentials
from drumline.rpc.sockets import split_address

CALL_TIMEOUT_S = 1.5
# For calls that carry records. etcd itself gives up after 7 s, but their transfer comes on top of that.
RECORDS_TIMEOUT_S = 30.0
# A page has no limit in bytes, so the next one's count follows the size of the last.
FIRST_KEYS, MOST_KEYS_PER_PAGE, PAGE_BYTES = 16, 4**5, 4 * 2**20


class EtcdError(Exception):
    """A call failed or timed out. A change may have been made all the same, or may yet be."""


class KeyValue(NamedTuple):
    value: bytes
    revision: int  # Of its last change. 0 if the key does not exist.


class ListedMember(Struct, frozen=True):
    """An entry of etcd's member list."""

    member_id: int
    votes: bool


class MemberState(NamedTuple):
    member_id: int
    raft_leader_id: int
    is_learner: bool


def peer_url(peer: ControllerPeer) -> str:
    return f"https://{peer.etcd_peer_address}"


def _text(data: bytes | str) -> str:
    return b64encode(data.encode() if isinstance(data, str) else data).decode()


def _after(prefix: str) -> str:
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


def _entry(reply: dict[str, Any]) -> KeyValue:
    # The gateway leaves out every field that is empty, zero or false.
    (found,) = reply.get("kvs", [{}])
    return KeyValue(b64decode(found.get("value", "")), int(found.get("mod_revision", 0)))


class EtcdClient:
    """Talks to one member. Reads are linearizable: they succeed only while a majority follows one leader."""

    def __init__(self, peer: ControllerPeer, credentials: Credentials) -> None:
        self._peer = peer
        self._session = requests.Session()
        self._session.trust_env = False  # A proxy or CA bundle meant for the web must not apply.
        self._session.verify = credentials.authority
        self._session.cert = credentials.certificate, credentials.key

    def close(self) -> None:
        self._session.close()

    async def get(self, key: str) -> KeyValue:
        return _entry(await self._post("kv/range", {"key": _text(key)}))

    async def scan(
        self,
        prefix: str,
        bulky: str = "",
        insist: Callable[[Callable[[], Awaitable[Any]]], Awaitable[Any]] = lambda ask: ask(),
    ) -> dict[str, bytes]:
        """Read in pages, all of one revision. Under `bulky`, large values may follow any small one."""
        edges = [prefix, *([prefix + bulky, _after(prefix + bulky)] if bulky else []), _after(prefix)]
        found: dict[str, bytes] = {}
        revision = 0  # The newest.
        for number, (first, end) in enumerate(itertools.pairwise(edges)):
            start, limit, has_more = first.encode(), FIRST_KEYS, True
            while has_more:
                query = {"key": _text(start), "range_end": _text(end), "revision": revision}
                page = await insist(partial(self._page, query, limit))
                revision, has_more = revision or int(page["header"]["revision"]), page.get("more", False)
                size, kvs = 1, page.get("kvs", [])
                for kv in kvs:
                    key, value = b64decode(kv.get("key", "")), b64decode(kv.get("value", ""))
                    found[key.decode(errors="replace").removeprefix(prefix)] = value
                    start, size = key + b"\0", size + len(value)
                most = 2 * FIRST_KEYS if number == 1 else min(2 * limit, MOST_KEYS_PER_PAGE)
                limit = max(min(len(kvs) * PAGE_BYTES // size, most), 1)
        return found

    async def _page(self, query: dict[str, Any], limit: int) -> Any:
        while True:
            try:
                return await self._post("kv/range", query | {"limit": limit}, RECORDS_TIMEOUT_S)
            except EtcdError as error:  # The gateway of etcd 3.4.16 passes on at most 4 MiB.
                if "larger than max" not in str(error) or limit == 1:
                    raise
                limit = max(limit // 4, 1)

    async def change_if(
        self,
        guard: str,
        expected: bytes,
        changes: Mapping[str, bytes | None],
        timeout_s: float = RECORDS_TIMEOUT_S,
    ) -> KeyValue:
        """Apply the changes only if `guard` holds `expected`, or is absent for b"". Returns its entry.

        Each member compares by itself, and no digest covers a key's revision, so that would not do.
        """
        read = {"request_range": {"key": _text(guard)}}
        writes = [
            {"request_delete_range": {"key": _text(key)}}
            if value is None
            else {"request_put": {"key": _text(key), "value": _text(value)}}
            for key, value in changes.items()
        ]
        target = (
            {"target": "VALUE", "value": _text(expected)}
            if expected
            else {"target": "MOD", "mod_revision": 0}
        )
        compare = {"key": _text(guard), "result": "EQUAL", **target}
        transaction = {"compare": [compare], "success": [*writes, read], "failure": [read]}
        reply = await self._post("kv/txn", transaction, timeout_s)
        return _entry(reply["responses"][-1]["response_range"])

    async def append_nothing(self) -> None:
        """Add an entry to Raft's log that changes no key. Members write how far it is committed only then."""
        await self._post("kv/deleterange", {"key": _text("nothing")})

    async def pass_lead(self, member_id: int) -> None:
        await self._post("maintenance/transfer-leadership", {"targetID": str(member_id)})

    async def state(self) -> MemberState:
        reply = await self._post("maintenance/status", {})
        return MemberState(
            int(reply["header"]["member_id"]), int(reply.get("leader", 0)), reply.get("isLearner", False)
        )

    async def seats(self) -> dict[str, ListedMember]:
        """This member's own view, by peer URL. From its peer port: the other stays shut without a quorum."""
        url = f"{peer_url(self._peer)}/members"
        members = await self._call(lambda: self._session.get(url, timeout=CALL_TIMEOUT_S).json())
        # A member that has not yet replayed its log answers with null.
        return {m["peerURLs"][0]: ListedMember(m["id"], not m.get("isLearner", False)) for m in members or ()}

    async def remove_member(self, member_id: int) -> None:
        await self._post("cluster/member/remove", {"ID": str(member_id)})

    async def add_learner(self, peer: ControllerPeer) -> None:
        await self._post("cluster/member/add", {"peerURLs": [peer_url(peer)], "isLearner": True})

    async def promote(self, member_id: int) -> None:
        await self._post("cluster/member/promote", {"ID": str(member_id)})

    async def _post(self, path: str, body: object, timeout_s: float = CALL_TIMEOUT_S) -> Any:
        host, port = split_address(self._peer.etcd_client_address)
        client = Etcd3Client(host, port, "https", timeout=timeout_s, api_path="/v3/", session=self._session)
        return await self._call(lambda: client.post(client.get_url(path), json=body))

    async def _call(self, work: Callable[[], Any]) -> Any:
        try:
            return await asyncio.to_thread(work)
        except Etcd3Exception as error:
            raise EtcdError(f"etcd on {self._peer.id}: {error.detail_text}") from None
        except OSError as error:  # Every error of `requests` is one.
            raise EtcdError(f"etcd on {self._peer.id}: {error}") from None
