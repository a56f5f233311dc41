"""On one-core nodes, spares front for a crowded junction's vehicles, while they and the members fail."""

import json
import os
import re
import time
from contextlib import suppress

from rig import DIRECT, Cluster, eventually, harborline, read_log
from test_fronts import two_fronts
from trial import CALM_S, Trial, end, pause, simulated


class OneCoreCluster(Cluster):
    """Its nodes start on one core, and so take themselves for small machines. Then they may use any."""

    def run(self, command, *arguments, **options):
        if command not in ("up", "nodes restart"):
            return super().run(command, *arguments, **options)
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {min(cores)})
        try:
            result = super().run(command, *arguments, **options)
        finally:
            os.sched_setaffinity(0, cores)
        for node in self.names:
            for thread in os.listdir(f"/proc/{self.pid(node)}/task"):
                with suppress(ProcessLookupError):  # It was drawing the areas.
                    os.sched_setaffinity(int(thread), cores)
        return result


def busiest_receivers(cluster):
    """The nodes that get over a quarter of the vehicles' datagrams."""
    addresses = {node["node"]: node["metrics"] for node in cluster.status()["nodes"]}

    def counts():
        pages = {node: DIRECT.open(f"http://{at}/metrics").read() for node, at in addresses.items()}
        pattern = rb"^harborline_datagrams_received_total (\d+)"
        return {node: int(re.search(pattern, page, re.MULTILINE)[1]) for node, page in pages.items()}

    before = counts()
    time.sleep(0.3)
    received = {node: count - before[node] for node, count in counts().items()}
    return {node for node, count in received.items() if count > sum(received.values()) / 4}


def liars_that_end_with_no_weight(traffic, truth, log):
    """In a replay, where nothing fails."""
    harborline("replay", "--city", traffic.city, "--reports", traffic.reports, "--out", log)
    steps = [json.loads(line) for line in truth.read_text().splitlines()]
    liars = {one["vehicle"] for step in steps for one in step.get("joined", ()) if one["liar"]}
    since = steps[0]["t"] + traffic.seconds - CALM_S
    last = [scene for scene in read_log(log)["scene"] if scene["t"] > since]
    return liars - {one["vehicle"] for scene in last for one in scene["vehicles"] if one["trust"] is not None}


def test_promises_hold_while_a_crowds_leader_and_fronts_fail(tmp_path):
    junction = simulated(tmp_path, "intersection", seconds=16, seed=1, connected=180)
    with OneCoreCluster(tmp_path, junction.city, nodes=6) as cluster:
        cluster.settle()
        members = cluster.status()["regions"][0]["replicas"][:3]
        with Trial(cluster, junction) as trial:
            # The first count may span the move from the leader to the fronts, so the next one is judged.
            eventually(lambda: len(busiest_receivers(cluster)) == 2, timeout=5)
            fronts = eventually(lambda: two_fronts(busiest_receivers(cluster), members), timeout=0)
            pause(cluster, members[0], seconds=0.5)
            time.sleep(0.5)
            pause(cluster, min(fronts), seconds=0.5)
            time.sleep(0.5)
            end(cluster, members[1], max(fronts))
            time.sleep(1)
            cluster.run("up")
            end(cluster, *members[:2])
            time.sleep(1.5)
            cluster.run("up")
        trial.assert_safe()
        trial.assert_healed()


def test_no_liar_is_left_with_neither_weight_nor_flag(tmp_path):
    """Here a motorcycle moves the van beside it."""
    truth = tmp_path / "truth.jsonl"
    junction = simulated(tmp_path, "intersection", seconds=16, seed=1, connected=180, truth=truth, spare_s=0)
    assert not liars_that_end_with_no_weight(junction, truth, tmp_path / "calm.jsonl")
