"""A real API server takes the manifests, and their commands form a cluster in namespaces. No pod runs."""

import contextlib
import json
import os
import re
import shutil
import sys
from pathlib import Path

import psutil
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from drumline.dashboard import metrics
from drumline.protocol.status_messages import Status
from tests.support.network import Network, address_of
from tests.support.processes import Program, clean_environment
from tests.support.waiting import wait_for

ROOT = Path(__file__).parents[2]
SERVER = """
    kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --cert-dir=.
    --service-account-key-file=key --service-account-signing-key-file=key
    --service-account-issuer=https://localhost --token-auth-file=users --service-cluster-ip-range=10.96.0.0/24
"""
CLIENT = "--server=https://127.0.0.1:6443 --token=made-up --certificate-authority=apiserver.crt"


@pytest.fixture(scope="module")
def applied(tmp_path_factory):
    """The objects as the server has stored them, by kind and name."""
    server = shutil.which("kube-apiserver")
    client = server and shutil.which(Path(server).with_name("kubectl"))  # Of the same version.
    if not (client and shutil.which("etcd")):
        pytest.skip("needs kube-apiserver, kubectl and etcd")
    dir = tmp_path_factory.mktemp("kubernetes")
    (dir / "users").write_text("made-up,tester,1,system:masters\n")
    pem = (
        serialization.Encoding.PEM,
        serialization.PrivateFormat.TraditionalOpenSSL,
        serialization.NoEncryption(),
    )
    (dir / "key").write_bytes(ec.generate_private_key(ec.SECP256R1()).private_bytes(*pem))
    with contextlib.closing(Network(1)) as network, contextlib.ExitStack() as stack:

        def start(*words):
            program = Program([*network.on(0), *words], {"PATH": os.environ["PATH"], "HOME": str(dir)}, dir)
            stack.callback(program.kill)
            return program

        def kubectl(*words, check=True):
            return start(client, *CLIENT.split(), *words).wait(check=check)

        start("etcd", "--data-dir=etcd").wait_for_output("ready to serve client requests")
        start(*SERVER.split(), f"--advertise-address={network.addresses[0]}")
        wait_for(lambda: kubectl("get", "--raw=/readyz", check=False).stdout == "ok", "the API server", 300)
        kubectl("create", "namespace", "drumline")
        kubectl("label", "namespace", "drumline", "pod-security.kubernetes.io/warn=baseline")
        strictly = (
            "apply",
            "--namespace=drumline",
            "--validate=strict",
            "--warnings-as-errors",
            "--output=json",
        )
        (dir / "typo.yaml").write_text(
            (ROOT / "deploy/kubernetes/nodes.yaml").read_text().replace("Probe", "Prob")
        )
        assert (
            "unknown field"
            in kubectl(*strictly, "--dry-run=server", "--filename=typo.yaml", check=False).stderr
        )
        stored = json.loads(kubectl(*strictly, "--kustomize", ROOT / "deploy/kubernetes").stdout)
    return {(each["kind"], each["metadata"]["name"]): each for each in stored["items"]}


class Pods:
    """Runs a container's command as process 1 of its own namespaces."""

    def __init__(self, applied, network, dir):
        self._applied, self._network, self._dir = applied, network, dir
        self._unused, self._hosts, self.running = iter(range(len(network.hosts))), {}, {}

    def start(self, name):
        """Each start has a new address."""
        self._hosts[name] = next(self._unused)
        lines = [f"{address_of(host)} {pod}.controllers\n" for pod, host in self._hosts.items()]
        (self._dir / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))
        self.running[name] = self.run(name, self._container(name)["command"], POD=name)

    def stop(self, name):
        psutil.Process(self.running[name].pid).children()[0].terminate()
        self.running[name].wait()

    def wait_until_ready(self, name):
        probe = self._container(name)["readinessProbe"]["exec"]["command"]
        wait_for(lambda: not self.run(name, probe, POD=name).wait(check=False).returncode, name, 180)

    def run(self, pod, command, **variables):
        (shared,) = (each["data"] for (kind, _), each in self._applied.items() if kind == "ConfigMap")
        env = clean_environment(
            DRUMLINE_TOKEN="made up for a test", DRUMLINE_DIR=self._dir / pod, **shared, **variables
        )
        env["PATH"] = f"{Path(sys.executable).parent}:{env['PATH']}"
        words = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in command]
        apart = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"]
        named = 'mount --bind hosts /etc/hosts; exec "$@"'
        return Program([*self._network.on(self._hosts[pod]), *apart, named, "sh", *words], env, self._dir)

    def _container(self, pod):
        return self._applied["StatefulSet", pod.partition("-")[0]]["spec"]["template"]["spec"]["containers"][
            0
        ]


def test_the_manifests_commands_run_a_night_after_every_address_has_changed(applied, tmp_path):
    controllers, nodes = [f"controller-{i}" for i in range(3)], ["node-0", "node-1"]
    example = ROOT / "examples/recurring"
    Program(
        [sys.executable, example / "generate.py", "logs", "--trips=500"], clean_environment(), tmp_path
    ).wait()
    (tmp_path / "models").mkdir()
    (submit,) = applied["CronJob", "nightly"]["spec"]["jobTemplate"]["spec"]["template"]["spec"]["containers"]
    night = [
        word.replace("/data/", f"{tmp_path}/").replace("/app/", f"{example}/") for word in submit["command"]
    ]
    with contextlib.closing(Network(10)) as network:
        pods = Pods(applied, network, tmp_path)
        try:
            for step in pods.start, pods.wait_until_ready:
                for name in controllers + nodes:
                    step(name)
            assert "2027-01-07: published" in pods.run("node-0", night, JOB="nightly-29989530").wait().stdout
            for name in controllers + nodes:
                pods.stop(name)
                pods.start(name)
                pods.wait_until_ready(name)
            second = pods.run("node-0", night, JOB="nightly-29990970").wait().stdout
            assert "starts from the tracked state" in second and "2027-01-08: published" in second
            assert "2 of 2 nodes" in pods.run("node-0", ["drumline", "status"]).wait().stdout
        finally:
            for name, pod in pods.running.items():
                pod.kill()
                print(f"--- {name}", pod.output[-2000:], sep="\n")


def test_the_autoscaler_goes_by_metrics_that_are_served(applied):
    served = metrics.render(Status([], [], [], [])).decode()
    for metric in applied["HorizontalPodAutoscaler", "node"]["spec"]["metrics"]:
        assert f"\n{metric['external']['metric']['name']} 0.0\n" in served
