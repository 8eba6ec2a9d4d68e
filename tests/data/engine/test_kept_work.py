"""A program whose machine is lost keeps its queries' work, unless doing it again could differ."""

import pytest

from tests.training.restarting import answer_of

# A function that wrote a file or called an actor to count its calls would not be kept.
COUNTING = """
def note(frame):
    print("scanned in attempt", dl.runtime.context.current_worker().caller.attempt, flush=True)
    return frame

def rows():
    logs = dl.range(400_000, 20).map_batches(note).with_columns(key=c("id") % 1000, x=c("id").hash() % 99)
    return logs.repartition(8, by="key").map_batches(lambda frame: frame.sort("id"))

def lose_program():
    again or os.kill(os.getpid(), signal.SIGKILL)
"""


def scans(cluster):
    output = cluster.cli("logs", "j1").stdout
    return [output.count(f"scanned in attempt {attempt}") for attempt in range(2)]


@pytest.mark.parametrize("is_short_of_room", [False, True])
def test_rows_and_answers_are_not_made_again_even_if_their_inputs_were_freed(cluster, is_short_of_room):
    program = f"""
from drumline.data.scheduler.executors import Engine
Engine.is_short_of_room = lambda _: {is_short_of_room}
total = rows().select(c("x").sum()).collect().item()
stored = rows().materialize()
lose_program()
answer(stored.collect()["x"].sum() == total == (pl.int_range(400_000, eager=True).hash() % 99).sum())
"""
    assert answer_of(cluster, COUNTING + program) == [True]
    first, second = scans(cluster)
    assert first > 0 == second


def test_rows_that_cannot_be_made_as_before_are_all_made_anew(cluster):
    program = """
rows = dl.range(600, blocks=60).map_batches(lambda f: (time.sleep(0.05), f.with_columns(at=time.time()))[1])
began, stored = time.time(), rows.materialize()
lose_machine()
answer(stored.collect()["id"].sum(), len(set(stored.collect()["at"] > began)))
"""
    assert answer_of(cluster, program) == [sum(range(600)), 1]


UNSURE = """
import ctypes, socket, struct, subprocess
import settings

value, address = 2 if again else 1, f"\\0{top}"[:100]
(top / "model").write_text(str(value)), (top / ".cache").mkdir(exist_ok=True)
(top / ".cache/model").write_text(str(value)), (top / "sink").write_text("")
again and (top / "flag").touch()
settings.value = value
(top / f"v{value}").mkdir(), (top / "latest").unlink(missing_ok=True)
(top / "latest").symlink_to(f"v{value}")

def serve(server):
    while True:
        server.accept()[0].send(bytes([value]))

(server := socket.socket(socket.AF_UNIX)).bind(address), server.listen()
threading.Thread(target=serve, args=[server], daemon=True).start()

class Holder:
    def get(self):
        return value

def file():
    return int((top / "model").read_text())

def cache():
    return int((top / ".cache/model").read_text())

def flag():
    return 1 + (top / "flag").exists()

def link():
    return int(os.readlink(top / "latest")[-1])

def resolved():
    return int((top / "latest").resolve().name[-1])

def attribute():
    return attribute.value

attribute.value = value

def module():
    import settings
    return settings.value

def native_connection():
    with socket.socket(socket.AF_UNIX) as link:
        name = struct.pack("H", socket.AF_UNIX) + address.encode()
        ctypes.CDLL(None).connect(link.fileno(), name, len(name))
        return link.recv(1)[0]

def actor():
    return dl.get(dl.get_actor("holder").get.remote())

def child():
    return int(subprocess.check_output(["cat", top / "model"]))

def write():
    return (top / "sink").write_text("xx")

holder = dl.remote(Holder, name="holder").remote()
found = [dl.range(1).map_batches(lambda f, use=use: f.select(id=use())).collect().item() for use in USES]
lose_machine()
answer(*found, *[len((top / "sink").read_text())] * (write in USES))
"""


# After one of the later kinds, nothing more of an attempt is kept, so each needs a job of its own.
@pytest.mark.parametrize(
    "uses",
    [
        "attribute, link, file, flag, module, cache",
        "resolved",
        "native_connection",
        "actor",
        "child",
        "write",
    ],
)
def test_a_function_runs_again_if_what_it_uses_may_have_changed_or_it_has_an_effect(cluster, uses):
    cluster.write("value = 0", "settings.py")
    program = UNSURE.replace("USES", f"[{uses}]").replace("lose_machine()", "lose_program()")
    assert set(found := answer_of(cluster, COUNTING + program)) == {2}, found
