"""Drumline in a real Jupyter kernel."""

import pytest


@pytest.fixture
def run_cell(shared_cluster, tmp_path):
    """Returns what was shown under the cell."""
    pytest.importorskip("ipykernel")
    from jupyter_client import KernelManager

    manager = KernelManager(transport="ipc", ip=str(tmp_path / "k"), connection_file=str(tmp_path / "k.json"))
    manager.start_kernel(env=shared_cluster.env | {"IPYTHONDIR": str(tmp_path)}, cwd=tmp_path)
    client = manager.client()
    client.start_channels()
    client.wait_for_ready(120)

    def run(code):
        shown = []
        reply = client.execute_interactive(
            code, timeout=120, output_hook=lambda m: shown.append(m["content"])
        )
        assert reply["content"]["status"] == "ok", shown
        return "".join(content.get("text", "") for content in shown)

    yield run
    client.stop_channels()
    manager.shutdown_kernel(now=True)


def test_output_appears_under_the_running_cell(run_cell):
    run_cell("import drumline as dl\ndl.connect()")
    for word in "first", "second":
        shown = run_cell(f"def fit(gang):\n    print({word!r}, gang.rank)\n\ndl.train(fit, workers=2);")
        assert f"[rank 0] {word} 0" in shown and f"[rank 1] {word} 1" in shown
