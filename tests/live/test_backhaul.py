"""The nodes share a backhaul of 1.5 times what they use, and it goes out. Vehicles have another link.

HARBORLINE_SLOW adds a larger city and a long outage.
"""

import os
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from network import Namespace, shell
from promises import is_fresh
from precedence import start_urgently
from rig import PROGRAM, ROOT, Cluster, harborline
from trial import Trial

HEADROOM = 1.5
OUT_AT_S = 7
HEALS_WITHIN_S = 5
WATCHED_S = 3
UNLIMITED = 10e9
SLOW = pytest.mark.skipif(not os.environ.get("HARBORLINE_SLOW"), reason="set HARBORLINE_SLOW")


class Backhaul:
    """The loopback of the nodes' network."""

    def __init__(self, space):
        self._space = space

    def carried_bits(self):
        with self._space.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        return 8 * int(next(line for line in lines if line.split()[0] == "lo:").split()[1])

    def limit(self, bits_per_second):
        self._shape(f"rate {bits_per_second:.0f}bit burst 32k latency 100ms")

    def cut(self):
        self._shape("rate 8bit burst 1600 limit 1")

    def _shape(self, bucket):
        with self._space.entered():
            shell(f"tc qdisc replace dev lo root tbf {bucket}")


@contextmanager
def cluster_behind_a_backhaul(folder, city, nodes):
    with ExitStack() as closer:
        street, cabinets = Namespace(closer), Namespace(closer)
        closer.enter_context(street.entered())
        shell(
            f"ip link add name radio type veth peer name uplink netns {cabinets.path};"
            "ip address add 192.0.2.2/24 dev radio; ip link set radio up; ip link set lo up"
        )
        cluster = Cluster(folder, city, nodes)
        listing = folder / "nodes.txt"
        listing.write_text("".join(f"n{index} 192.0.2.1:{7400 + index}\n" for index in range(nodes)))
        cluster.run("init", "--city", city, "--nodes-file", listing)
        with cabinets.entered():
            shell("ip address add 192.0.2.1/24 dev uplink; ip link set uplink up; ip link set lo mtu 1500 up")
            for name in cluster.names:
                log = closer.enter_context(open(cluster.folder(name) / "log", "w"))
                command = [PROGRAM, "node", "--dir", cluster.dir, "--name", name]
                node = closer.enter_context(start_urgently(command, stderr=log))
                closer.callback(node.kill)
        cluster.settle()
        yield cluster, Backhaul(cabinets)


def traffic_of(folder, columns, vehicles, seconds):
    traffic = SimpleNamespace(city=folder / "city.geojson", reports=folder / "reports.jsonl", seconds=seconds)
    harborline(
        *("simulate", "--scenario", ROOT / "scenarios" / "harborline.toml", "--seed", 5),
        *("--set", f"city={{columns={columns},rows=2}}"),
        *("--set", f"traffic={{connected={vehicles},unconnected={vehicles // 3}}}"),
        *("--set", "hot_spot={connected=0,unconnected=0,pedestrians=0}"),
        *("--duration", seconds, "--city", traffic.city, "--reports", traffic.reports),
    )
    return traffic


def usual_bandwidth(folder, traffic, nodes, since_s):
    """Of the same recording with no fault, while it is watched. It grows as the vehicles' records do."""
    folder.mkdir()
    with cluster_behind_a_backhaul(folder, traffic.city, nodes) as (cluster, backhaul):
        with Trial(cluster, traffic) as trial:
            trial.at(since_s)
            before = backhaul.carried_bits()
            trial.at(since_s + WATCHED_S)
            return (backhaul.carried_bits() - before) / WATCHED_S


@pytest.mark.parametrize("follows_traffic", [True, False], ids=["growing", "fixed"])
@pytest.mark.parametrize(
    "nodes, columns, vehicles, outage_s",
    [(8, 2, 120, 2), pytest.param(24, 3, 400, 30, marks=SLOW)],
)
def test_scenes_are_fresh_again_soon_after_an_outage(
    tmp_path, nodes, columns, vehicles, outage_s, follows_traffic
):
    back_s = OUT_AT_S + outage_s
    watched_from_s = back_s + HEALS_WITHIN_S
    watched_until_s = watched_from_s + WATCHED_S
    # `check` gives no verdict unless most reports were answered.
    traffic = traffic_of(tmp_path, columns, vehicles, max(watched_until_s, 2 * (outage_s + HEALS_WITHIN_S)))
    usual = usual_bandwidth(tmp_path / "calm", traffic, nodes, watched_from_s) if follows_traffic else None
    with cluster_behind_a_backhaul(tmp_path, traffic.city, nodes) as (cluster, backhaul):
        with Trial(cluster, traffic) as trial:
            trial.at(3)
            before = backhaul.carried_bits()
            trial.at(6)
            bandwidth = HEADROOM * (backhaul.carried_bits() - before) / 3
            trial.at(OUT_AT_S)
            backhaul.cut()
            cut_s = trial.drive.elapsed()
            trial.at(back_s)
            backhaul.limit(bandwidth)
            trial.at(back_s + HEALS_WITHIN_S)
            if follows_traffic:
                backhaul.limit(HEADROOM * usual)
            if traffic.seconds > watched_until_s:
                trial.at(watched_until_s)
                backhaul.limit(UNLIMITED)
    trial.assert_safe()
    recovering = [trial.fresh_share(second, second + 1) for second in range(back_s, watched_from_s)]
    print(*(f"{share:.1%}" for share in recovering))
    out = trial.between(trial.record.deliveries, cut_s + 0.5, back_s - 0.5)
    assert not any(map(is_fresh, out)), "the backhaul was not out"
    assert max(recovering) >= 0.99, "it needed more bandwidth"
    trial.assert_healed_within(watched_until_s)
    assert trial.fresh_share(watched_from_s, watched_until_s) >= 0.99
