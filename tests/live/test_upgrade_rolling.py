"""The steps of docs/upgrading.md, to the program of tests/next, whose links and stores are laid out anew."""

import json
import shutil
import signal
import subprocess

import pytest
from platoons import Platoons
from rig import PROGRAM, eventually, harborline
from supervised import NEXT, STAYS_DOWN, Supervised
from trial import Trial, flagged_vehicles


def give_zones(cluster, count):
    cluster.run("nodes zone", *(f"{node}=z{index % count}" for index, node in enumerate(cluster.names)))
    cluster.settle()
    cluster.await_preferred_leaders()


def on_next(cluster):
    return {node["node"] for node in cluster.status()["nodes"] if node.get("formats") == [5, 7]}


def stored_anew(cluster):
    files = {node: (cluster.folder(node) / "data").iterdir() for node in cluster.names}
    return {node for node, each in files.items() if any(b"FORMAT 7" in file.read_bytes() for file in each)}


def restart_with_a_crash(cluster):
    """The victim shares a region with a node that is down just then, and restarts last itself."""
    cluster.await_preferred_leaders()
    first, status = cluster.names[0], cluster.status()
    last_zone = status["zones"][-1]["nodes"]
    peers = [region["replicas"] for region in status["regions"] if first in region["replicas"]]
    victim = min((nodes.index(node), node) for nodes in peers for node in nodes if node in last_zone)[1]
    exits = len(cluster.exits[first])
    with subprocess.Popen([cluster.program, "nodes", "restart", "--dir", cluster.dir]) as command:
        eventually(lambda: len(cluster.exits[first]) > exits)
        cluster.kill(victim)
    assert command.returncode == 0 and -signal.SIGKILL in cluster.exits[victim]


def go_on_halfway_back_and_on_again(cluster):
    everyone, half = set(cluster.names), cluster.names[: len(cluster.names) // 2]
    cluster.program = NEXT
    cluster.install(NEXT)
    cluster.run("nodes restart", "--zone", "z0")
    assert on_next(cluster) == set(cluster.status()["zones"][0]["nodes"])
    cluster.run("nodes restart")
    assert on_next(cluster) == everyone

    cluster.install(PROGRAM, *half)
    cluster.run("nodes restart", *half)
    assert on_next(cluster) == everyone - set(half)
    refusal = cluster.run("upgrade", check=False)
    assert refusal.returncode == 2 and all(f"{node} (speaks 5 to 6)" in refusal.stderr for node in half)

    cluster.install(NEXT)
    restart_with_a_crash(cluster)
    assert cluster.status()["format"] == 6 and not stored_anew(cluster)
    assert "`harborline upgrade` raises it" in cluster.run("status").stdout
    cluster.run("upgrade")
    assert cluster.status()["format"] == 7
    eventually(lambda: stored_anew(cluster) == everyone)


def test_a_cluster_goes_to_the_next_format_under_load(tmp_path):
    traffic = Platoons(tmp_path, seconds=38, count=3, speed=4)
    with Supervised(tmp_path, traffic.city, nodes=6) as cluster:
        give_zones(cluster, 3)
        cluster.program = NEXT
        with Trial(cluster, traffic) as trial:
            go_on_halfway_back_and_on_again(cluster)
            print(f"upgraded after {trial.drive.elapsed():.1f} s")
        trial.assert_promises_kept()
        trial.assert_every_liar_caught()
        assert trial.fresh_share() >= 0.999
        assert trial.record.longest_gap() <= 0.5

        cluster.kill(*cluster.names)
        cluster.settle()
        assert flagged_vehicles(cluster) == {lie.vehicle for lie in traffic.lies}
        assert not list(tmp_path.glob("*/nodes/*/data/damaged-*"))
        assert "format_raised" in cluster.run("audit").stdout


@pytest.fixture
def ready(tmp_path, city):
    """Every node runs the next program, and n0's machine has a backup from before that."""
    with Supervised(tmp_path, city, nodes=3) as cluster:
        cluster.switch_off("n0")
        shutil.copytree(cluster.machine("n0"), tmp_path / "backup")
        cluster.install(NEXT)
        cluster.start("n0")
        cluster.run("nodes restart", "n1", "n2")
        cluster.program = NEXT
        yield cluster


def test_the_format_is_raised_only_by_a_new_command_that_every_node_answers(ready):
    assert "install its release here" in harborline("upgrade", "--dir", ready.dir, check=False).stderr
    ready.switch_off("n1")
    assert "n1 (no answer)" in ready.run("upgrade", check=False).stderr
    ready.install(NEXT)
    ready.start("n1")
    ready.settle()
    assert [json.loads(ready.run("upgrade", "--json").stdout)["raised"] for _ in range(2)] == [True, False]
    assert "format 7 is in force" in harborline("status", "--dir", ready.dir, check=False).stderr


def test_an_old_program_stays_down_even_on_a_machine_restored_from_before(ready, tmp_path):
    def assert_refused(times):
        eventually(lambda: ready.exits["n0"].count(STAYS_DOWN) == times)
        assert "format 7 is in force in this cluster, and this program speaks 5 to 6" in ready.log("n0")

    ready.run("upgrade")
    ready.install(PROGRAM, "n0")
    halted = ready.run("nodes restart", "--timeout", 3, check=False)
    assert halted.returncode == 2 and "n0 n1 n2" in halted.stderr and ready.exits["n1"] == [0]
    assert_refused(1)

    shutil.rmtree(ready.machine("n0"))
    shutil.copytree(tmp_path / "backup", ready.machine("n0"))
    ready.start("n0")
    assert_refused(2)

    ready.install(NEXT)
    ready.start("n0")
    ready.settle()
