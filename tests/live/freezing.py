"""Has earlier releases write the files in frozen/. `scripts/freeze-releases` builds them and runs this.

Usage: freezing.py BUILDS [NAME...], where BUILDS/VERSION/build/harborline is each release's program.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import convoy
import liars
from kept_records import stored_by
from machines import Machines
from platoons import Platoons
from releases import FROZEN
from rig import ROOT, Cluster, eventually, harborline
from sketch import Sketch, Thing, ring
from test_archive import archiving
from test_binding import add, bind
from test_exports_and_samples import with_clock
from trial import end, flagged_vehicles, simulated

EVERY = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"]
# The programs' clocks are set back to about here, so that the files are old on every machine that opens them.
WRITTEN_AT = 1735700000
SHIFT_S = WRITTEN_AT - round(time.time())
FIRST_PORT, PORTS_EACH = 20000, 20
LEFT_OUT = {"log", "lock", "pid", "reports.jsonl", "lies.jsonl", "lies.log", "honest.jsonl", "honest.log",
            "liars.jsonl", "liars.log", "senders.csv"}

makers = []


def made_by(*versions):
    return lambda make: makers.extend((make, version) for version in versions)


class Site:
    """A folder that will be frozen, and the release that fills it. A maker returns the facts to keep."""

    def __init__(self, folder, builds, version, base_port):
        self.folder, self.builds, self.base_port = folder, builds, base_port
        self.program = self.program_of(version)
        self.city = convoy.write_city(folder / "city.geojson")

    def program_of(self, version):
        return self.builds / version / "build" / "harborline"

    def cluster(self, nodes, kind=Cluster):
        self.nodes = nodes
        return kind(self.folder, self.city, nodes, base_port=self.base_port, program=self.program)

    def keep_earlier(self, cluster):
        cluster.run("down")
        shutil.copytree(cluster.dir, self.folder / "earlier")
        cluster.run("up")


def stop_in_traffic(site, stop):
    """Only the first three platoons drive, which keeps the files small."""
    traffic = Platoons(site.folder, seconds=20, count=8, spare_s=0)
    lines = traffic.reports.read_text().splitlines(keepends=True)
    traffic.reports.write_text("".join(line for line in lines if json.loads(line)["vehicle"][-1] < "3"))
    with site.cluster(4) as cluster:
        drive = cluster.drive(traffic.reports, site.folder / "log")
        try:
            eventually(lambda: flagged_vehicles(cluster) >= {"hider0", "inventor0"})
            drive.wait_until(9)
            flagged = flagged_vehicles(cluster)
            stop(cluster)
        finally:
            drive.process.kill()
            drive.process.communicate()
    assert flagged <= {lie.vehicle for lie in traffic.lies}
    return {"flagged": sorted(flagged)}


@made_by(*EVERY)
def stopped(site):
    return stop_in_traffic(site, lambda cluster: cluster.run("down"))


@made_by(*EVERY)
def cut_off(site):
    return stop_in_traffic(site, lambda cluster: end(cluster, *cluster.names))


@made_by(*EVERY)
def town(site):
    """Its map states no regions, and two programs may draw different ones. No peer can mend its one node."""
    traffic = simulated(site.folder, "town", seconds=20, seed=1, connected=50, spare_s=0)
    with site.cluster(1) as cluster:
        log = cluster.drive(traffic.reports, site.folder / "log").finish()
        stored = stored_by(cluster, sorted({delivery["vehicle"] for delivery in log["delivery"]}))
        assert stored["flags"], "nothing was flagged"
        end(cluster, *cluster.names)
    return {"stored": stored}


@made_by(*EVERY)
def two_liars(site):
    """The folder `earlier` is from before they lied."""
    with site.cluster(6) as cluster:
        site.keep_earlier(cluster)
        convoy.catch_liars(cluster)


@made_by(*EVERY[:5])
def greeting(site):
    """What one of two nodes says first to the other."""
    with site.cluster(2) as cluster:
        end(cluster, *cluster.names)
        with socket.create_server(("127.0.0.1", site.base_port)) as first:
            first.settimeout(20)
            command = [site.program, "node", "--dir", cluster.dir, "--name", "n1"]
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as second:
                try:
                    with first.accept()[0] as call:
                        return {"greeting": call.recv(4096).hex()}
                finally:
                    second.kill()


@made_by("0.2.0")
def uncalibrated(site):
    site.city.write_text(json.dumps(Sketch(ring(5), [Thing("pedestrian", (0, 0))], 9).city()))
    with site.cluster(3):
        pass


@made_by("0.3.0", "0.4.0")
def revoked(site):
    with site.cluster(3) as cluster:
        convoy.drive_honestly(cluster).finish()
        cluster.run("revoke", "--vehicle", "w1")


@made_by("0.3.0")
def revoked_in_town(site):
    """The folder `earlier` is from before the revocation."""
    harborline("simulate", "--scenario", ROOT / "scenarios" / "town.toml", "--city", site.city)
    with site.cluster(3) as cluster:
        cluster.run("enrol", "v0", "--out", site.folder)
        site.keep_earlier(cluster)
        cluster.run("revoke", "--vehicle", "v0")


@made_by("0.3.0")
def rekeyed(site):
    """The file earlier.jsonl is the roll from before the new key."""
    with site.cluster(3) as cluster:
        cluster.run("enrol", "car", "--out", site.folder)
        shutil.copy(cluster.dir / "vehicles.jsonl", site.folder / "earlier.jsonl")
        cluster.run("rekey", "car", "--out", site.folder)


@made_by("0.4.0")
def replaced(site):
    with site.cluster(3) as cluster:
        cluster.settle()
        cluster.run("nodes replace", "n2")
        cluster.run("up")
        cluster.settle()
        cluster.run("enrol", "car", "--out", site.folder)


@made_by("0.4.0")
def fitted(site):
    model = site.folder / "model.json"
    make = {"make": "Acme", "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [make]}))
    founding = ["--city", site.city, "--nodes", 3, "--base-port", site.base_port, "--sensor-model", model]
    cluster = site.cluster(3)
    try:
        cluster.run("up", *founding)
        cluster.run("enrol", "car", "--make", "acme", "--out", site.folder)
    finally:
        cluster.run("down")


@made_by("0.4.0")
def revoked_operator(site):
    """The last node was away when she was revoked."""
    with site.cluster(5, Machines) as cluster:
        *others, absent = cluster.names
        cluster.run("operators add", "maria", "--out", site.folder / "maria")
        eventually(lambda: {node["cluster_version"] for node in cluster.status()["nodes"]} == {2})
        cluster.stop(absent, how=signal.SIGTERM)
        cluster.run("revoke", "--operator", "maria", check=False)
        cluster.stop(*others, how=signal.SIGTERM)


@made_by("0.6.0", "0.7.0")
def backed_up(site):
    archive = site.folder / "archive"
    with site.cluster(3) as cluster:
        with archiving(cluster, archive, program=site.program):
            convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.run("backup", "--out", site.folder / "backup")
    for output in ("out", "reports"):
        show = ("archive", "show", archive, "--segment", "road-0", "--since", WRITTEN_AT, f"--{output}", "-")
        shown = harborline(*show, program=site.program, check=False).stdout
        (site.folder / f"shown-{output}").write_text(shown)
    return {"since": WRITTEN_AT}


@made_by("0.6.0")
def long_archive(site):
    with site.cluster(3) as cluster:
        drive = convoy.drive_honestly(cluster, 17)
        with archiving(cluster, site.folder / "archive", program=site.program):
            time.sleep(16)
        drive.finish()
    return {"ended": time.time() + SHIFT_S}


@made_by("0.6.0")
def extended(site):
    """The backup is from before pseudonym 1 was extended, and after 2 was withdrawn."""
    with site.cluster(3) as cluster:
        add(cluster, "depot", "a,sdsm\n")
        soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + SHIFT_S + 10))
        bind(cluster, f"a,0000000000000001,{soon}\na,0000000000000002,2200-01-01\n")
        bind(cluster, "a,0000000000000002,2020-01-01\n")
        cluster.run("backup", "--out", site.folder / "backup")
        bind(cluster, "a,0000000000000001,2200-01-01\n")


@made_by("0.6.0")
def withdrawn_after_going_back(site):
    """0.7.0 bound three pseudonyms and withdrew the first. Then 0.6.0 withdrew the second."""
    old, site.program = site.program, site.program_of("0.7.0")
    with site.cluster(3) as cluster:
        add(cluster, "depot", "a,sdsm\n")
        bind(cluster, "".join(f"a,000000000000000{number},2200-01-01\n" for number in (1, 2, 3)))
        bind(cluster, "a,0000000000000001,2020-01-01\n")
        cluster.run("operators add", "maria", "--role", "viewer", "--out", site.folder / "maria")
        cluster.program = old
        cluster.run("nodes restart")
        bind(cluster, "a,0000000000000002,2020-01-01\n")


@made_by("0.6.0")
def written_after_going_back(site):
    """0.7.0 began the log, which is in `earlier`, and 0.6.0 went on with it."""
    old, site.program = site.program, site.program_of("0.7.0")
    with site.cluster(1) as cluster:
        cluster.program = old
        site.keep_earlier(cluster)
        liars.catch(cluster, ["tanker"], seconds=4.5)
        cluster.run("flags confirm", "tanker-1", "--reason", "on camera")
        end(cluster, "n0")


def unless_left_out(entry):
    return None if Path(entry.name).name in LEFT_OUT else entry


def freeze(builds, index):
    make, version = makers[index]
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder), builds, version, FIRST_PORT + PORTS_EACH * index)
        facts = (make(site) or {}) | {"nodes": site.nodes, "base_port": site.base_port}
        (site.folder / "facts.json").write_text(json.dumps(facts))
        (FROZEN / version).mkdir(parents=True, exist_ok=True)
        with tarfile.open(FROZEN / version / f"{make.__name__}.tar.xz", "w:xz", preset=9) as archive:
            archive.add(folder, ".", filter=unless_left_out)
    print("froze", version, make.__name__, flush=True)


def main(builds, *wanted):
    """Each of `wanted` is a maker's name or a version, or both as in 0.4.0/town."""
    chosen = [index for index, (make, version) in enumerate(makers)
              if not wanted or {make.__name__, version, f"{version}/{make.__name__}"} & set(wanted)]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(3) as pool:
        os.environ |= with_clock(Path(folder), SHIFT_S)
        jobs = {index: pool.submit(freeze, Path(builds).resolve(), index) for index in chosen}
        failures = [f"{makers[index][1]}/{makers[index][0].__name__}: {job.exception()!r}"
                    for index, job in jobs.items() if job.exception()]
    return "\n".join(failures) or 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
