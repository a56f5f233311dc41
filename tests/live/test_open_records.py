"""What operators can see of records, and do with them."""

import json
import time

import convoy
import pytest
from liars import catch, states
from rig import Cluster, eventually
from test_after_operators import dossier
from test_lost_dossiers import lose_every_disk_of, members_of, stand
from trial import copy_disk, end, forget_rows, paused, swap_disk


def test_a_confirmed_flag_outlasts_its_homes_old_disks(tmp_path):
    with Cluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", 12), nodes=12) as cluster:
        cluster.settle()
        home = members_of(cluster, "r4")
        with paused(cluster, *home):
            backups = {node: copy_disk(cluster, node) for node in home}
        cluster.settle()
        catch(cluster, ["bus35"])
        cluster.run("flags confirm", "bus35-1", "--reason", "on camera")
        catch(cluster, ["bus35"], east=2250, witnesses=7)
        end(cluster, *home)
        forget_rows(cluster)
        for node, backup in backups.items():
            swap_disk(cluster, node, backup)
        cluster.run("up")
        cluster.settle()
        eventually(lambda: cluster.run("dossier", "bus35", check=False).returncode == 0)
        assert (dossier(cluster, "bus35")["down_weighted"], states(cluster)["bus35-1"]) == (True, "confirmed")
        assert "bus35-1" in dossier(cluster, "bus35")["open_flags"]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_flag_names_a_group_that_has_no_vehicles_left(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=3) as cluster:
        cluster.settle()
        for name in ["bus"] if trigger else ["bus", "tram"]:
            cluster.run("enrol", name, "--group", "east", "--out", tmp_path)
        catch(cluster, ["bus"])
        cluster.run("rekey", "bus", "--group", "west", "--out", tmp_path)
        assert json.loads(cluster.run("flags show", "bus-1", "--json").stdout)["group"] == "east"


def test_a_driving_vehicles_flag_is_listed_though_its_record_is_lost(tmp_path, city):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        raised = cluster.segment("road-0")
        shared = [len({*raised["replicas"]} & {*cluster.segment(f"road-{n}")["replicas"]}) for n in range(6)]
        east = 500 * shared.index(min(shared)) + 250
        stand(cluster, east, seconds=2)
        lose_every_disk_of(cluster, raised["region"])
        stand(cluster, east, seconds=2)
        listed = json.loads(cluster.run("flags list", "--vehicle", "hider", "--json").stdout)["flags"]
        assert [(flag["id"], flag["open"], flag["t"]) for flag in listed] == [("hider-1", True, None)]


def test_a_parked_vehicles_flag_is_listed_though_its_record_is_lost(tmp_path, city):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        raised_in = cluster.segment("road-0")["region"]
        time.sleep(14)  # It is parked, and a question about it would keep it awake.
        lose_every_disk_of(cluster, raised_in)
        listed = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        assert ("hider-1", True, None) in [(flag["id"], flag["open"], flag["t"]) for flag in listed]
