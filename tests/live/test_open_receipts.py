"""Losses that an administrator's receipts show, and that raise no alarm."""

import convoy
from liars import states
from machines import Machines
from open_bug import with_control
from test_after_operators import is_alarmed


@with_control("RG3: any vouch voids the receipts, even one for a disk that lacks flags which they cover")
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
