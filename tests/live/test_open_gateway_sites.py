"""Open bugs in how gateways share the publishing."""

import select
import socket
import time

from carried_street import PORT
from exchange import Exchange, page
from network import WiredCluster
from open_bug import with_control
from rig import PROGRAM, eventually


def waiting_at(radio):
    count = 0
    while select.select([radio], [], [], 0)[0]:
        count += bool(radio.recv(2000))
    return count


@with_control("VC9: gateways with one key take turns at a loopback address, though on different machines")
def test_each_of_two_machines_with_one_key_serves_its_own_radio(tmp_path, city, trigger):
    sites = {"n0": PORT + 1, "n1": PORT + 2 - trigger}
    with WiredCluster(tmp_path, city, nodes=3) as cluster, Exchange(cluster) as exchange:
        def radio_at(site):
            with cluster.beside(site):
                radio = exchange.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            radio.bind(("127.0.0.1", sites[site]))
            return radio

        exchange.add_key("city", "--no-senders")
        for site, port in sites.items():
            config = tmp_path / f"{site}.toml"
            config.write_text(f'key = "city.key"\nmetrics = "127.0.0.1:{PORT}"\n[[scenes]]\n'
                              f'udp = "127.0.0.1:{port}"\nformat = "cpm-cdd241"\nsegments = ["road-0"]')
            with cluster.beside(site):
                exchange.start("unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', site,
                               PROGRAM, "gateway", "--config", config)
                eventually(lambda: page(PORT).get("troubles") == [])
        radios = list(map(radio_at, sites))
        time.sleep(5)
        counts = list(map(waiting_at, radios))
    assert sum(counts) > 65, "each should have about 50"
