"""The console's overview does not wait behind the list of flags. See journal/bugs/EO2-*.md."""

import json
import time
import urllib.request

import convoy
from browser import console
from network import VEHICLES, WiredCluster, shell
from rig import DIRECT, eventually


def overview(address):
    root, token = address.split("#")
    request = urllib.request.Request(f"{root}api/overview", headers={"Authorization": f"Bearer {token}"})
    return json.load(DIRECT.open(request))


def stall_long_answers(cluster):
    """A connection to the operator stops for good at its first full packet."""
    with cluster.beside(VEHICLES):
        shell("nft 'add table ip narrow; add chain ip narrow in { type filter hook input priority 0; };"
              "add rule ip narrow in iifname switch ip protocol tcp meta length > 7000 drop'")


def use_large_packets(cluster):
    """So that short answers never fill one, even if several are sent together."""
    for name in cluster.names:
        shell(f"ip link set {name} mtu 9000")
        with cluster.beside(name):
            shell("ip link set cable mtu 9000")
    shell("ip link set switch mtu 9000")


def test_regions_stay_healthy_while_a_long_list_of_flags_is_on_its_way(tmp_path, city):
    def hold(reason):
        cluster.run("flags hold", "--open", "--reason", reason)

    def healthy_for_s():
        nonlocal since
        if any(region["health"] != "healthy" for region in overview(address)["regions"]):
            since = time.monotonic()
        return time.monotonic() - since

    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        use_large_packets(cluster)
        reports = convoy.write_reports(tmp_path / "sent.jsonl", (0, 9))
        cluster.drive(reports, tmp_path / "log.jsonl").process.communicate()
        for turn in range(20):
            hold(f"{turn} " + "x" * 1900)
        stall_long_answers(cluster)
        with console(cluster.dir) as address:
            since = time.monotonic()
            eventually(lambda: healthy_for_s() > 7, timeout=60)
