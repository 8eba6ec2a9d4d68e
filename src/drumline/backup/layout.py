"""The backup's files, as docs/internals/formats-backup.md gives them. Every method blocks."""

import contextlib
import re
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from decimal import Decimal
from typing import NamedTuple

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from drumline.backup.places import Place
from drumline.backup.seal import FORMAT_MARK, Seal
from drumline.backup.series import SeriesFiles
from drumline.errors import DataLostError, Error
from drumline.protocol.backup_messages import (
    UNCLAIMED,
    BackupListing,
    RunCopy,
    RunDescription,
    RunHistory,
    RunOutcome,
    RunVersion,
)
from drumline.protocol.job_log_messages import log_secret
from drumline.protocol.status_messages import GangProgress
from drumline.storage.artifact_client import digest_of
from drumline.system.durable import Versioned
from drumline.system.encryption import SEAL_BYTES

VERSION = 2
PACK_BYTES = 16 * 2**20
CLAIM = re.compile(r"(\d+)-(\w+)\.v(\d+)")
_ID = re.compile(r"\w+")
_FOLDER = re.compile(r"r(\d+)\.cluster(\d+)\.generation(-?\d+)\.step(-?\d+)\.(running|ended)\.[0-9a-f]{8}")
_KEY = re.compile(r"[0-9a-f]{24}-[0-9a-f]{24}")
_DESCRIPTION = re.compile(r"run-(\d+)")
_PACK = re.compile(r"pack-\d+")
_RANK = re.compile(r"rank-(\d+\.\d+)")
_DELETED = re.compile(r"r(\d+)\.cluster(\d+)")
_LOG_FILE = re.compile(r"(\d+)-(\w+)-([0-9a-f]{24})(?:\.term(\d+)\.round(\d+)\.part(-1|\d+)\.r(\d+))?")
_SEALED_KEYS = "sealed"
_BEGUN, _UNFINISHED = "begun", "unfinished"
_OWN_FILE = re.compile(rf"(pack-\d+|run-\d+|{_RANK.pattern}|{_BEGUN}|{_UNFINISHED})(\.new)?")


class DamagedCopyError(DataLostError):
    pass


class StoredRun(Struct, frozen=True):
    version: int
    run: RunDescription
    # Digests and sizes. The run's history and then these parts lie end to end in the packs.
    history: tuple[str, int]
    parts: list[tuple[str, int]]

    @property
    def size(self) -> int:
        return sum(size for _, size in (self.history, *self.parts))


class LogFile(NamedTuple):
    """A part of a job's log or, in round 0, a claim to its key. They sort from the oldest to the newest."""

    claim: int
    cluster: str
    work: str
    term: int = 0
    round: int = 0
    number: int = 0  # -1 marks a log whose first pieces are still being written.
    runs: int = 0

    @classmethod
    def named(cls, name: str) -> "LogFile | None":
        if not (match := _LOG_FILE.fullmatch(name)):
            return None
        return cls(int(match[1]), match[2], match[3], *map(int, match.groups("0")[3:]))

    @property
    def writer(self) -> str:
        return f"{self.claim}-{self.cluster}-{self.work}"

    @property
    def series(self) -> str:
        return f"{self.writer}.term{self.term}.round{self.round}"

    @property
    def name(self) -> str:
        return f"{self.series}.part{self.number}.r{self.runs}" if self.round else self.writer

    def path(self, key: str) -> str:
        return f"jobs/{key}/{self.name}"


