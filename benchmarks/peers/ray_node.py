"""One node of a Ray cluster that spans hosts, with ray_cluster.py's settings. It runs until it is stopped.

Give every host the same RAY_AUTH_TOKEN, and set GLOO_SOCKET_IFNAME to the interface that has --ip.
Then run ray_job.py --address on the head's host.
"""

import argparse
import os
import signal
import sys

import ray_cluster  # isort: skip
from ray._private.node import Node
from ray._private.parameter import RayParams

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--ip", required=True, help="this host's address")
parser.add_argument("--head", required=True, metavar="IP:PORT", help="its host gets no CPUs")
parser.add_argument("--cpus", type=int, default=os.cpu_count())
parser.add_argument("--trainers", type=int, default=2)
parser.add_argument("--store-bytes", type=int, default=10**9)
args = parser.parse_args()
head_ip, port = args.head.split(":")

with ray_cluster.scratch_home():
    if is_head := args.ip == head_ip:
        options = ray_cluster.node_options(0, 0, args.store_bytes, args.ip) | {"gcs_server_port": int(port)}
    else:
        options = ray_cluster.node_options(args.cpus, args.trainers, args.store_bytes, args.ip)
        options["gcs_address"] = args.head
    node = Node(RayParams(include_dashboard=False, num_gpus=0, **options), head=is_head)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    signal.pause()
