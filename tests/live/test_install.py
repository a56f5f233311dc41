"""The Debian package, unpacked away from the checkout."""

import subprocess
import urllib.request

import pytest
import rig
from rig import ROOT, Cluster, harborline, read_log


@pytest.fixture(scope="module")
def usr(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", ROOT / "build" / "CPackConfig.cmake", "-B", folder], check=True)
    [package] = folder.glob("harborline_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, folder], check=True)
    return folder / "usr"


def test_the_packaged_program_runs_the_main_job_and_the_console(usr, tmp_path, monkeypatch):
    monkeypatch.setattr(rig, "PROGRAM", usr / "bin" / "harborline")
    monkeypatch.chdir(tmp_path)
    town = usr / "share" / "harborline" / "scenarios" / "town.toml"
    fleet = ["--scenario", town, "--duration", 2, "--set", "traffic.connected=20", "--set", "liars=[]"]
    harborline("simulate", *fleet, "--city", "city.geojson", "--reports", "reports.jsonl")

    with Cluster(tmp_path, "city.geojson", nodes=3) as cluster:
        cluster.run("drive", "--reports", "reports.jsonl", "--out", "log.jsonl")
        assert any(delivery["latency_ms"] is not None for delivery in read_log("log.jsonl")["delivery"])

        command = [rig.PROGRAM, "console", "--dir", cluster.dir, "--port", "0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
            try:
                address = console.stdout.readline().split("#")[0]
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                assert b"Harborline console" in opener.open(address).read()
                assert b"Leaflet" in opener.open(address + "leaflet.min.js").read()
            finally:
                console.terminate()
