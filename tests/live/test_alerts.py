"""The packaged alerts, on a real Prometheus."""

import json
import subprocess
import time
from contextlib import contextmanager, suppress

from rig import BASE_PORT, DIRECT, ROOT, eventually

ADDRESS = f"127.0.0.1:{BASE_PORT + 90}"


@contextmanager
def prometheus(cluster, folder):
    targets = [node["metrics"] for node in cluster.status()["nodes"]]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "packaging" / "prometheus" / "alerts.yml")],
        "scrape_configs": [{"job_name": "harborline", "static_configs": [{"targets": targets}]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps(settings))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=samples"]
    server = subprocess.Popen(
        [*command, f"--web.listen-address={ADDRESS}"], cwd=folder, stderr=subprocess.DEVNULL
    )
    try:
        eventually(lambda: len(ask("query?query=harborline_regions").get("result", [])) == len(targets))
        yield
    finally:
        server.kill()
        server.wait()


def ask(question):
    with suppress(OSError):
        return json.load(DIRECT.open(f"http://{ADDRESS}/api/v1/{question}", timeout=5))["data"]
    return {}


def test_an_outage_of_every_node_pages(trio, tmp_path, spared=0):
    """A page that waits out its 30 s counts too."""
    with prometheus(trio, tmp_path):
        trio.kill(*trio.names[spared:])
        time.sleep(10)
        alerts = [alert["labels"] for alert in ask("alerts")["alerts"]]
    assert "page" in {alert["severity"] for alert in alerts}, alerts
