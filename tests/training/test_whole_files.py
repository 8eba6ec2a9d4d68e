"""After a restart or a resume, a loop's files are as a run without one leaves them."""

import csv
import gc
import gzip
import logging
import os
import random
import sqlite3
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from logging.handlers import RotatingFileHandler

import numpy as np
import pytest

import drumline as dl
from drumline.training.member.carried import buffers
from tests.training.programs import began_at, crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, **options):
    return dl.train(fit, dl.range(50), name=name, **{"workers": 1, "checkpoint_every": 4} | options).values[0]


def steps(gang, name, saved=12, at=13):
    """Four epochs of five."""
    for epoch in gang.epochs(4):
        for _ in epoch.batches(10):
            crash_once_saved(gang, name, saved, at)
            yield gang.step


def test_a_resume_cuts_no_saved_line_off_a_log(tmp_path):
    def fit(gang, epochs):
        (log := tmp_path / "log").write_text("step\n")
        for epoch in gang.epochs(epochs):
            with open(log, "a") as file:
                for _ in epoch.batches(10):
                    print(gang.step, file=file)

    train(partial(fit, epochs=2), "cut")
    train(partial(fit, epochs=3), "cut", resume=True)
    assert (tmp_path / "log").read_text().split()[1:] == list(map(str, range(15)))


TEMPORARY = {
    "binary": lambda _: tempfile.TemporaryFile(),  # noqa: SIM115
    "in the folder": lambda gang: tempfile.TemporaryFile(dir=gang.folder, buffering=0),  # noqa: SIM115
    "text": lambda _: tempfile.TemporaryFile("w+"),  # noqa: SIM115
    "spooled": lambda _: tempfile.SpooledTemporaryFile(1000, "w+"),  # noqa: SIM115
    "rolled over": lambda _: tempfile.SpooledTemporaryFile(10),  # noqa: SIM115
}


@pytest.mark.parametrize("kind", TEMPORARY)
def test_a_temporary_file_is_saved(kind):
    def fit(gang):
        spool = TEMPORARY[kind](gang)
        for step in steps(gang, kind):
            spool.write(f"{step} ".encode() if "b" in spool.mode else f"{step} ")
        spool.seek(0)
        return began_at(gang), list(map(int, spool.read().split()))

    assert train(fit, kind) == (12, list(range(20)))


@pytest.mark.parametrize("kind", ["made in the loop", "compressed"])
def test_one_that_cannot_be_is_not_lost(kind):
    def fit(gang):
        spool = out = None
        if kind == "compressed":
            out = gzip.GzipFile(fileobj=(spool := TEMPORARY["binary"](gang)), mode="w")
        for epoch in gang.epochs(4):
            for _ in epoch.batches(10):
                if (gang.generation, gang.step) == (0, 13):
                    os._exit(1)
                if not out:
                    spool = out = TEMPORARY["binary"](gang)
                out.write(b"x")
        out is spool or out.close()
        spool.seek(0)
        return spool.read() if out is spool else gzip.decompress(spool.read())

    assert train(fit, kind) == b"x" * 20


@pytest.mark.parametrize("is_inside", [True, False])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_that_is_opened_again_under_its_name_is_flushed(tmp_path, is_inside, mode):
    name = f"rotated {is_inside} {mode}"

    def fit(gang):
        folder = gang.folder if is_inside else tmp_path
        out = open(folder / "current", mode)  # noqa: SIM115
        for step in steps(gang, name):
            out.write(f"{step} ".encode() if "b" in mode else f"{step} ")
            if step % 5 == 4:
                out.close()
                (folder / "current").rename(folder / f"part-{step // 5}")
                out = open(folder / "current", mode)  # noqa: SIM115

    train(fit, name)
    files = (
        dl.load_checkpoint(name).folder if is_inside else {p.name: p.read_bytes() for p in tmp_path.iterdir()}
    )
    assert b"".join(files[f"part-{each}"] for each in range(4)).split() == [b"%d" % n for n in range(20)]


