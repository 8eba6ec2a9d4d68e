"""Settings that travel with a job, from `storage_options`, the `AWS_*` variables and the profile."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from drumline.errors import PlanError
from drumline.runtime.context import in_worker
from drumline.runtime.session.session_calls import call_in_session
from drumline.runtime.variables import s3_variables
from drumline.s3.credentials import AccessKeys, Login, Role, keys_in_variables

_Profile = tuple[str | None, str | None]  # Its endpoint and region.
# Polars' names, each also taken with `aws_` in front.
_OPTIONS = (
    "access_key_id",
    "secret_access_key",
    "session_token",
    "profile",
    "role_arn",
    "role_session_name",
    "external_id",
    "endpoint_url_sts",
    "skip_signature",
    "region",
    "endpoint_url",
    "virtual_hosted_style_request",
    "allow_http",
    "max_retries",
)
_ALIASES = {
    "token": "session_token",
    "default_region": "region",
    "endpoint": "endpoint_url",
    "endpoint_url_s3": "endpoint_url",
    "sts_endpoint": "endpoint_url_sts",
}


@dataclass(frozen=True)
class S3Endpoint:
    url: str | None  # None is Amazon's.
    region: str | None
    is_virtual_hosted: bool


@dataclass(frozen=True)
class Settings:
    endpoint: S3Endpoint
    login: Login | None  # None leaves requests unsigned.
    max_retries: int | None


def settings_of(storage_options: Mapping[str, Any]) -> Settings:
    options = {_known_name(name): value for name, value in storage_options.items() if value is not None}
    variables, (url_in_profile, region_in_profile) = _surroundings(options.get("profile"))
    variable = functools.partial(_first_of, variables)
    region = options.get("region") or variable("AWS_REGION", "AWS_DEFAULT_REGION") or region_in_profile
    url = options.get("endpoint_url") or variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL") or url_in_profile
    if url and "://" not in url:
        url = f"https://{url}"
    if url and url.startswith("http:") and not _is_on(options.get("allow_http", True)):
        raise PlanError("storage_options: the endpoint is http://, but allow_http is false.")
    if not str(retries := options.get("max_retries", 0)).isdecimal():
        raise PlanError(f"storage_options: max_retries must be a whole number, not {retries!r}.")
    return Settings(
        S3Endpoint(url, region, _is_on(options.get("virtual_hosted_style_request"))),
        None if _is_on(options.get("skip_signature")) else _login(options, variables, region),
        int(retries) if "max_retries" in options else None,
    )


def _surroundings(profile: str | None) -> tuple[s3_variables.Values, _Profile]:
    """The program's. A worker's node has a say only if the program names no store and no keys."""
    variables = s3_variables.present()
    name = profile or variables.get("AWS_PROFILE")
    if not in_worker():
        return variables, _read_profile(name)
    if isinstance(programs := call_in_session(None, _lend_profile, name), PlanError):
        raise programs
    if programs[0] or s3_variables.caller_names_a_store():
        return variables, programs
    variables = s3_variables.present(with_nodes=True)
    url, region = programs if name else _read_profile(variables.get("AWS_PROFILE"))
    return variables, (url, programs[1] or region)


def _lend_profile(name: str | None) -> _Profile | PlanError:
    try:
        return _read_profile(name)
    except PlanError as error:
        return error


def _login(options: Mapping[str, Any], variables: s3_variables.Values, region: str | None) -> Login:
    role = None
    if arn := options.get("role_arn"):
        if not str(arn).startswith("arn:"):
            raise PlanError(f"storage_options: role_arn {arn!r} is not like arn:aws:iam::ACCOUNT:role/NAME.")
        name, external_id = options.get("role_session_name", "drumline"), options.get("external_id")
        role = Role(arn, name, external_id, options.get("endpoint_url_sts"), region or "us-east-1")
    if options.keys() & {"access_key_id", "secret_access_key", "session_token"}:
        if not options.keys() >= {"access_key_id", "secret_access_key"}:
            raise PlanError("storage_options: give both aws_access_key_id and aws_secret_access_key.")
        keys = AccessKeys(
            options["access_key_id"], options["secret_access_key"], options.get("session_token") or None
        )
        return Login(keys, role=role)
    if "profile" not in options and (in_variables := keys_in_variables(variables)):
        return Login(in_variables, are_keys_from_variables=True, role=role)
    return Login(profile=options.get("profile") or variables.get("AWS_PROFILE"), role=role)


def _read_profile(name: str | None) -> _Profile:
    """Its endpoint and region. Workers lack the file, and must not take its keys to another server."""
    from botocore.exceptions import BotoCoreError
    from botocore.session import Session

    try:
        profile = (session := Session(profile=name)).get_scoped_config()
    except BotoCoreError as error:
        raise PlanError(f"storage_options: {error}.") from None
    services = session.full_config.get("services", {}).get(profile.get("services"), {})
    return services.get("s3", {}).get("endpoint_url") or profile.get("endpoint_url"), profile.get("region")


def _known_name(option: str) -> str:
    name = option.lower().removeprefix("aws_")
    if (name := _ALIASES.get(name, name)) not in _OPTIONS:
        known = ", ".join(f"aws_{name}" for name in _OPTIONS)
        raise PlanError(f"storage_options: {option!r} is not supported. The options are {known}.")
    return name


def _first_of(variables: s3_variables.Values, *names: str) -> str | None:
    return next(filter(None, map(variables.get, names)), None)


def _is_on(value: object) -> bool:
    return str(value).lower() in ("true", "1", "yes", "on")
