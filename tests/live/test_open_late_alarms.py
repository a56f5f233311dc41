"""An alarm that comes after the vouch, from another directory's receipts."""

import convoy
from machines import Machines
from open_bug import with_control
from rig import harborline
from test_after_operators import is_alarmed
from test_lost_dossiers import stand
from test_open_repairs_of_repairs import vouch_for_n0_alone


@with_control("OJ5: a directory that has no receipt from the liar's home raises no alarm there")
def test_a_liar_has_no_weight_under_the_alarm_of_a_new_administrator(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--role", "administrator", "--out", maria)
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        harborline("flags", "confirm", "hider-1", "--reason", "on camera", "--dir", maria)
        if not trigger:
            harborline("flags", "list", "--dir", maria)
        vouch_for_n0_alone(cluster)
        harborline("status", "--wait", 2, "--dir", maria, check=False)
        assert is_alarmed(cluster)
        stamps = stand(cluster, 200, seconds=2)
        assert all(trust < 0.5 for trust, _ in stamps)
