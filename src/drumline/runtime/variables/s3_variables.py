"""Environment variables that name an S3 store. A call takes its caller's along, for Drumline's own use."""

import os

Values = dict[str, str]
CREDENTIALS = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"
_REGION = "AWS_REGION", "AWS_DEFAULT_REGION"
# Those of one group make sense only together.
_GROUPS = (
    (*CREDENTIALS, "AWS_PROFILE"),
    ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
    _REGION,
)
_NAMES = [(name, name.encode()) for group in _GROUPS for name in group]
# Every call looks, and `os.environ.get` takes a microsecond to miss.
_ENVIRONMENT: dict[bytes, bytes] = vars(os.environb)["_data"]
_callers: Values = {}
_nodes: Values | None = None  # A worker's own, before its first call.


def _own() -> Values:
    return {name: os.fsdecode(value) for name, key in _NAMES if (value := _ENVIRONMENT.get(key))}


def follow(callers: Values) -> None:
    global _callers, _nodes
    _callers, _nodes = callers, _own() if _nodes is None else _nodes


def present(with_nodes: bool = False) -> Values:
    """On a worker they are its caller's, but for those that the user's code has set there."""
    own = _own()
    if _nodes is None:
        return own
    found: Values = {}
    for group in _GROUPS:
        is_set_here = any(own.get(name) != _nodes.get(name) for name in group)
        source = own if is_set_here or (with_nodes and _callers.keys().isdisjoint(group)) else _callers
        found |= {name: source[name] for name in group if name in source}
    return found


def caller_names_a_store() -> bool:
    return bool(_callers.keys() - _REGION)
