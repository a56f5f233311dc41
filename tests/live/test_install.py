"""The Debian package, unpacked away from the checkout."""

import re
import subprocess

import pytest
from rig import DIRECT, ROOT, Cluster, harborline, read_log
from standard_fleet import bind, town, weights_in
from test_manual import PAGES, dead_links


@pytest.fixture(scope="module")
def usr(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", ROOT / "build" / "CPackConfig.cmake", "-B", folder], check=True)
    [package] = folder.glob("harborline_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, folder], check=True)
    return folder / "usr"


def test_the_packaged_program_runs_the_main_job_and_the_console(usr, tmp_path, monkeypatch):
    program = usr / "bin" / "harborline"
    monkeypatch.chdir(tmp_path)
    scenario = usr / "share" / "harborline" / "scenarios" / "town.toml"
    fleet = ["--scenario", scenario, "--duration", 2, "--set", "traffic.connected=20", "--set", "liars=[]"]
    harborline("simulate", *fleet, "--city", "city.geojson", "--reports", "reports.jsonl", program=program)

    with Cluster(tmp_path, "city.geojson", nodes=3, program=program) as cluster:
        cluster.run("drive", "--reports", "reports.jsonl", "--out", "log.jsonl")
        assert any(delivery["latency_ms"] is not None for delivery in read_log("log.jsonl")["delivery"])

        command = [program, "console", "--dir", cluster.dir, "--port", "0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
            try:
                address = console.stdout.readline().split("#")[0]
                assert b"Harborline console" in DIRECT.open(address).read()
                assert b"Leaflet" in DIRECT.open(address + "leaflet.min.js").read()
            finally:
                console.terminate()


def test_the_packaged_gateway_carries_a_signed_fleet_from_a_broker(usr, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert "harborline gateway" in (usr / "lib/systemd/system/harborline-gateway.service").read_text()
    installed = {"program": usr / "bin/harborline", "scenarios": usr / "share/harborline/scenarios"}
    small = ("--duration", 3, "--set", "traffic.connected=20", "--set", "liars=[]")
    with town(tmp_path, *small, **installed) as (cluster, send):
        bind(cluster)
        assert len(weights_in(send("mqtt"))) == 20


def test_the_gateway_has_a_user_of_its_own_which_the_package_makes(usr):
    units = [(usr / "lib/systemd/system" / name).read_text()
             for name in ("harborline.service", "harborline-gateway.service")]
    users = {re.search("^User=(.+)$", unit, re.MULTILINE)[1] for unit in units}
    made = re.findall(r"^u (\S+)", (usr / "lib/sysusers.d/harborline.conf").read_text(), re.MULTILINE)
    assert len(users) == 2 and users == set(made)


def test_the_packaged_manual_is_whole_and_its_links_resolve(usr):
    for page in PAGES:
        assert dead_links(usr / "share/doc/harborline" / page.relative_to(ROOT)) == [], page.name
