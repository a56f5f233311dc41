"""At a junction of 280 vehicles on one-core nodes, the fronts fail, alone and together with the leader."""

import os
import re
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import promises
import pytest
from convoy import START
from network import VEHICLES, WiredCluster
from rig import eventually
from test_campaign import COUNT, FIRST, Nemesis
from trial import Trial, end, paused, simulated, swap_disk

VEHICLE_COUNT = 280
FAULT_S = 1.5
# A fault that is ridden out, and not only waited out, has stopped costing scenes by then.
RIDDEN_OUT_S = 0.7


class SmallMachines(WiredCluster):
    """Each node has one core."""

    def start_missing(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, {cores[os.getpid() % len(cores)]})
        try:
            super().start_missing()
        finally:
            os.sched_setaffinity(0, cores)
        for index, node in enumerate(self.names):
            for thread in os.listdir(f"/proc/{self.pid(node)}/task"):
                with suppress(ProcessLookupError):  # Its node may be stopping.
                    os.sched_setaffinity(int(thread), {cores[(os.getpid() + index) % len(cores)]})

    def fronts(self) -> list[str]:
        """The nodes whose networks take in over a quarter of all datagrams."""

        def received(node: str) -> int:
            counters = Path(f"/proc/{self.pid(node)}/net/snmp").read_text()
            return int(re.search(r"^Udp: (\d+)", counters, re.MULTILINE)[1])

        before = {node: received(node) for node in self.names}
        time.sleep(0.3)
        counts = {node: received(node) - before[node] for node in self.names}
        return [node for node in self.names if counts[node] > sum(counts.values()) / 4]


@contextmanager
def dead(cluster: WiredCluster, nodes: list[str], blank: bool = False) -> Iterator[None]:
    end(cluster, *nodes)
    if blank:
        for node in nodes:
            swap_disk(cluster, node)
    yield
    cluster.start_missing()


FAULTS: dict[str, Callable[[WiredCluster, list[str]], AbstractContextManager]] = {
    "killed": dead,
    "blanked": lambda cluster, nodes: dead(cluster, nodes, blank=True),
    "paused": lambda cluster, nodes: paused(cluster, *nodes),
    "cut off": lambda cluster, nodes: cluster.split(nodes, [*cluster.others(*nodes), VEHICLES]),
    "cut from the nodes": lambda cluster, nodes: cluster.split(nodes, cluster.others(*nodes)),
    "cut from the vehicles": lambda cluster, nodes: cluster.split(nodes, [VEHICLES]),
    "deaf to the nodes": lambda cluster, nodes: cluster.deafened(
        dict.fromkeys(nodes, cluster.others(*nodes))
    ),
    "unheard by the nodes": lambda cluster, nodes: cluster.deafened(
        dict.fromkeys(cluster.others(*nodes), nodes)
    ),
    "unheard by the vehicles": lambda cluster, nodes: cluster.deafened({VEHICLES: nodes}),
}


def fresh_share(record: promises.Record, since: float, until: float) -> float:
    due = [one for one in record.deliveries if since < one["t"] - START < until]
    return sum(map(promises.is_fresh, due)) / len(due)


@pytest.mark.parametrize("fault", FAULTS)
def test_the_crowd_is_served_while_its_fronts_are(tmp_path: Path, fault: str) -> None:
    junction = simulated(tmp_path, "intersection", seconds=24, seed=2, connected=VEHICLE_COUNT)
    with SmallMachines(tmp_path, junction.city, nodes=6) as cluster:
        members = cluster.status()["regions"][0]["replicas"][:3]
        struck = {}
        with Trial(cluster, junction) as trial:
            trial.at(2)
            fronts = cluster.fronts()
            assert len(fronts) == 2 and set(fronts).isdisjoint(members)
            for turn, (count, with_leader) in enumerate([(1, False), (2, False), (1, True), (2, True)]):
                trial.at(3 + 4.5 * turn)
                leader = eventually(lambda: cluster.status()["regions"][0]["leader"], timeout=0.5)
                with FAULTS[fault](cluster, fronts[:count] + [leader] * with_leader):
                    struck[f"{count} of the fronts" + " and the leader" * with_leader] = trial.drive.elapsed()
                    time.sleep(FAULT_S)
    origin = trial.record.reports[0]["t"] - START
    shares = {
        victims: round(fresh_share(trial.record, origin + at + RIDDEN_OUT_S, origin + at + FAULT_S), 3)
        for victims, at in struck.items()
    }
    print(shares)
    trial.assert_safe()
    trial.assert_healed()
    assert min(shares.values()) > 0.9, shares


@pytest.mark.parametrize("seed", range(FIRST, FIRST + max(1, COUNT // 3)))
def test_random_faults_around_a_crowd_break_no_promise(tmp_path: Path, seed: int) -> None:
    seconds = 30
    junction = simulated(tmp_path, "intersection", seconds, seed, connected=VEHICLE_COUNT)
    with SmallMachines(tmp_path, junction.city, nodes=5 + seed % 3) as cluster:
        with Trial(cluster, junction) as trial:
            trial.at(2)
            nemesis = Nemesis(cluster, seed)
            while trial.drive.elapsed() < seconds - 8:
                nemesis.strike()
            nemesis.heal()
    trial.assert_safe()
    trial.assert_healed()
