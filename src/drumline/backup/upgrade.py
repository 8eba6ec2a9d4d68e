"""Seals a backup of format 1 in its place. Whatever a kill leaves, the next try goes on from."""

import re
from collections.abc import Callable, Sequence

from drumline.backup.layout import CLAIM, VERSION, Backup
from drumline.backup.places import Place
from drumline.backup.seal import UPGRADING, recovery_key
from drumline.errors import Error

_DATA = re.compile(r"[^/]+/(?:pack|run)-\d+(\.new)?")


def upgrade(place: Place, tokens: Sequence[bytes], show_key: Callable[[bytes], None]) -> None:
    """A sealed backup is left as it is: a plain file in it may be anyone's."""
    backup = Backup(place, tokens)
    if not backup.listing().id:
        raise Error(f"{place.url} holds no backup")
    seal = backup.seal
    is_new = not (seal.key or seal.is_begun)
    if is_new:
        seal.key = recovery_key(tokens[0])
    show_key(seal.require_key())
    if is_new:
        seal.write(UPGRADING, b"")
    elif not seal.is_upgrading:
        return
    elif seal.read(UPGRADING) is None:
        raise Error(f"no upgrade wrote {place.url}/{UPGRADING}. Remove that file")
    seal.keep_tokens()
    _raise_claims(place)
    for name in place.sizes("runs"):
        if match := _DATA.fullmatch(name):
            if match[1]:
                place.delete(f"runs/{name}")
            elif seal.read(path := f"runs/{name}") is None:
                seal.write(path, place.read(path))
    place.delete(UPGRADING)


def _raise_claims(place: Place) -> None:
    """Earlier releases then refuse the backup, and do not take its sealed files for damaged ones."""
    for name in place.sizes("clusters"):
        if (claim := CLAIM.fullmatch(name)) and int(claim[3]) < VERSION:
            place.write(f"clusters/{claim[1]}-{claim[2]}.v{VERSION}", b"")
            place.delete(f"clusters/{name}")
