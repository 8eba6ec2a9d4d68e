"""Credentials keep their new values, since the first may have expired. The manual lists their names."""

import os
import re
from collections.abc import Iterable, Mapping
from fnmatch import fnmatchcase
from typing import Any

_NAMES = """*PASSWORD *PASSWD *PASSPHRASE *SECRET *SECRET_KEY *API_KEY *APIKEY *ACCESS_KEY* *PRIVATE_KEY
    *SIGNING_KEY *API_TOKEN *ACCESS_TOKEN *AUTH_TOKEN *REFRESH_TOKEN *SESSION_TOKEN AUTHORIZATION"""
# In a program, such a name is as often a `pad_token` or a `first_pass`.
_ONLY_IN_ENVIRONMENT = """TOKEN *_TOKEN *_PASS *_PWD *COOKIE *CREDENTIAL *CREDENTIALS *CREDS *BASIC_AUTH
    *AUTH_KEY *APP_KEY *LICENSE_KEY *SUBSCRIPTION_KEY *SERVICE_ACCOUNT_KEY *STORAGE_ACCOUNT_KEY *SAS_KEY
    *OPENAI_KEY AZURE_STORAGE_KEY"""
_LOGIN_IN_URL = re.compile(r"(?<=://)[^/@\s]*:[^/\s]*@")


def is_in_variable(name: str, value: str) -> bool:
    """Say whether that environment variable is a credential, or has one in a URL."""
    return _matches(name, _NAMES, _ONLY_IN_ENVIRONMENT) or bool(_LOGIN_IN_URL.search(value))


def used_by(objects: Iterable[Any]) -> dict[str, str]:
    """The environment's credentials that occur in one of these."""
    texts = [os.fsdecode(each) for each in objects if type(each) in (str, bytes)]
    named = (
        item for item in os.environ.items() if item[1] and _matches(item[0], _NAMES, _ONLY_IN_ENVIRONMENT)
    )
    return {name: value for name, value in named if any(value in text for text in texts)}


def is_named_as_one(step: object, value: Any) -> bool:
    return type(value) in (str, bytes) and _matches(str(step).rpartition(".")[2], _NAMES)


def is_renewed(first: Any, now: Any, first_used: Mapping[str, str]) -> bool:
    """Say whether two texts differ in nothing but credentials."""
    if type(first) is not type(now) or type(now) not in (str, bytes):
        return False
    text, new = os.fsdecode(first), os.fsdecode(now)
    for name, value in sorted(first_used.items(), key=lambda item: -len(item[1])):
        text = text.replace(value, os.environ.get(name, value))
    return _LOGIN_IN_URL.sub("", new) in (_LOGIN_IN_URL.sub("", each) for each in (text, os.fsdecode(first)))


def _matches(name: str, *lists: str) -> bool:
    name = name.upper().replace("-", "_")
    return any(fnmatchcase(name, pattern) for each in lists for pattern in each.split())
