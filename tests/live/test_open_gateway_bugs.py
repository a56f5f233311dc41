"""Known issues of the gateway."""

import json
import shutil
import socket
import time

import pytest
from exchange import Exchange, page
from open_bug import open_bug, with_control
from rig import ROOT, Cluster, harborline
from square import PARKED, TRUCK, WITNESSES
from street import Street
from test_binding import add, bind
from test_gateway_faults import PORT, messages, thinned, write_files


@with_control("GW2: a gateway can't see that some senders' messages were lost, while others' arrive")
def test_messages_that_never_reach_the_gateway_frame_nobody(tmp_path, trigger):
    street = Street([thinned(WITNESSES[0]), *WITNESSES[1:]], [TRUCK, *PARKED], seconds=11)
    write_files(tmp_path, street)
    with (Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        exchange.add_key("city", "--senders", tmp_path / "senders.csv", "--independent")
        exchange.gateway("city", PORT)
        start = time.time() + 2
        for at, message in messages(tmp_path, street, start):
            time.sleep(max(0, at - time.time()))
            station = int.from_bytes(message[2:6], "big")
            if trigger and station != 0 or at < start + 1.9 or (at - start + 0.02) % 1 > 0.3:
                air.sendto(message, ("127.0.0.1", PORT))
        if page(PORT)["answered"] == 0:
            pytest.fail("no report was answered")
        assert json.loads(cluster.run("flags list", "--json").stdout)["flags"] == []


@open_bug("GW3: a gateway has only its own disk's word on its bindings")
def test_a_restored_gateway_takes_no_withdrawn_pseudonym(trio, tmp_path):
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 1)
    harborline("simulate", *scenario, "--kit", tmp_path / "kit")
    add(trio, "depot", "bus,sdsm,,,\n")
    bind(trio, "bus,9f3c0a77d2e41b05,2099-01-01T00:00:00Z\n")
    shutil.copytree(tmp_path / "keys", tmp_path / "restored")
    bind(trio, "bus,9f3c0a77d2e41b05,2020-01-01T00:00:00Z\n")
    with Exchange(trio) as exchange:
        exchange.gateway("restored/depot", PORT, 'roots = ["kit/root.cert"]', healthy=False)
        time.sleep(2)
        assert page(PORT)["bindings"] == 0