class Backup:
    """No data is written twice: each try at a copy has a folder of its own. Other files are left alone."""

    def __init__(self, place: Place, tokens: Sequence[bytes] = ()) -> None:
        self._place, self.seal = place, Seal(place, tokens)
        self._sound_sizes: dict[str, int] = {}  # Of the descriptions that were read, by path.
        self._exit_codes: dict[tuple[str, int], int] = {}  # Of the keys that were read, by name and size.
        self._series: dict[bytes, SeriesFiles] = {}  # By recovery key.

    def claims(self) -> list[tuple[int, str]]:
        claims = [claim for name in self._place.sizes("clusters") if (claim := CLAIM.fullmatch(name))]
        for claim in claims:
            self._check_version(int(claim[3]))
        return sorted({(int(claim[1]), claim[2]) for claim in claims if int(claim[1])})

    def claim(self, number: int, cluster: str) -> None:
        self._place.write(f"clusters/{number}-{cluster}.v{VERSION}", b"")

    def create(self, show_key: Callable[[bytes], None]) -> None:
        if self.listing().id:
            raise Error(f"{self._place.url} already holds a backup")
        self.seal.begin(show_key)
        self.seal.keep_tokens()
        self._place.write(FORMAT_MARK, b"")
        self.note_keys_sealed()
        self.write_id(secrets.token_hex(16))

    def write_id(self, id: str) -> None:
        self._place.write(f"id/{id}", b"")

    def listing(self) -> BackupListing:
        self.seal.find_key()
        receipts = self._place.sizes("completed")
        folders: dict[str, dict[str, int]] = defaultdict(dict, {folder: {} for folder in receipts})
        for path, size in self._place.sizes("runs").items():
            folder, _, name = path.partition("/")
            if _OWN_FILE.fullmatch(name):
                folders[folder][name] = size
        copies = []
        for folder, files in folders.items():
            if match := _FOLDER.fullmatch(folder):
                run, claim, generation, step = map(int, match.groups()[:4])
                stated = [int(each[1]) for name in files if (each := _DESCRIPTION.fullmatch(name))]
                packed = sum(size - SEAL_BYTES for name, size in files.items() if _PACK.fullmatch(name))
                version = RunVersion(generation, step, match[5] == "ended")
                has_receipt, is_marked = (
                    folder in receipts,
                    bool({_UNFINISHED, f"{_UNFINISHED}.new"} & set(files)),
                )
                was_completed = bool(stated or has_receipt or (_BEGUN in files and not is_marked))
                is_whole = has_receipt and stated == [packed] and self._is_described(folder, files)
                is_abandoned = is_marked and not was_completed
                rank = max((float(each[1]) for name in files if (each := _RANK.fullmatch(name))), default=0)
                copies.append(
                    RunCopy(folder, run, version, claim, was_completed, is_whole, is_abandoned, rank)
                )
        deleted = [
            (int(m[1]), int(m[2])) for name in self._place.sizes("deleted") if (m := _DELETED.fullmatch(name))
        ]
        logs: dict[str, dict[str, int]] = {}
        newest: dict[str, LogFile] = {}
        last_run = 0
        for path, size in self._place.sizes("jobs").items():
            key, _, name = path.partition("/")
            if file := LogFile.named(name):
                logs.setdefault(key, {})[name], last_run = size, max(last_run, file.runs)
                if file.round:
                    newest[key] = max(newest.get(key, file), file)
        series = self.series().listing()
        key_files, ids = self._place.sizes("keys"), self._ids()
        keys = self._exit_codes_in(key_files)
        sound = {name: code for name, code in keys.items() if code is not None}
        codes = {name: code for name, code in sound.items() if code}
        claims = self.claims()  # Last, so that they include the writer of every listed copy.
        id = min(ids, default=_id_of_older_backup(claims, copies))
        begun = {key: (file.cluster.partition("_")[0], file.work) for key, file in newest.items()}
        of_jobs = logs, last_run, codes, series, begun, _SEALED_KEYS not in key_files
        return BackupListing(claims, copies, deleted, set(sound), id, not ids, *of_jobs)

    def series(self) -> SeriesFiles:
        secret = log_secret(self.seal.key or b"")
        return self._series.setdefault(secret, SeriesFiles(self._place, secret))

    def checked_listing(self) -> BackupListing:
        """Raises unless the backup is sealed under a key of this cluster, or the place holds none."""
        if (listing := self.listing()).id:
            self.seal.check_usable()
            self.seal.mend()
            return replace(listing, lacks_tokens=bool(self.seal.unkept_tokens()))
        return listing

    def id(self) -> str:
        return min(self._ids(), default="") or self.listing().id

    def check_id(self, id: str) -> None:
        if self.id() != id:
            raise Error(f"{self._place.url} no longer holds the backup. If its disk is not mounted, mount it")

    def _ids(self) -> list[str]:
        return list(filter(_ID.fullmatch, self._place.sizes("id")))

    def finished_keys(self, prefix: str = "") -> dict[str, int | None]:
        """Each with its exit code, or None if its file is damaged."""
        return self._exit_codes_in(self._place.sizes("keys"), prefix)

    def _exit_codes_in(self, sizes: dict[str, int], prefix: str = "") -> dict[str, int | None]:
        """0.8.0 wrote empty files."""
        names = (name for name in sizes if name.startswith(prefix) and _KEY.fullmatch(name))
        may_be_empty = _SEALED_KEYS not in sizes
        return {
            name: 0 if may_be_empty and not sizes[name] else self._exit_code(name, sizes[name])
            for name in names
        }

    def note_keys_sealed(self) -> None:
        self._place.write(f"keys/{_SEALED_KEYS}", b"")

    def note_lost_log(self, key: str, work: str) -> None:
        self._place.write(LogFile(0, "lost", work, round=1, number=-1).path(key), b"")

    def _exit_code(self, name: str, size: int) -> int | None:
        if (name, size) not in self._exit_codes:
            if (text := self.seal.read(f"keys/{name}")) is None:
                return None
            self._exit_codes[name, size] = int(text)
        return self._exit_codes[name, size]

    def delete_log_file(self, key: str, name: str) -> None:
        self._place.delete(f"jobs/{key}/{name}")

    def _is_described(self, folder: str, files: dict[str, int]) -> bool:
        """No name states a description's own size, so it is read whenever that is new."""
        name = next(filter(_DESCRIPTION.fullmatch, files))
        if self._sound_sizes.get(path := f"runs/{folder}/{name}") != files[name]:
            try:
                self._checked_text(folder, name)
            except (DamagedCopyError, FileNotFoundError):
                return False
            self._sound_sizes[path] = files[name]
        return True

    def _checked_text(self, folder: str, name: str) -> bytes:
        digest, _, text = self._open(folder, name).partition(b"\n")
        if digest != digest_of(text).encode():
            raise self.damage(folder, f"{name} does not match its digest")
        return text

    def _open(self, folder: str, name: str) -> bytes:
        if (data := self.seal.read(f"runs/{folder}/{name}")) is None:
            raise self.damage(folder, f"{name} does not match its seal")
        return data

    def write_key(self, name: str, exit_code: int = 0) -> None:
        self.seal.write(f"keys/{name}", b"%d" % exit_code)
        self._exit_codes = {read: code for read, code in self._exit_codes.items() if read[0] != name}

    def begin(self, folder: str) -> None:
        """A folder with only the second mark was completed, whatever else it has lost. 0.4.0 wrote none."""
        for mark in _UNFINISHED, _BEGUN:
            self._place.write(f"runs/{folder}/{mark}", b"")

    def note_deleted(self, run: int, claim: int) -> None:
        with contextlib.suppress(OSError):  # A full disk must not keep it from making room.
            self._place.write(f"deleted/r{run}.cluster{claim}", b"")

    def note_rank(self, folder: str, ranked_at: float) -> None:
        self._place.write(f"runs/{folder}/rank-{Decimal(repr(float(ranked_at))):f}", b"")

    def write_pack(self, folder: str, number: int, data: bytes) -> None:
        self.seal.write(f"runs/{folder}/pack-{number}", data)

    def checked_chunks(self, folder: str, stored: StoredRun) -> Iterator[bytes]:
        """The packs' bytes. Raises `DamagedCopyError` after the last chunk of a part that is wrong."""
        packs = (self._read_pack(folder, number) for number in range(-(-stored.size // PACK_BYTES)))
        rest = memoryview(b"")
        for digest, left in stored.history, *stored.parts:
            hasher = xxhash.xxh3_128()
            while left and (rest := rest or memoryview(next(packs, b""))):
                chunk, rest = bytes(rest[:left]), rest[left:]
                left -= len(chunk)
                hasher.update(chunk)
                yield chunk
            if hasher.hexdigest() != digest:
                raise self.damage(folder, f"part {digest} does not match its digest")

    def _read_pack(self, folder: str, number: int) -> bytes:
        try:
            return self._open(folder, f"pack-{number}")
        except FileNotFoundError:
            raise self.damage(folder, f"pack-{number} is missing") from None

    def describe(self, folder: str, stored: StoredRun) -> None:
        """Completes the copy. Its receipt tells a lost description or folder from one never written."""
        text = msgspec.json.format(msgspec.json.encode(stored)) + b"\n"
        self.seal.write(f"runs/{folder}/run-{stored.size}", f"{digest_of(text)}\n".encode() + text)
        self._place.write(f"completed/{folder}", b"")
        self._place.delete(f"runs/{folder}/{_UNFINISHED}")

    def description(self, folder: str) -> StoredRun:
        if not (name := next(filter(_DESCRIPTION.fullmatch, self._place.sizes(f"runs/{folder}")), None)):
            raise self.damage(
                folder,
                "its run-BYTES file is missing. Put it back, or give up that run by removing "
                f"the folder and any completed/{folder}",
            )
        text = self._checked_text(folder, name)
        self._check_version(msgspec.json.decode(text, type=Versioned).version)
        return msgspec.json.decode(text, type=StoredRun)

    def described_run(self, folder: str) -> RunDescription:
        stored = self.description(folder)
        if (run := stored.run).outcome:
            return run
        progress, history = GangProgress(run.id), bytearray()
        with contextlib.suppress(DamagedCopyError):  # Whoever uses the run is told.
            for chunk in self.checked_chunks(folder, replace(stored, parts=[])):
                history += chunk
            progress.metrics = msgspec.msgpack.decode(history, type=RunHistory).metrics.latest()
        return replace(run, outcome=msgspec.msgpack.encode(RunOutcome(run.params, progress)))

    def delete(self, folder: str) -> None:
        """In the reverse order of writing, so that what an interruption leaves is not taken for damage."""
        with contextlib.suppress(OSError):  # A full disk must not keep it from making room.
            self._place.write(f"runs/{folder}/{_UNFINISHED}", b"")
        self._place.delete(f"completed/{folder}")
        names = filter(_OWN_FILE.fullmatch, self._place.sizes(f"runs/{folder}"))
        for name in sorted(names, key=lambda name: (name != _BEGUN, not _DESCRIPTION.match(name), name)):
            self._place.delete(f"runs/{folder}/{name}")

    def damage(self, folder: str, how: str) -> DamagedCopyError:
        return DamagedCopyError(f"{self._place.url}/runs/{folder} is damaged: {how}")

    def _check_version(self, version: int) -> None:
        if version > VERSION:
            raise Error(f"{self._place.url} has format {version}, and this Drumline reads {VERSION}")


def _id_of_older_backup(claims: list[tuple[int, str]], copies: list[RunCopy]) -> str:
    """Before 0.6.0 none was written. The first claim is never removed, so it serves as one."""
    if claims:
        return claims[0][1]
    return UNCLAIMED if any(copy.is_whole for copy in copies) else ""


def new_folder(run: str, claim: int, version: RunVersion) -> str:
    place = f"generation{version.generation}.step{version.step}.{'ended' if version.has_ended else 'running'}"
    return f"{run}.cluster{claim}.{place}.{secrets.token_hex(4)}"
