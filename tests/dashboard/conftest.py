import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

QUIET_BROWSER = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]


@pytest.fixture
def page(pytestconfig):
    if pytestconfig.getoption("quick"):
        pytest.skip("starts a browser")  # Playwright, skipped as it starts, would leave its loop running.
    if not (chromium := shutil.which("chromium")):
        pytest.skip("needs Chromium")
    with sync_playwright() as playwright:
        expect.set_options(timeout=60_000)
        yield playwright.chromium.launch(executable_path=chromium, args=QUIET_BROWSER).new_page()
