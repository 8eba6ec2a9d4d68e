"""The names by which a value is known to be a credential. The manual lists them."""

from fnmatch import fnmatchcase

_NAMES = """*PASSWORD *PASSWD *PASSPHRASE *SECRET *SECRET_KEY *API_KEY *APIKEY *ACCESS_KEY* *PRIVATE_KEY
    *SIGNING_KEY *API_TOKEN *ACCESS_TOKEN *AUTH_TOKEN *REFRESH_TOKEN *SESSION_TOKEN AUTHORIZATION"""
# In a program, such a name is as often a `pad_token` or a `first_pass`.
_ONLY_IN_ENVIRONMENT = """TOKEN *_TOKEN *_PASS *_PWD *COOKIE *CREDENTIAL *CREDENTIALS *CREDS *BASIC_AUTH
    *AUTH_KEY *APP_KEY *LICENSE_KEY *SUBSCRIPTION_KEY *SERVICE_ACCOUNT_KEY *STORAGE_ACCOUNT_KEY *SAS_KEY
    *OPENAI_KEY AZURE_STORAGE_KEY"""


def is_credential(name: str, is_in_environment: bool = True) -> bool:
    patterns = _NAMES.split() + _ONLY_IN_ENVIRONMENT.split() * is_in_environment
    return any(fnmatchcase(name.upper().replace("-", "_"), pattern) for pattern in patterns)
