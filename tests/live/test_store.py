"""What real nodes write to their disks, and what they keep in memory."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import convoy
import pytest
from rig import PROGRAM, Cluster, eventually
from trial import flagged_vehicles

# Only at full size do they outweigh the freed memory that a node keeps. That takes a minute, and 1 GB.
FULL_SIZE = "HARBORLINE_SLOW" in os.environ
DEPARTED = 500_000 if FULL_SIZE else 20_000
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def kernel_count(cluster, node, file, name):
    text = Path(f"/proc/{cluster.pid(node)}/{file}").read_text()
    return int(re.search(rf"^{name}:\s*(\d+)", text, re.M)[1])


@pytest.mark.parametrize("stands", [False, True])
def test_repeated_power_cuts_keep_no_liar_free(tmp_path, city, monkeypatch, stands):
    """No life of the cluster hears half of the lying that a flag takes."""
    monkeypatch.setattr(convoy, "LIES", (3.0, 17.0))
    if stands:  # Where the lies begin, so that the phantom's place stays in sight.
        monkeypatch.setattr(convoy, "centre", lambda second, place=convoy.centre(3): place)
        monkeypatch.setattr(convoy, "SPEED", 0)
    with Cluster(tmp_path, city, nodes=3) as cluster:
        drive = cluster.drive(convoy.write_reports(tmp_path / "lies.jsonl", (1, 17)), tmp_path / "lies.log")
        drive.wait_until(2)
        while drive.process.poll() is None:
            time.sleep(1)
            for node in cluster.names:
                cluster.signal(node, signal.SIGSTOP)
            cluster.kill(*cluster.names)
            cluster.run("up")
        drive.process.communicate()
        liars = {"hider", "inventor"}
        assert (liars if stands else {"hider"}) <= flagged_vehicles(cluster) <= liars


def test_a_round_costs_a_node_one_page_and_its_metric_says_so(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3) as cluster:
        address = cluster.node("n0")["metrics"]

        def counts():
            page = DIRECT.open(f"http://{address}/metrics").read().decode()
            said = float(re.search(r"^harborline_disk_written_bytes_total\S* (\S+)", page, re.M)[1])
            return said, kernel_count(cluster, "n0", "io", "write_bytes")

        began, before = time.monotonic(), counts()[1]
        convoy.drive_honestly(cluster, seconds=5).finish()
        rounds = 10 * (time.monotonic() - began)
        assert counts()[1] - before < 2 * 4096 * rounds
        eventually(lambda: len(set(counts())) == 1)


def test_departed_vehicles_cost_little_memory_and_reach_a_member_with_a_new_disk(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3) as cluster:

        def resident():
            return [1024 * kernel_count(cluster, node, "status", "VmRSS") for node in cluster.names]

        def is_small():
            grown = [now - then for now, then in zip(resident(), before)]
            print("bytes a departed vehicle:", [size // DEPARTED for size in grown])
            return max(grown) < 200 * DEPARTED

        def version_of(number):
            return json.loads(cluster.run("dossier", f"gone-{number}", "--json").stdout)["version"]

        before, regions = resident(), len(cluster.status()["regions"])
        cluster.run("down")
        tool = Path(PROGRAM).with_name("park_many")
        fillers = [
            subprocess.Popen([tool, cluster.folder(node) / "data", str(regions), str(DEPARTED)])
            for node in cluster.names
        ]
        assert [filler.wait() for filler in fillers] == [0, 0, 0]
        cluster.run("up")
        # In the end, every copy has come from another member.
        for node in cluster.names:
            cluster.settle()
            cluster.kill(node)
            shutil.rmtree(cluster.folder(node) / "data")
            cluster.run("up")
        cluster.settle()
        assert all(version_of(number) == number for number in range(1, DEPARTED, DEPARTED // 10))
        if FULL_SIZE:
            eventually(is_small)
    shutil.rmtree(cluster.dir)
