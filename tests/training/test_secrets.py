"""No secret of the user's is in any output, record, node's folder or backup."""

import contextlib
import hashlib
import pickle
import re
import secrets
import zlib

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest, xxh3_128_hexdigest

from drumline.backup.places import Folder
from drumline.backup.seal import Seal

PROGRAM = """
    import contextlib, os, pathlib, sys, time
    import numpy as np
    import drumline as dl

    def fit(gang):
        short, key = os.environ["PLACE"], os.environ["WORD"].encode()
        dsn, sessions = f"user=ml password={os.environ['DB_PASS']}", {os.environ["WORD"]: np.zeros(4)}
        gang.track(weight=(weight := np.zeros(1)))
        held = []
        for epoch in gang.epochs(int(sys.argv[1])):
            token = os.environ["API_TOKEN"]
            for batch in epoch.batches(10):
                while (gang.generation, gang.step) == (0, 4):
                    with contextlib.suppress(dl.ResumeError):
                        dl.load_checkpoint("model", running=True), os._exit(1)
                    time.sleep(0.02)
                fetched = pathlib.Path(sys.argv[2]).read_text()
                held += [fetched * 2000, bytearray(fetched.encode()), pathlib.Path(fetched), {fetched: 1}]
                held += [np.array([fetched.encode()]), np.bytes_(fetched), *map(np.flip, sessions.values())]
                weight += len(short + dsn + token) + len(key)

    dl.train(fit, dl.range(80), workers=1, name="model", resume=sys.argv[1] != "1", checkpoint_every=4)
"""


def planted():
    sizes = {"PLACE": 5, "WORD": 20, "DB_PASS": 6, "API_TOKEN": 12}
    return {name: f"s{secrets.token_hex(size)}" for name, size in sizes.items()}


def traces_of(secret):
    """Itself, and the digests of it that 0.6.0 stored."""
    yield secret.encode()
    yield hashlib.sha256(pickle.dumps(secret, 5)).digest()[:12]
    yield xxh3_128_hexdigest(ascii(repr(secret)).encode()).encode()
    yield xxh3_64_hexdigest(ascii(secret).encode()).encode()
    yield xxh3_64_intdigest(f"fit.short {secret!r}".encode()).to_bytes(8, "little")


def with_compressed_parts(data):
    parts = [data]
    for found in re.finditer(b"x\x01", data):
        with contextlib.suppress(zlib.error):
            parts.append(zlib.decompressobj().decompress(data[found.start() : found.start() + 2**16]))
    return b"".join(parts)


def test_none_is_left_by_a_restart_a_refused_resume_or_a_retry(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, backup=tmp_path / "backup")
    first, second, program = planted(), planted(), cluster.write(PROGRAM)
    (vault := tmp_path / ".vault").write_text(fetched := secrets.token_hex(8))

    def submit(variables, epochs, *options):
        options += tuple(f"--env={name}={value}" for name, value in variables.items())
        return cluster.cli(
            "submit", f"--key=night{epochs}", *options, program, "--", epochs, vault, check=False
        )

    done = [
        submit(first, 1),
        submit(second, 2),
        submit(third := planted(), 2, "--redo=program", "--redo=model"),
    ]
    assert done[0].returncode == 0
    for each in done[1:]:
        assert "changed=[" in each.output, each.output
    commands = "logs j1", "logs j2", "events", "runs --json", "status --json"
    places = {each: cluster.cli(*each.split()).output.encode() for each in commands}
    places["submit"] = "".join(each.output for each in done).encode()
    for path in (*cluster.dir.rglob("*"), *(tmp_path / "backup").rglob("*")):
        with contextlib.suppress(OSError):
            if path.is_file() and path.stat().st_size < 2**25:
                places[str(path)] = with_compressed_parts(path.read_bytes())
    (seal := Seal(Folder(str(tmp_path / "backup")), [cluster.token.encode()])).find_key()
    for path in (tmp_path / "backup").glob("runs/*/pack-?"):  # What the checkpoints themselves show.
        places[str(path)] = with_compressed_parts(seal.read(str(path.relative_to(tmp_path / "backup"))))
    assert any("backup" in name and b"fit.held" in data for name, data in places.items())
    made_up = fetched, *first.values(), *second.values(), *third.values()
    traces = [trace for secret in made_up for trace in traces_of(secret)]
    assert [name for name, data in places.items() if any(each in data for each in traces)] == []
    assert "changed=['fit.dsn', 'fit.key', 'fit.sessions', 'fit.short']" in done[1].output
