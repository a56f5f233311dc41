"""At a junction of 280 vehicles on one-core nodes, the fronts fail, alone and together with the leader."""

import os
import re
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from itertools import cycle
from pathlib import Path

import promises
import pytest
from cores import reserved_cores
from network import VEHICLES, WiredCluster
from rig import eventually
from test_campaign import COUNT, FIRST, Nemesis
from trial import Trial, end, paused, simulated, swap_disk

VEHICLE_COUNT = 280
FAULT_S = 1.5
# A fault that is ridden out, and not only waited out, has stopped costing scenes by then.
RIDDEN_OUT_S = 0.7


class SmallMachines(WiredCluster):
    """Each node has one core, to which no other cluster's node is tied."""

    def __enter__(self) -> "SmallMachines":
        with ExitStack() as closer:
            self._cores = closer.enter_context(reserved_cores())
            super().__enter__()
            self._reservation = closer.pop_all()
        return self

    def __exit__(self, *failure: object) -> None:
        with self._reservation:
            super().__exit__(*failure)

    def start_missing(self) -> None:
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {self._cores[-1]})
        try:
            super().start_missing()
        finally:
            os.sched_setaffinity(0, cores)
        for node, core in zip(self.names, cycle(self._cores)):
            for thread in os.listdir(f"/proc/{self.pid(node)}/task"):
                with suppress(ProcessLookupError):  # Its node may be stopping.
                    os.sched_setaffinity(int(thread), {core})

    def fronts(self) -> list[str]:
        """The nodes whose networks take in over a quarter of all datagrams."""

        def received(node: str) -> int:
            counters = Path(f"/proc/{self.pid(node)}/net/snmp").read_text()
            return int(re.search(r"^Udp: (\d+)", counters, re.MULTILINE)[1])

        before = {node: received(node) for node in self.names}
        time.sleep(0.3)
        counts = {node: received(node) - before[node] for node in self.names}
        return [node for node in self.names if counts[node] > sum(counts.values()) / 4]


def two_fronts(busiest: Collection[str], members: list[str]) -> Collection[str] | None:
    return busiest if len(busiest) == 2 and set(busiest).isdisjoint(members) else None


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


@pytest.mark.parametrize("fault", FAULTS)
def test_the_crowd_is_served_while_its_fronts_are(tmp_path: Path, fault: str) -> None:
    junction = simulated(tmp_path, "intersection", seconds=24, seed=2, connected=VEHICLE_COUNT, spare_s=0)
    with SmallMachines(tmp_path, junction.city, nodes=6) as cluster:
        members = cluster.status()["regions"][0]["replicas"][:3]
        struck = {}
        with Trial(cluster, junction) as trial:
            trial.at(2)
            fronts = eventually(lambda: two_fronts(cluster.fronts(), members), timeout=0)
            for turn, (count, with_leader) in enumerate([(1, False), (2, False), (1, True), (2, True)]):
                trial.at(3 + 4.5 * turn)
                leader = eventually(lambda: cluster.status()["regions"][0]["leader"], timeout=0.5)
                with FAULTS[fault](cluster, fronts[:count] + [leader] * with_leader):
                    struck[f"{count} of the fronts" + " and the leader" * with_leader] = trial.drive.elapsed()
                    time.sleep(FAULT_S)
    shares, unjudged = {}, 0
    for victims, at in struck.items():
        due = trial.between(trial.record.deliveries, at + RIDDEN_OUT_S, at + FAULT_S)
        fresh = trial.record.stalls.verdicts(due, promises.is_fresh)
        unjudged += 1 - len(fresh) / len(due)
        if fresh:
            shares[victims] = round(sum(fresh) / len(fresh), 3)
    print(shares)
    trial.assert_safe()
    trial.assert_healed()
    assert unjudged < len(struck) / 2 and min(shares.values()) > 0.9, shares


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
