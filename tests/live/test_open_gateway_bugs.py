"""Known issues of the gateway."""

import json
import socket
import time

import pytest
from exchange import Exchange, page
from open_bug import with_control
from rig import Cluster
from square import PARKED, TRUCK, WITNESSES
from street import Street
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
