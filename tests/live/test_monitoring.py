"""Metrics, the health endpoint and the example alert rules."""

import re
import socket
import subprocess
import urllib.error

import convoy
from exchange import Exchange
from rig import BASE_PORT, DIRECT, ROOT, eventually

RULES = ROOT / "packaging" / "prometheus"


def get(cluster, node, path):
    try:
        response = DIRECT.open(f"http://{cluster.node(node)['metrics']}{path}", timeout=10)
    except urllib.error.HTTPError as refusal:
        response = refusal
    return response.status, response.read().decode()


def total(cluster, sample):
    pages = "".join(get(cluster, node, "/metrics")[1] for node in cluster.names)
    return sum(float(words[1]) for words in map(str.split, pages.splitlines()) if words[0] == sample)


def test_metrics_count_what_happened(trio):
    convoy.catch_liars(trio)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.sendto(b"", ("127.0.0.1", BASE_PORT))
        stranger.sendto(b"\0" * 2000, ("127.0.0.1", BASE_PORT))
    with socket.create_connection(("127.0.0.1", BASE_PORT)) as stranger:
        stranger.sendall(b"?" * 70)
        assert stranger.recv(1) == b""

    eventually(lambda: total(trio, 'harborline_refusals_total{cause="malformed"}') == 2)
    assert total(trio, "harborline_links_refused_total") == 1
    assert total(trio, "harborline_flags_total") == 2
    assert total(trio, "harborline_reports_total") >= 0.9 * 7 * 70
    assert total(trio, "harborline_commit_seconds_count") > 0


def test_metrics_and_status_give_the_version_each_makes_model_and_the_share_of_null_trust(trio, tmp_path):
    trio.run("enrol", "bus-7", "--make", 'say "cheese"', "--out", tmp_path / "keys")
    convoy.drive_honestly(trio, 4).finish()
    page = get(trio, "n0", "/metrics")[1]
    with Exchange(trio) as exchange:
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", BASE_PORT + 50)
        gateways = DIRECT.open(f"http://127.0.0.1:{BASE_PORT + 50}/metrics").read().decode()
    for each in (page, gateways):
        subprocess.run(["promtool", "check", "metrics"], input=each, text=True, check=True)
    assert f'harborline_build_info{{version="{trio.node("n0")["software"]}"}} 1' in page
    assert r'harborline_sensor_model_info{make="say \"cheese\"",model="default",version="built-in"} 1' in page
    assert [make["make"] for make in trio.status()["makes"]] == ["default", 'say "cheese"']

    # A newcomer has no weight until its dossier is committed.
    share = total(trio, "harborline_null_trust_reports_total") / total(trio, "harborline_reports_total")
    assert 0 < share < 0.5
    eventually(lambda: abs(trio.status()["null_trust"] - share) < 0.001)


def test_health_fails_while_a_region_has_no_majority(trio):
    leader = trio.segment("road-0")["leader"]
    eventually(lambda: get(trio, leader, "/health") == (200, "ok\n"))
    trio.kill(*(node for node in trio.names if node != leader))
    eventually(lambda: get(trio, leader, "/health")[0] == 503)
    assert "without a majority" in get(trio, leader, "/health")[1]


def test_metrics_are_well_formed_and_have_all_that_the_rules_and_docs_name(trio):
    page = get(trio, "n0", "/metrics")[1]
    with Exchange(trio) as exchange:
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", BASE_PORT + 50)
        gateways = DIRECT.open(f"http://127.0.0.1:{BASE_PORT + 50}/metrics").read().decode()
    for each in (page, gateways):
        subprocess.run(["promtool", "check", "metrics"], input=each, text=True, check=True)
    names = re.compile(r"harborline_\w+")
    for name in names.findall((RULES / "alerts.yml").read_text()):
        assert name in names.findall(gateways if name.startswith("harborline_gateway_") else page)
    manual = (ROOT / "docs" / "monitoring.md").read_text()
    assert [name for name in re.findall(r"# TYPE harborline_(\w+)", page) if f"`{name}`" not in manual] == []


def test_the_alert_rules_fire_when_they_should():
    subprocess.run(["promtool", "check", "rules", RULES / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "tests" / "live" / "alerts_test.yml"], check=True)