def test_a_rotating_logger_goes_on_in_its_newest_file():
    def fit(gang):
        logger = logging.Logger("steps")
        logger.addHandler(RotatingFileHandler(gang.folder / "log", maxBytes=12, backupCount=9))
        for step in steps(gang, "rotating"):
            logger.warning(step)

    train(fit, "rotating")
    files = dl.load_checkpoint("rotating").folder
    assert b"".join(files[name] for name in sorted(files, reverse=True)).split() == [
        b"%d" % n for n in range(20)
    ]


def test_a_log_is_flushed_after_the_collector_has_been_frozen(tmp_path):
    def fit(gang):
        with open(tmp_path / "log", "a") as log:
            for step in steps(gang, "frozen"):
                print(step, file=log)
                gc.freeze()

    train(fit, "frozen")
    assert (tmp_path / "log").read_text().split() == list(map(str, range(20)))


def test_a_file_of_a_set_size_goes_on_at_its_position(tmp_path):
    def fit(gang):
        with open(tmp_path / "sized", "wb") as out:
            out.truncate(20)
            for step in steps(gang, "sized"):
                out.write(bytes([step]))

    train(fit, "sized")
    assert (tmp_path / "sized").read_bytes() == bytes(range(20))


def test_a_temporary_text_that_is_read_by_the_line_keeps_its_place():
    def fit(gang):
        lines, seen = TEMPORARY["text"](gang), []
        lines.writelines(f"{each}\n" for each in range(20))
        lines.seek(0)
        for _ in steps(gang, "lines", at=99):
            if (gang.generation, gang.step) == (0, 13):
                os._exit(1)
            seen.append(int(next(lines)))
        return seen

    assert train(fit, "lines") == list(range(20))


def test_a_large_temporary_file_that_is_only_read_is_not_copied():
    with tempfile.TemporaryFile() as file:
        file.truncate(buffers.MOST_COPIED_BYTES + 1)
        first = buffers.state_of(file)
        file.read(3)
        state = buffers.state_of(file, first)
        assert state == (first[0], 3) and len(first[0]) < 100
        file.write(b"x")
        assert buffers.state_of(file, first)[0][3:4] == b"x"
        with pytest.raises(dl.ResumeError, match="temporary file"):
            buffers.set_state(file, state)


def test_a_pools_work_holds_back_a_checkpoint():
    def fit(gang):
        gang.per_process("gate")
        gate = threading.Lock()
        gate.acquire()
        with ThreadPoolExecutor(1) as pool:
            for step in steps(gang, "pool", saved=4):
                if step == 6:
                    pool.submit(gate.acquire), pool.submit(np.save, gang.folder / "late.npy", np.ones(3))
            gate.release()
        return began_at(gang)

    assert train(fit, "pool") == 4
    assert "late.npy" in dl.load_checkpoint("pool").folder


def test_so_does_a_transaction_without_a_journal_file():
    def fit(gang):
        database = sqlite3.connect(gang.folder / "seen.db")
        database.executescript("pragma journal_mode = memory; create table seen (step)")
        for step in steps(gang, "transaction", saved=10):
            database.execute("insert into seen values (?)", [step])
            if step == 9:
                database.commit()
        return database.execute("select count(*) from seen").fetchone()[0]

    assert train(fit, "transaction", checkpoint_every=2) == 20


def test_files_keep_their_order_of_age():
    def fit(gang):
        for step in steps(gang, "ages"):
            if step < 4:
                (gang.folder / "bdac"[step]).touch()
                time.sleep(0.02)  # Longer than a tick of the files' clock.
        return "".join(each.name for each in sorted(gang.folder.iterdir(), key=os.path.getctime))

    assert train(fit, "ages") == "bdac"


def test_a_file_that_was_replaced_is_not_written_through():
    def fit(gang):
        np.save(last := gang.folder / "last.npy", np.zeros(1))
        os.link(last, gang.folder / "first.npy")
        first = np.load(last, mmap_mode="r")
        (gang.folder / "best.npy").symlink_to("last.npy")
        for step in steps(gang, "replaced"):
            np.save(gang.folder / "new.npy", np.full(1, step))
            os.replace(gang.folder / "new.npy", last)
        return first.item(), np.load(gang.folder / "first.npy").item()

    assert train(fit, "replaced") == (0, 0)
    assert (saved := dl.load_checkpoint("replaced").folder)["best.npy"] == saved["last.npy"]


