"""Alarms that an administrator's receipts fail to raise, or raise falsely."""

import convoy
import pytest
from liars import states
from machines import Machines
from rig import eventually, harborline
from test_after_operators import is_alarmed
from test_old_disks import grow_after_an_image, start_only


@pytest.mark.parametrize("trigger", [False, True])
def test_a_vouch_that_loses_a_listed_flag_raises_the_alarm(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        if trigger:
            cluster.stop("n0")
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        assert states(cluster)["hider-1"] == "confirmed"
        cluster.stop(*cluster.names)
        cluster.start("n0")
        vouch = cluster.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out", check=False)
        assert all(one["leader"] for one in cluster.status()["regions"]), vouch.stdout
        assert "hider-1" in states(cluster) or is_alarmed(cluster) or vouch.returncode != 0


@pytest.mark.parametrize("trigger", [False, True])
def test_one_old_disk_and_a_second_administrator_raise_no_alarm(tmp_path, city, trigger):
    maria = tmp_path / "maria"
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.run("operators add", "maria", "--out", maria)
        image = grow_after_an_image(cluster)
        cluster.settle()
        start_only(cluster, image)
        eventually(lambda: (cluster.machine("n0") / "log").read_text().count("leads, in epoch") >= 12)
        if trigger:
            harborline("status", "--dir", maria, "--wait", 10)
        cluster.start("n1", "n2")
        cluster.settle()
        assert not is_alarmed(cluster)
        harborline("status", "--dir", maria, check=False)
        cluster.run("status", "--wait", 5, check=False)
        assert not is_alarmed(cluster)
