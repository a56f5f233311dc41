"""What an operator's commands say while a region lacks records."""

import json

import convoy
from machines import Machines
from rig import eventually
from test_receipts import accept_the_loss, copy_disks, lacks_commits, put_back


def test_a_list_of_flags_does_not_pass_for_whole_until_the_loss_is_accepted(trio):
    copies = copy_disks(trio, trio.names)
    convoy.catch_liars(trio)
    assert "Incomplete" not in trio.run("flags list").stdout
    put_back(trio, copies)
    eventually(lambda: lacks_commits(trio))
    trio.run("status", "--wait", 2, check=False)
    for words in (["flags list"], ["flags list", "--by", "make"], ["flags hold", "--open", "--reason", "x"]):
        done = trio.run(*words, check=False)
        assert done.returncode == 1 and "Incomplete: records were lost in r0" in done.stdout
    assert "r0" in json.loads(trio.run("flags list", "--json", check=False).stdout)["lost_records"]
    accept_the_loss(trio)
    trio.run("flags list")


def test_a_vouch_that_loses_a_listed_flag_says_so_and_fails(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        cluster.run("flags list")
        cluster.stop(*cluster.names)
        cluster.start("n0")
        vouch = cluster.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out", check=False)
        assert vouch.returncode == 1 and "r0: served again, but it has lost records" in vouch.stdout
        assert lacks_commits(cluster)
        accept_the_loss(cluster)
        assert not lacks_commits(cluster)
