"""A flag outlives the loss of its dossier."""

import json
import shutil
import time

import convoy
import pytest
from liars import assert_no_weight_for, catch, states
from recordings import write
from restarts import restart, up_within
from rig import Cluster, eventually
from test_after_operators import await_parked, dossier, is_alarmed
from trial import copy_disk, end, forget_rows, paused, swap_disk
from zones import ZonedCluster


def members_of(cluster, region):
    return next(one["replicas"] for one in cluster.status()["regions"] if one["region"] == region)


def lose_every_disk_of(cluster, region):
    members = members_of(cluster, region)
    end(cluster, *members)
    for node in members:
        shutil.rmtree(cluster.folder(node) / "data")
    cluster.run("up", "--timeout", 3, check=False)
    forget_rows(cluster)
    cluster.run("vouch", "--all-stuck", "--reason", "the disks are lost")


def stand(cluster, east, seconds):
    """The hider's trusts and counts of flags, while it reports from there."""
    lat, lon = convoy.lat_lon(east, 0)
    report = {"vehicle": "hider", "lat": lat, "lon": lon, "heading": 90, "speed": 0}
    path = cluster.dir.parent / "stand.jsonl"
    write(path, [report | {"t": 100 + tick / 10} for tick in range(10 * seconds)])
    scenes = cluster.drive(path, path.with_suffix(".log")).finish()["scene"]
    stamps = {(one["trust"], one["flags"]) for scene in scenes for one in scene["vehicles"]}
    return stamps - {(None, None)}


def assert_flagged_at(cluster, east):
    stamps = stand(cluster, east, seconds=3)
    assert stamps and all(trust < 0.5 and flags == 1 for trust, flags in stamps), stamps


@pytest.mark.parametrize("lost", ["home", "holder"])
def test_a_confirmed_liar_gets_no_weight_until_its_flag_is_cleared(tmp_path, city, lost):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        raised_in = cluster.segment("road-0")["region"]
        region = home = await_parked(cluster, "hider")
        east = 200
        if lost == "holder":
            replicas = {one["region"]: set(one["replicas"]) for one in cluster.status()["regions"]}
            roads = {cluster.segment(f"road-{road}")["region"]: road for road in range(6)}
            kept = [replicas[home], replicas[raised_in]]
            region = next(one for one in roads if all(nodes - replicas[one] for nodes in kept))
            east = 500 * roads[region] + 250
            stand(cluster, east, seconds=2)
            assert dossier(cluster, "hider")["holder"] == region
        lose_every_disk_of(cluster, region)

        eventually(lambda: cluster.run("dossier", "hider", check=False).returncode == 0, timeout=15)
        assert dossier(cluster, "hider")["flags"] == 1
        assert (dossier(cluster, "hider")["flags"], states(cluster)["hider-1"]) == (1, "confirmed")
        assert_flagged_at(cluster, east)
        assert_no_weight_for(cluster)
        cluster.run("flags clear", "hider-1", "--reason", "its sensor was replaced")
        assert states(cluster)["hider-1"] == "cleared"
        assert max(stand(cluster, east, seconds=2)) == (0.9, 0)


def test_a_home_whose_disks_all_go_back_frees_no_liar(tmp_path, city):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        stand(cluster, 200, seconds=1)
        members = members_of(cluster, await_parked(cluster, "hider"))
        time.sleep(14)
        end(cluster, *members)
        backups = {node: copy_disk(cluster, node) for node in members}
        restart(cluster)
        convoy.catch_liars(cluster)
        time.sleep(14)
        assert not is_alarmed(cluster)
        end(cluster, *members)
        forget_rows(cluster)
        for node, backup in backups.items():
            swap_disk(cluster, node, backup)
        cluster.run("up")
        assert_flagged_at(cluster, 200)
        assert_no_weight_for(cluster)


def test_clearing_a_flag_that_took_a_lost_ones_number_leaves_the_lost_one(tmp_path):
    with ZonedCluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", 12), 12, zones=12) as cluster:
        cluster.settle()
        home, away = members_of(cluster, "r4"), members_of(cluster, "r0")
        assert not set(home) & set(away)
        with paused(cluster, *cluster.names):
            backups = {node: copy_disk(cluster, node) for node in set(cluster.names) - set(away[:3])}
        cluster.settle()
        cluster.await_preferred_leaders()
        catch(cluster, ["bus35"])
        cluster.run("flags confirm", "bus35-1", "--reason", "on camera")
        assert await_parked(cluster, "bus35") == "r4"
        # Only three nodes, which are away, still have its row.
        with paused(cluster, *away[:3]):
            end(cluster, *backups)
            forget_rows(cluster)
            for node, backup in backups.items():
                swap_disk(cluster, node, backup)
            up_within(cluster, 3)
            catch(cluster, ["bus35"], east=2250, witnesses=7)
            cluster.run("flags clear", "bus35-1", "--reason", "a false flag")
        cluster.settle()

        eventually(lambda: dossier(cluster, "bus35")["flags"] == 1)
        ids = {state: name for name, state in states(cluster).items()}
        assert set(ids) == {"confirmed", "cleared"}
        for state, region in (("confirmed", "r0"), ("cleared", "r4")):
            assert json.loads(cluster.run("flags show", ids[state], "--json").stdout)["region"] == region
        refused = cluster.run("flags clear", "bus35-1", "--reason", "which?", check=False)
        assert refused.returncode != 0 and ids["confirmed"] in refused.stderr
        cluster.run("flags clear", ids["cleared"], "--reason", "a false flag")
        assert (dossier(cluster, "bus35")["flags"], states(cluster)[ids["confirmed"]]) == (1, "confirmed")
        assert dossier(cluster, "bus35")["open_flags"] == [ids["confirmed"]]
        assert dossier(cluster, "bus35")["down_weighted"]
        cluster.run("flags clear", ids["confirmed"], "--reason", "its sensor was replaced")
        assert set(states(cluster).values()) == {"cleared"}
        assert not dossier(cluster, "bus35")["down_weighted"]


def test_a_clear_that_is_on_record_succeeds_though_the_dossier_cannot_be_read(tmp_path):
    with Cluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", 12), nodes=12) as cluster:
        cluster.settle()
        home = members_of(cluster, "r4")
        catch(cluster, ["bus35"])
        clear = ("flags clear", "bus35-1", "--reason", "a false flag")
        assert json.loads(cluster.run(*clear, "--json").stdout)["holder"] == "r0"
        end(cluster, *home)
        repeated = cluster.run(*clear, "--timeout", 2)
        assert "cleared" in repeated.stdout and "the dossier can't be shown" in repeated.stderr
