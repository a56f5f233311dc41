"""What is left of some bugs of the gateway."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from exchange import Exchange
from network import WiredCluster
from open_bug import open_bug, require, with_control
from rig import eventually
from square import LIAR, PARKED, TRUCK, WITNESSES
from street import Box, Street
from test_open_gateway_fixes import scenes_under_a_slow_clock
from test_open_gateway_lists import halves, tick_of
from test_publishing_turns import PORTS, counted


@with_control("GA17: a unit's address may be private, so gateways with two keys can't tell that it is one")
def test_one_of_two_gateways_sends_to_a_roadside_unit_on_another_machine(tmp_path, city, trigger):
    keys = ("city", "spare" if trigger else "city")
    scenes = '[[scenes]]\nudp = "192.0.2.1:2009"\nformat = "cpm-cdd241"\nsegments = ["road-0"]'  # At n0.
    with WiredCluster(tmp_path, city, nodes=1) as cluster, Exchange(cluster) as exchange:
        for key in set(keys):
            exchange.add_key(key, "--no-senders")
        for key, port in zip(keys, PORTS):
            exchange.gateway(key, port, tables=scenes)
        got, published = counted("scenes"), counted("published_scenes")
        eventually(lambda: counted("scenes") > got + 60)
        share = (counted("published_scenes") - published) / (counted("scenes") - got)
    require(share > 0, "neither sends")
    assert share < 0.75


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_slow_sender_that_loses_a_part_of_five_lists_in_a_row_is_not_flagged(tmp_path, trigger):
    """The control sends at 10 Hz, and the trigger at 1 Hz. The truck is in the part that is lost."""
    every = 10 if trigger else 1
    honest = replace(LIAR, name="honest", fields={"format": "sdsm"})
    street = Street([honest, *WITNESSES], [TRUCK, Box("pedestrian", (-60, 0)), *PARKED], seconds=11)

    def parts(report):
        if report["vehicle"] != "honest":
            return [report]
        if tick_of(report) % every:  # A car that does not send would leave the street.
            return []
        return halves(report)[:1 if 50 <= tick_of(report) < 50 + 5 * every else 2]

    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, [part for report in street.reports() for part in parts(report)])
    require(log.between(10) or 10 in log.unsent, "no scene came")
    assert log.flagged == set()


@open_bug("GD2: senders on other roads bear a gateway's clock out only to within 300 ms")
def test_a_small_error_of_its_leaders_clock_stops_no_road_with_one_sender(tmp_path):
    """Its control, with an error of 2 s, is in test_open_gateway_fixes.py."""
    assert scenes_under_a_slow_clock(tmp_path, slow_s=0.2, senders=1)
