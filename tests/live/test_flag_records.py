"""What operators are told of flags: their evidence long after, and their states in an outage."""

import json
import math
import shutil
import subprocess
import time

import liars
from browser import console, open_page
from network import VEHICLES, WiredCluster
from rig import PROGRAM, ROOT, Cluster, eventually, harborline
from sketch import Sketch, Thing, Vehicle, ring


def write_inventors(path, places, each):
    """At each place, so many vehicles take turns to invent a ring of people among five witnesses."""
    reports = []
    for place in range(places):
        centre = (-225 + 75 * (place % 6), 75 * (place // 6))
        ghosts = [Thing("pedestrian", (centre[0] + 7 * math.cos(n), 7 * math.sin(n))) for n in range(4)]
        fields = {"range": 35}
        vehicles = [Vehicle(f"w{place}-{one.name}", one.place, fields=fields) for one in ring(5, centre, 16)]
        for turn in range(each):
            start = 1 + 5 * turn
            vehicles.append(Vehicle(
                f"{path.stem}{place}-{turn}", (centre[0] - 20, -4), fields=fields,
                sends=lambda second, start=start: start <= second < start + 4.4,
                tells=lambda second, seen, start=start, ghosts=ghosts: seen + ghosts * (second > start + .6)))
        sketch = Sketch(vehicles, [], 1 + 5 * each, noise_m=0.05)
        reports += sketch.reports()
    path.write_text("".join(json.dumps(one) + "\n" for one in sorted(reports, key=lambda one: one["t"])))
    return sketch


def test_open_flags_keep_their_evidence_however_many_follow_and_the_audit_exports_it(tmp_path):
    write_inventors(tmp_path / "early.jsonl", 2, 1).write_with_a_region_for_each_road(tmp_path)
    write_inventors(tmp_path / "late.jsonl", 30, 3)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=1) as cluster:
        cluster.drive(tmp_path / "early.jsonl", tmp_path / "early.log").finish()
        cluster.run("flags hold", "early0-0-1", "--reason", "disputed")
        cluster.run("flags clear", "--vehicle", "early1-0", "--reason", "a reflection")

        def evidence(flag):
            return json.loads(cluster.run("flags show", flag, "--json").stdout)["evidence"]

        before = evidence("early0-0-1")
        assert before and evidence("early1-0-1")
        assert len(cluster.drive(tmp_path / "late.jsonl", tmp_path / "late.log").finish()["flag"]) > 260
        assert (evidence("early0-0-1"), evidence("early1-0-1")) == (before, [])

        cluster.run("audit", "--out", tmp_path / "audit.csv", "--evidence", tmp_path / "evidence.jsonl")
        lines = map(json.loads, (tmp_path / "evidence.jsonl").read_text().splitlines())
        exported = {flag["id"]: flag["evidence"] for flag in lines}
        assert set(exported) == {flag for flag, state in liars.states(cluster).items() if state != "cleared"}
        assert exported["early0-0-1"] == before and all(exported.values())


def test_a_cut_off_node_takes_no_vouch_of_a_revoked_operator(tmp_path, city):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--out", maria)
        harborline("init", "--dir", tmp_path / "other", "--city", city, "--nodes", 1)
        with cluster.split(["n2"], ["n0", "n1", VEHICLES]):
            cluster.run("revoke", "--operator", "maria")
            with cluster.beside("n2"):
                vouch = ["vouch", "--dir", maria, "--region", "r0", "--reason", "it looks stuck"]
                eventually(lambda: "authority.key" in harborline(*vouch, check=False).stderr, timeout=10)
                shutil.copy(tmp_path / "other" / "authority.key", maria)
                assert "authority has not signed" in harborline(*vouch, check=False).stdout
                status = json.loads(harborline("status", "--dir", maria, "--json", check=False).stdout)
                assert not any(region["leader"] for region in status["regions"])


def listed(cluster, *options):
    result = cluster.run("flags list", "--json", "--timeout", 2, *options, check=False)
    return {flag["id"]: flag for flag in json.loads(result.stdout)["flags"]}


def test_no_state_is_given_as_fact_that_a_silent_region_may_have_changed(tmp_path, city):
    names = [f"bus{index}" for index in range(12)]
    with Cluster(tmp_path, city, nodes=8) as cluster:
        liars.catch(cluster, names)

        def holder_of(name):
            return json.loads(cluster.run("dossier", name, "--json").stdout)["holder"]

        raised_in = {flag["vehicle"]: flag["region"] for flag in listed(cluster).values()}
        time.sleep(13)  # They are parked at their homes, so decisions are stored apart from the flags.
        cluster.run("flags confirm", *(f"{name}-1" for name in names[:8]), "--reason", "on camera")
        cluster.run("flags clear", *(f"{name}-1" for name in names[8:]), "--reason", "mud")
        truth = liars.states(cluster)
        apart = next(name for name in names[:8] if holder_of(name) != raised_in[name])
        members = {one["region"]: set(one["replicas"]) for one in cluster.status()["regions"]}
        home, first = members[holder_of(apart)], members[raised_in[apart]]
        cluster.kill(*sorted(home, key=first.__contains__)[:3])
        time.sleep(2)
        flags = listed(cluster)
        assert all(flag["state"] in (truth[name], "unknown") for name, flag in flags.items()), flags
        assert (flags[f"{apart}-1"]["state"], flags[f"{apart}-1"]["open"]) == ("unknown", None)
        assert any(flag["state"] == "confirmed" for flag in flags.values()), "dossiers settle the rest"
        assert f"{apart}-1" in listed(cluster, "--open")
        assert "unknown, since a silent" in cluster.run("flags list", "--timeout", 1, check=False).stdout
        with console(cluster.dir) as address, open_page(address) as page:
            page.click(f"{apart}-1")
            page.shows("panel", "A region that does not answer may have decided it")
            assert "work it off" not in page.find("#panel").text


def test_a_search_finds_the_flags_of_a_vehicle_whose_name_is_not_yet_published(tmp_path):
    scenario = ["--scenario", ROOT / "scenarios" / "town.toml"]
    harborline("simulate", *scenario, "--city", tmp_path / "town.geojson")
    with Cluster(tmp_path, tmp_path / "town.geojson", nodes=1) as cluster:
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        command = [PROGRAM, "fleet", "--dir", cluster.dir, *scenario, "--duration", "300"]
        with subprocess.Popen(command) as fleet:
            try:
                flag = eventually(lambda: next(iter(listed(cluster).values()), None), timeout=90)
            finally:
                fleet.kill()
        with console(tmp_path / "maria") as address, open_page(address) as page:
            page.find(".row")
            assert flag["id"] not in page.find("#panel").text
            page.find("[type=search]").send_keys(flag["vehicle"])
            page.shows("panel", flag["id"])
            page.until(lambda _: page.texts("#panel .wrapping a") == [flag["vehicle"]])
            page.find("[type=search]").send_keys("-nobody")
            page.until(lambda _: not page.texts("#panel .wrapping a"))
