import pytest

from drumline.errors import ClusterUnavailableError
from drumline.launch import ports
from drumline.launch.discovery import Endpoint, find_cluster
from drumline.launch.sizes import parse_memory


@pytest.fixture
def home(tmp_path, monkeypatch):
    monkeypatch.delenv("DRUMLINE_DIR")
    monkeypatch.setenv("HOME", str(tmp_path))
    return tmp_path


def test_the_default_cluster_is_joined_if_up_an_error_if_crashed_and_passed_over_if_stopped(home, cluster):
    assert find_cluster() is None
    (home / ".drumline").symlink_to(cluster.dir)
    assert find_cluster() == Endpoint([cluster.address], cluster.token)
    cluster.kill("c0")
    with pytest.raises(ClusterUnavailableError, match="is down"):
        find_cluster()
    cluster.down()
    assert find_cluster() is None


def test_a_named_cluster_is_never_passed_over(make_cluster, monkeypatch):
    cluster = make_cluster(up=False)
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    with pytest.raises(ClusterUnavailableError, match="there is no cluster in"):
        find_cluster()
    cluster.up(nodes=1, memory="32MB").down()
    with pytest.raises(ClusterUnavailableError, match="it was stopped"):
        find_cluster()


def test_an_address_needs_a_token_and_comes_before_the_folder(monkeypatch):
    monkeypatch.setenv("DRUMLINE_ADDRESS", "a:1, b:2")
    with pytest.raises(ClusterUnavailableError, match="DRUMLINE_TOKEN"):
        find_cluster()
    monkeypatch.setenv("DRUMLINE_TOKEN", "secret\n")
    assert find_cluster() == Endpoint(["a:1", "b:2"], "secret")
    assert "secret" not in repr(find_cluster())
    monkeypatch.setenv("DRUMLINE_ADDRESS", "no-port")
    with pytest.raises(ClusterUnavailableError, match="HOST:PORT"):
        find_cluster()


def test_ports_of_a_controller_that_is_down_go_to_no_other_cluster(cluster, monkeypatch):
    cluster.kill("c0")
    monkeypatch.setattr(ports, "LOWEST_PORT", int(cluster.address.split(":")[1]))
    monkeypatch.setattr(ports.secrets, "randbelow", lambda _: 0)
    assert ports.choose_addresses(1) != [cluster.address]


@pytest.mark.parametrize("text", ["1.5GB", "1536 mb", "1.5GiB", "1.5g", 1536 * 2**20])
def test_memory_sizes(text):
    assert parse_memory(text) == 1536 * 2**20
