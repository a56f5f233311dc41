"""Open bugs of the operator's commands."""

import time

import convoy
from liars import states
from network import VEHICLES, WiredCluster
from open_bug import with_control
from rig import harborline


@with_control("XO1: a node that missed a revocation takes the revoked operator's vouch, and the rest follow")
def test_a_revoked_operator_rolls_no_region_back(tmp_path, city, trigger):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--out", maria)
        if not trigger:
            cluster.run("revoke", "--operator", "maria")
        with cluster.split(["n2"], ["n0", "n1", VEHICLES]):
            if trigger:
                cluster.run("revoke", "--operator", "maria")
            convoy.catch_liars(cluster)
            cluster.run("flags confirm", "hider-1", "--reason", "on camera")
            with cluster.beside("n2"):
                harborline("vouch", "--dir", maria, "--all-stuck", "--reason", "looks stuck", check=False)
        cluster.run("status", "--wait", 15, check=False)
        time.sleep(2)
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "open"}
