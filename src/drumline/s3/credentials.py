"""The keys that sign S3 requests. A process keeps them until the store refuses them, and then gets new ones.

What the program names, such as a profile or a role, is resolved by the driver alone: workers lack its files,
and a thousand of them must not each call STS. If it names nothing, a host's own credentials come first.
"""

import os
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from drumline.runtime.context import in_worker
from drumline.runtime.session.session_calls import call_in_session
from drumline.s3.errors import BusyError, S3Error, as_s3_errors


@dataclass(frozen=True)
class AccessKeys:
    access_key: str
    secret_key: str = field(repr=False)
    token: str | None = field(default=None, repr=False)


@dataclass(frozen=True)
class Role:
    arn: str
    session_name: str
    external_id: str | None = field(repr=False)
    endpoint: str | None
    region: str


@dataclass(frozen=True)
class Login:
    """Where keys come from. A role is assumed with what the other fields give."""

    keys: AccessKeys | None = None
    are_keys_from_variables: bool = False  # Then the program may have renewed them since.
    profile: str | None = None
    role: Role | None = None


_held: dict[Login, AccessKeys | None] = {}
_found_here: set[Login] = set()  # Those for which this host has had keys of its own.
_searched: set[Login] = set()
_lock = threading.Lock()
_SEARCH_PAUSES_S = (0.5, 1, 2)


def keys_in_variables(variables: Mapping[str, str] = os.environ) -> AccessKeys | None:
    access_key, secret_key = variables.get("AWS_ACCESS_KEY_ID"), variables.get("AWS_SECRET_ACCESS_KEY")
    token = variables.get("AWS_SESSION_TOKEN") or None
    return AccessKeys(access_key, secret_key, token) if access_key and secret_key else None


def current_keys(login: Login, refused: AccessKeys | None = None) -> AccessKeys | None:
    """None if there are none anywhere. Of the callers that report the same refused keys, one renews them."""
    with _lock:
        if login not in _held or (refused and refused == _held[login]):
            _held[login] = _obtain(login, refused)
        return _held[login]


def look_again(login: Login) -> bool:
    """For a store that refuses unsigned requests: whether there are keys after all.

    botocore reports a throttled look-up as a host without keys. So a process's first search is patient.
    """
    with _lock:
        pauses_s = (0,) if login in _searched else _SEARCH_PAUSES_S
        _searched.add(login)
        for pause_s in pauses_s:
            if _held.get(login) is None:
                time.sleep(pause_s)
                _held[login] = _obtain(login, None)
        return _held[login] is not None


def _obtain(login: Login, refused: AccessKeys | None) -> AccessKeys | None:
    if login.keys and not login.role and not (refused and login.are_keys_from_variables):
        return login.keys
    if not in_worker():
        return _resolve(login, refused)
    if login == Login() and (own := _resolve(login, refused)):
        return own
    if isinstance(lent := call_in_session(None, _lend, login, refused), S3Error):
        raise lent
    return lent


def _lend(login: Login, refused: AccessKeys | None) -> AccessKeys | S3Error | None:
    """An error is returned, so that it reaches the worker whole and is retried there if it may pass."""
    try:
        return current_keys(login, refused)
    except S3Error as error:
        return error


@as_s3_errors()
def _resolve(login: Login, refused: AccessKeys | None) -> AccessKeys | None:
    from botocore.session import Session

    session = Session(profile=login.profile)  # A new one, so that files are read and programs run again.
    if login.keys:
        renewed = keys_in_variables() if refused and login.are_keys_from_variables else None
        # The variables may by now name another account, for another dataset.
        keys = renewed if renewed and renewed != refused else login.keys
        session.set_credentials(keys.access_key, keys.secret_key, keys.token)
    if login.role:
        return _assume(session, login.role)
    if (credentials := session.get_credentials()) is None:
        if login in _found_here:
            raise BusyError("the look-up that gave this host its keys now gives none")
        return None
    _found_here.add(login)
    frozen = credentials.get_frozen_credentials()
    return AccessKeys(frozen.access_key, frozen.secret_key, frozen.token)


def _assume(session: Any, role: Role) -> AccessKeys:
    sts = session.create_client("sts", region_name=role.region, endpoint_url=role.endpoint)
    external_id = {"ExternalId": role.external_id} if role.external_id else {}
    granted = sts.assume_role(RoleArn=role.arn, RoleSessionName=role.session_name, **external_id)[
        "Credentials"
    ]
    return AccessKeys(granted["AccessKeyId"], granted["SecretAccessKey"], granted["SessionToken"])
