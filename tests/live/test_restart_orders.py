"""`nodes restart` takes away no more than the cluster can spare, and leaves no node down."""

import subprocess

from rig import harborline
from supervised import Supervised


def test_two_commands_take_their_nodes_down_in_turn(tmp_path, city):
    def times_of(node, words):
        return [line.split()[0] for line in cluster.log(node).splitlines() if words in line]

    with Supervised(tmp_path, city, nodes=3) as cluster:
        for _ in range(3):
            restart = [cluster.program, "nodes", "restart", "--dir", cluster.dir]
            commands = [subprocess.Popen([*restart, node]) for node in ("n0", "n1")]
            assert [command.wait() for command in commands] == [0, 0]
            first, second = sorted(
                (times_of(node, "has asked for a restart")[-1], times_of(node, "serving at")[-1])
                for node in ("n0", "n1")
            )
            assert first[1] < second[0]


def test_a_drained_node_that_is_off_is_left_out(tmp_path, city):
    with Supervised(tmp_path, city, nodes=4) as cluster:
        cluster.run("nodes drain", "n1")
        cluster.settle()
        cluster.switch_off("n1")
        assert "leaving out n1" in cluster.run("nodes restart", "--timeout", 30).stderr
        assert [cluster.exits[node] for node in ("n0", "n2", "n3")] == [[0]] * 3


def test_a_node_that_nothing_would_start_again_refuses_to_stop(trio, tmp_path):
    trio.run("operators add", "maria", "--role", "administrator", "--out", tmp_path / "maria")
    refused = harborline("nodes", "restart", "--dir", tmp_path / "maria", "--timeout", 20, check=False)
    assert refused.returncode == 2 and "where `up` started it" in refused.stderr
    assert {entry["state"] for entry in trio.status()["nodes"]} == {"up"}
