"""The third load's S3 store. Some commits land late, and some land without an answer."""

import os
import random
import socket
import threading
import time
from http.server import ThreadingHTTPServer

from tests.independent.program import note
from tests.support import fake_s3

MISHAPS = "lands late", "loses its answer", "none", "is refused", "none"


class Handler(fake_s3._Handler):
    def on_put(self, request):
        if len(self.body) < int(self.headers.get("Content-Length", 0)):
            return  # Its sender was killed, and S3 stores no part of an object.
        if "/_delta_log/" not in request.key or not request.key.endswith(".json"):
            return super().on_put(request)
        self.mishap = self.server.next_mishap()
        if self.mishap == "lands late":
            time.sleep(random.uniform(0, self.server.late_s))
        note(self.server.record, "s3 commit", key=request.key, mishap=self.mishap)
        return self.reply(503) if self.mishap == "is refused" else super().on_put(request)

    def reply(self, status, body="", headers=None):
        if vars(self).pop("mishap", None) == "loses its answer":
            self.close_connection = True
        else:
            super().reply(status, body, headers)


class Store(ThreadingHTTPServer):
    """It listens on this host's address toward the cluster."""

    request_queue_size = 128

    def __init__(self, record, late_s):
        controller = os.environ.get("DRUMLINE_ADDRESS", "127.0.0.1").partition(":")[0]
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.connect((controller, 7450))  # This sends nothing.
            super().__init__((probe.getsockname()[0], 0), Handler)
        self.s3, self.connections = fake_s3.FakeS3(self.server_port), []
        self.s3.url = "http://{}:{}".format(*self.server_address)
        self.record, self.late_s, self.commits = record, late_s, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def next_mishap(self):
        self.commits += 1
        return MISHAPS[self.commits % len(MISHAPS)]

    def handle_error(self, request, client_address):
        """Faults break its connections."""

    def copy_to(self, folder):
        for key, data in self.s3.objects.copy().items():
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            (folder / key).write_bytes(data)
