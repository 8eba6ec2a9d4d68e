"""A `Cluster` whose machines are in network namespaces, so that any link can be cut, either way."""

import os
import secrets
import shutil

from tests.support.cluster import NO_PID, Cluster
from tests.support.network import Network
from tests.support.processes import clean_environment
from tests.support.waiting import wait_for

PORT = 7450
CLIENT = "client"  # Where commands and programs run.


class Hosts(Cluster):
    """Each machine is one `drumline controller` or `drumline node`. Its size is settled at once."""

    def __init__(self, root, *, nodes, slots, memory, controllers=1):
        super().__init__(root)
        self.machines = [f"c{i}" for i in range(controllers)] + [f"n{i}" for i in range(nodes)]
        self._index = {id: index for index, id in enumerate([*self.machines, CLIENT])}
        self._network = Network(len(self._index))
        self._size = f"--slots={slots}", f"--memory={memory}"
        self._controllers = ",".join(f"{address}:{PORT}" for address in self._network.addresses[:controllers])
        self.env = clean_environment(DRUMLINE_ADDRESS=self._controllers, DRUMLINE_TOKEN=secrets.token_hex(32))
        self.with_token(self.env["DRUMLINE_TOKEN"].encode())  # For checkers. No machine looks there.
        self._lives = {id: [] for id in self.machines}

    def up(self, *ids):
        self.restart(*(ids := ids or self.machines))

        def serving(status):
            alive = [node for node in status["nodes"] if node["state"] == "alive"]
            return {each["pid"] for each in alive + status["controllers"]}

        wait_for(lambda: serving(self.status()) >= set(map(self.pid, ids)), "every machine")
        return self

    def restart(self, *ids):
        """Start those that are down, and do not wait."""
        for id in ids:
            if self._lives[id] and self._lives[id][-1].returncode is None:
                continue
            if id.startswith("c"):
                words = "controller", f"--address={self._ip(id)}:{PORT}", f"--peers={self._controllers}"
            else:
                words = "node", f"--id={id}", f"--controllers={self._controllers}", *self._size
            self._lives[id].append(self.start_cli(*words, f"--dir={self.dir / id}", prefix=self._on(id)))

    def down(self):
        for lives in self._lives.values():
            for life in lives:
                life.kill()

    def cut(self, sender, receiver, harm="all"):
        """Packets vanish in this direction, with no error on either side unless `harm` is "reset"."""
        self.hide_from_leader(sender, receiver)
        self.namespace(receiver).drop("input", [self._ip(sender)], harm)

    def mend(self, sender, receiver, harm="all"):
        self.namespace(receiver).allow("input", [self._ip(sender)], harm)

    def namespace(self, id):
        return self._network.hosts[self._index[id]]

    def cut_off(self, id):
        self.hide_from_leader(id)
        self._network.cut_off(self._index[id])

    def reconnect(self, id):
        self._network.heal(self._index[id])

    def delay(self, seconds):
        self._network.delay(seconds)

    def move_away(self, id, seconds):
        self._network.move_away(self._index[id], seconds)

    def pid(self, id):
        process = self._lives[id][-1].process
        is_reused = process.returncode is not None and os.path.exists(f"/proc/{process.pid}")
        return NO_PID if is_reused else process.pid

    def disk(self, id):
        return self.dir / id / ("controller" if id.startswith("c") else "node")

    def log(self, id):
        return "".join(life.output for life in self._lives[id])

    def close(self):
        for program in self._programs:
            program.kill()
        self._network.close()
        for id in self.machines:
            print(f"--- {id}", *self.log(id).splitlines()[-30:], sep="\n")
        shutil.rmtree(self.dir, ignore_errors=True)

    def _start_of(self, id):
        return id, len(self._lives[id])

    def _ip(self, id):
        return self._network.addresses[self._index[id]]

    def _on(self, id):
        return self.namespace(id).prefix

    def _launch(self, command, env):
        client = self._on(CLIENT)
        is_placed = command[0] == client[0]
        return super()._launch(command if is_placed else [*client, *command], env)
