"""Credentials keep their new values, since the first may have expired. The manual lists their names."""

import os
import re
from collections.abc import Iterable, Mapping
from typing import Any

from drumline.credential_names import is_credential

_LOGIN_IN_URL = re.compile(r"(?<=://)[^/@\s]*:[^/\s]*@")


def is_in_variable(name: str, value: str) -> bool:
    """Say whether that environment variable is a credential, or has one in a URL."""
    return is_credential(name) or bool(_LOGIN_IN_URL.search(value))


def used_by(objects: Iterable[Any]) -> dict[str, str]:
    """The environment's credentials that occur in one of these."""
    texts = [os.fsdecode(each) for each in objects if type(each) in (str, bytes)]
    named = (item for item in os.environ.items() if item[1] and is_credential(item[0]))
    return {name: value for name, value in named if any(value in text for text in texts)}


def is_named_as_one(step: object, value: Any) -> bool:
    return type(value) in (str, bytes) and is_credential(str(step).rpartition(".")[2], False)


def is_renewed(first: Any, now: Any, first_used: Mapping[str, str]) -> bool:
    """Say whether two texts differ in nothing but credentials."""
    if type(first) is not type(now) or type(now) not in (str, bytes):
        return False
    text, new = os.fsdecode(first), os.fsdecode(now)
    for name, value in sorted(first_used.items(), key=lambda item: -len(item[1])):
        text = text.replace(value, os.environ.get(name, value))
    return _LOGIN_IN_URL.sub("", new) in (_LOGIN_IN_URL.sub("", each) for each in (text, os.fsdecode(first)))
