"""The ledger is read from a cluster in which a deposed leader still answers the operator."""

import json
import subprocess
import time
from contextlib import ExitStack, nullcontext

import convoy
from network import VEHICLES, WiredCluster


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


def test_a_served_regions_evidence_is_shown_while_its_old_leader_is_cut_off(tmp_path, city, cut=True):
    roads = json.loads(city.read_text())
    for region, road in enumerate(reversed(roads["features"])):
        road["properties"]["harborline_region"] = region
    roads["features"].reverse()  # So that the last node leads road-0.
    city.write_text(json.dumps(roads))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        leader = cluster.segment("road-0")["leader"]
        with cluster.split([leader], cluster.others(leader)) if cut else nullcontext():
            time.sleep(1)
            convoy.catch_liars(cluster)
            cluster.run("flags list")
            shown = cluster.run("flags show", "hider-1", check=False)
    assert shown.returncode == 0, shown.stderr
