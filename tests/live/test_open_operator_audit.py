"""Open bugs of the audit. Each has a page in journal/."""

import subprocess
import time
from contextlib import ExitStack, nullcontext

import convoy
import pytest
from network import VEHICLES, WiredCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TO8: a deposed leader's answer passes as sure")
def test_an_audit_that_exits_with_0_has_every_flag(tmp_path, city, flaps=True):
    """One node is cut off from its peers. The operator's link misses one of the others, and then the last."""
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        deposed = cluster.segment("road-0")["leader"]
        with cluster.split([deposed], cluster.others(deposed)):
            time.sleep(1)
            convoy.catch_liars(cluster)
            cluster.run("flags confirm", "hider-1", "--reason", "on camera")
            heir = cluster.segment("road-0")["leader"]
            [third] = cluster.others(deposed, heir)
            with ExitStack() as mend_first:
                mend_first.enter_context(cluster.deafened({VEHICLES: [third]}))
                command = [cluster.program, "audit", "--dir", cluster.dir, "--timeout", "10"]
                audit = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
                time.sleep(1)
                with cluster.deafened({heir: [VEHICLES]}) if flaps else nullcontext():
                    time.sleep(1)
                    mend_first.close()
                    export = audit.communicate()[0]
    assert audit.returncode != 0 or "on camera" in export, export