def test_no_new_file_can_get_the_number_of_one_with_an_origin():
    def fit(gang):
        (gang.folder / "closed").touch()
        held = open(gang.folder / "held", "w")  # noqa: SIM115
        for _ in gang.epochs(1):
            held.close()
            (gang.folder / "held").unlink()
            folder = gang.adapter.tracker.folder
            return [
                (name, os.fstat(folder._pins[inode]).st_ino == inode)
                for inode, (_, name) in folder._origins.items()
            ]

    assert train(fit, "pinned") == [("held", True)]


def test_a_resolved_path_of_set_up_stays_the_processs_own():
    def fit(gang):
        log = gang.folder.resolve() / "log"
        for step in steps(gang, "resolved"):
            with open(log, "a") as file:
                csv.writer(file).writerow([step])
        return len(log.read_text().split())

    assert train(fit, "resolved") == 20


def test_lightning_keeps_its_files_there():
    lightning, torch = map(pytest.importorskip, ("lightning", "torch"))
    pytest.importorskip("drumline.lightning")

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.w = torch.nn.Parameter(torch.zeros(1))

        def training_step(self, _):
            crash_once_saved(self.trainer.gang, "lightning", 12, 13)
            return self.w.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1)

    def fit(gang):
        files = lightning.pytorch.callbacks.ModelCheckpoint(gang.folder)
        dl.lightning.Trainer(gang, 10, max_epochs=4, callbacks=[files], enable_checkpointing=True).fit(
            Module()
        )
        return os.path.basename(files.best_model_path)

    assert train(fit, "lightning") in dl.load_checkpoint("lightning").folder


def test_one_workers_folder_is_not_given_to_several_unasked():
    def fit(gang, epochs):
        for _ in gang.epochs(epochs):
            (gang.folder / "rows").touch()

    train(partial(fit, epochs=1), "widened")
    with pytest.raises(dl.ResumeError, match=r"gang\.folder"):
        train(partial(fit, epochs=2), "widened", workers=2, resume=True, changed=["workers"])


def operate(gang, rng, held):
    name, other = (gang.folder / each for each in rng.sample("abcd", 2))
    data = b"%d " % gang.step
    match rng.choice(
        ["open", "open", "write", "write", "write", "close", "whole", "rename", "link", "remove"]
    ):
        case "open" if name.name not in held:
            held[name.name] = open(name, rng.choice(["wb", "ab", "w", "a"]))  # noqa: SIM115
        case "write":
            for file in held.values():
                file.write(data if "b" in file.mode else data.decode())
                if (
                    os.fstat(file.fileno()).st_nlink > 1
                ):  # Else two buffers' order would depend on checkpoints.
                    file.flush()
        case "close" if name.name in held:
            held.pop(name.name).close()
        case "whole" | "rename" | "link" | "remove" as operation:
            while held:
                held.popitem()[1].close()
            if operation == "whole" or not name.exists():
                name.write_bytes(data)
            elif operation == "rename":
                name.replace(other)
            elif operation == "remove":
                name.unlink()
            elif not other.exists():
                os.link(name, other)


@pytest.mark.parametrize("seed", range(12))
def test_any_operations_and_a_kill_at_any_step_give_a_clean_runs_folder(seed):
    def fit(gang, name, at):
        rng, held = random.Random(seed), {}
        for _ in range(4):
            operate(gang, rng, held)
        for _ in steps(gang, name, at // 4 * 4, at):
            for _ in range(2):
                operate(gang, rng, held)

    for name, at in (f"clean {seed}", 99), (f"killed {seed}", random.Random(seed).randrange(4, 20)):
        train(partial(fit, name=name, at=at), name)
    assert dl.load_checkpoint(f"killed {seed}").folder == dl.load_checkpoint(f"clean {seed}").folder
