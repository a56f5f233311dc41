"""What this release has done before `upgrade` must hold after the way back to the last one."""

import json

import pytest
from releases import released
from rig import PROGRAM, Cluster


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_last_releases_bind_revives_no_pseudonym_that_was_given_an_end(tmp_path, city, trigger):
    old = released()

    def enter(command, column, time):
        rows = f"vehicle,pseudonym,{column}\nbus,9f3c0a77d2e41b05,{time}\n"
        return json.loads(cluster.run(command, "--csv", "-", "--out", tmp_path, "--json", stdin=rows).stdout)

    with Cluster(tmp_path, city, nodes=1, program=old) as cluster:
        cluster.run("enrol", "bus", "--out", tmp_path)
        enter("bind", "expires", "2099-01-01")
        cluster.program = PROGRAM
        assert enter("withdraw", "ends", "2098-01-01" if trigger else "")["withdrawn"] == 1
        cluster.program = old
        again = enter("bind", "expires", "2099-01-01")
    assert again["changed"] == 0
