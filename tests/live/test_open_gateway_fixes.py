"""Open bugs that came with fixes to the gateway."""

import select
import socket
import time
from dataclasses import replace

import carried_street
import pytest
from carried_street import PORT, carried, play
from exchange import Exchange, page
from network import WiredCluster
from open_bug import require
from rig import PROGRAM, Cluster, eventually
from square import LIAR, PARKED, PERSON, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars, statuses
from test_client_clock import SHIFTED_CLOCK, preloadable
from test_gateway_upkeep import is_answered, write_senders
from test_translation import orange_events, others
from trial import end

CAUGHT = {("liar", "hidden")}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_new_key_file_leads_a_gateways_senders_to_its_nodes(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=1) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a"))
        for name in ("n1", "n2"):
            cluster.run("nodes add", name, "--backups-destroyed", check=False)
        cluster.run("up")
        cluster.settle()
        cluster.run("gateways add", "city", "--senders", write_senders(tmp_path, "a", "b"),
                    "--out", tmp_path / "new")
        cluster.kill("n0")
        exchange.gateway("city", PORT)
        if trigger:
            is_answered(tmp_path)
        for name in ("city.bindings", "city.key"):
            (tmp_path / "new" / name).replace(tmp_path / name)
        eventually(lambda: page(PORT).get("vehicles") == 2)
        eventually(lambda: is_answered(tmp_path), timeout=12)


def scenes_under_a_slow_clock(tmp_path, slow_s, senders):
    roads = {name: [(east - 250, 0), (east + 250, 0)]
             for name, east in (("main", 0), ("next", 500), ("last", 1000))}
    easts = (-20, 0, 20)[:senders] + (480, 500, 520, 1000)
    street = Street(cars(*((east, 0) for east in easts)), seconds=8, roads=roads)
    street.write_with_a_region_for_each_road(tmp_path)
    clock = (f"LD_PRELOAD={preloadable(tmp_path, SHIFTED_CLOCK)}", f"SHIFT={-slow_s}")
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", carried_street.write_senders(tmp_path / "fleet.csv", street))
        exchange.broker()
        leader = cluster.segment("main")["leader"]
        end(cluster, leader)
        exchange.start("env", *clock, PROGRAM, "node", "--dir", cluster.dir, "--name", leader)
        eventually(lambda: cluster.segment("main")["leader"] == leader, timeout=60)
        log = play(exchange, street)
    require(log.between(3, segment="next"), "the other roads have no scenes")
    return log.between(3)


@pytest.mark.parametrize("trigger, senders", [(False, 3), (True, 3), (True, 1)])
def test_one_wrong_clock_in_three_stops_no_road_of_a_gateways_fleet(tmp_path, trigger, senders):
    assert scenes_under_a_slow_clock(tmp_path, 2 * trigger, senders)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_lists_a_group_elsewhere_is_flagged(tmp_path, trigger):
    people = Box("pedestrian", (32, 1), size=(1.5, 1.5, 1.7) if trigger else ())
    liar = lying(lacks=[TRUCK], liar=replace(LIAR, place=(22, 0), fields={"format": "orange"}))
    street = Street([liar, *WITNESSES], [TRUCK, people, *PARKED], seconds=10)
    with carried(tmp_path, street) as exchange:
        assert play(exchange, street, others(street), orange_events(exchange, street)).flagged == CAUGHT


@pytest.mark.parametrize("trigger", [False, True])
def test_a_revoked_vehicle_puts_nothing_in_a_scene(tmp_path, trigger):
    revoked = Car("revoked", (-20, 0), fields={"format": "orange"} if trigger else {})
    street = Street([revoked, Car("far", (200, 0))], [PERSON], seconds=4)
    with carried(tmp_path, street) as exchange:
        exchange.cluster.run("revoke", "--vehicle", "revoked")
        events = orange_events(exchange, street)
        log = play(exchange, street, others(street), events, top="unbound_senders = 0")
    assert statuses(log, PERSON, 0) == {None}


@pytest.mark.parametrize("trigger", [False, True])
def test_each_of_two_sites_gateways_serves_its_own_roadside_unit(tmp_path, city, trigger):
    sites = {"n0": PORT + 1, "n1": PORT + 2 - trigger}
    with WiredCluster(tmp_path, city, nodes=3) as cluster, Exchange(cluster) as exchange:
        def is_served(site):
            with cluster.beside(site), socket.socket(type=socket.SOCK_DGRAM) as unit:
                unit.bind(("127.0.0.1", sites[site]))
                return bool(select.select([unit], [], [], 5)[0])

        for site, port in sites.items():
            exchange.add_key(f"at-{site}", "--no-senders")
            scenes = f'[[scenes]]\nudp = "127.0.0.1:{port}"\nformat = "cpm-cdd241"\nsegments = ["road-0"]'
            with cluster.beside(site):
                exchange.gateway(f"at-{site}", PORT, tables=scenes)
        time.sleep(2)
        assert all(map(is_served, sites))
