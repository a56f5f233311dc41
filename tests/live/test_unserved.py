"""`status` doesn't call a region served while its vehicles get nothing from it."""

import convoy
from liars import assert_no_weight_for
from open_bug import with_control
from promises import is_fresh
from restarts import epochs, outrun_old_disks, restart
from rig import Cluster
from trial import copy_disk, forget_rows, swap_disk


def drive(cluster, name):
    """What status says in the midst of a drive, and how many of its reports got a fresh scene."""
    folder = cluster.dir.parent
    run = cluster.drive(convoy.write_reports(folder / f"{name}.jsonl", (0, 4)), folder / f"{name}.log")
    run.wait_until(3)
    text, regions = cluster.run("status").stdout, cluster.status()["regions"]
    return text, [region["served"] for region in regions], sum(map(is_fresh, run.finish()["delivery"]))


def test_a_region_whose_frames_went_back_with_every_disk_is_not_called_served(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3) as cluster:
        copies = {node: copy_disk(cluster, node) for node in cluster.names}
        outrun_old_disks(cluster)
        lost_epoch = min(epochs(cluster))
        text, served, fresh = drive(cluster, "before")
        assert fresh > 0 and all(served) and "Not served" not in text
        cluster.run("down")
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
        restart(cluster)
        text, served, fresh = drive(cluster, "after")
        assert max(epochs(cluster)) < lost_epoch
        assert fresh == 0
        assert text.startswith(f"{sum(served)} of {len(served)} regions are served") and not all(served)
        assert "Not served" in text and ".frames" in text


@with_control("Z7: disks that all go back look sound, if no operator has looked since they were copied")
def test_flags_that_were_lost_with_every_disk_come_back(trio, trigger):
    copies = {node: copy_disk(trio, node) for node in trio.names}
    convoy.catch_liars(trio)
    trio.run("flags list")
    trio.run("down")
    if trigger:
        forget_rows(trio)
    for node, copy in copies.items():
        swap_disk(trio, node, copy)
    trio.run("up", check=False)
    assert_no_weight_for(trio)
