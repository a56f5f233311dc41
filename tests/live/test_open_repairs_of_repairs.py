"""What receipts still miss across a vouch, and what a home's wait costs."""

import subprocess
import time

import convoy
import pytest
from liars import catch, states
from machines import Machines
from open_bug import with_control
from test_after_operators import dossier, is_alarmed
from test_lost_dossiers import stand
from test_open_unheard_holders import six_nodes, vouch
from test_open_vouched_forks import REGIONS

PARKED_AFTER_S = 12


def vouch_for_n0_alone(cluster):
    cluster.stop(*cluster.names)
    cluster.start("n0")
    vouch(cluster, "--all-stuck", check=False)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_flag_that_a_reader_still_shows_is_not_lost_in_silence(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        show = [cluster.program, "flags", "show", "hider-1", "--json", "--dir", cluster.dir]
        with subprocess.Popen(show, stdout=subprocess.PIPE, pipesize=4096, bufsize=0) as pager:
            assert pager.stdout.read(1) == b"{"
            if not trigger:
                pager.communicate()
            vouch_for_n0_alone(cluster)
            if trigger:
                pager.communicate()
        cluster.run("status", "--wait", 2, check=False)
        assert is_alarmed(cluster)


@with_control("OJ2: after a vouch, a home holds back the clear of a flag that another region raised since")
def test_a_flag_from_after_the_vouch_can_be_cleared_while_another_region_is_stuck(tmp_path, trigger):
    with six_nodes(tmp_path) as (cluster, cast):
        cluster.stop(*cast.old, *cast.burnt)
        cluster.start(*cast.old)
        served = {f"r{number}" for number in range(REGIONS)} - {cast.passed if trigger else None}
        vouch(cluster, "--region", *served, check=False)
        catch(cluster, [cast.name], east=cast.east[cast.twin])
        assert dossier(cluster, cast.name)["holder"] == cast.twin
        clear = cluster.run("flags clear", f"{cast.name}-1", "--reason", "a dirty lens", check=False)
        assert clear.returncode == 0, clear.stderr


@with_control("OJ3: the receipt for a parked dossier does not count its flag")
def test_a_flag_that_only_its_dossier_showed_is_not_lost_in_silence(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        time.sleep(PARKED_AFTER_S)
        shown = dossier(cluster, "hider")
        assert (shown["holder"], shown["open_flags"]) == ("r1", ["hider-1"])
        if not trigger:
            states(cluster)
        vouch_for_n0_alone(cluster)
        assert is_alarmed(cluster)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_that_was_confirmed_by_its_id_has_no_weight_under_the_alarm(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        convoy.drive_honestly(cluster, 1).finish()  # A region that is only just founded gives no receipt.
        cluster.settle()
        receipts = (cluster.dir / "receipts").read_bytes()
        time.sleep(3)  # Every disk has what they show.
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        (cluster.dir / "receipts").write_bytes(receipts)  # Real vehicles, unlike `drive`, bring none.
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        if not trigger:
            states(cluster)
        vouch_for_n0_alone(cluster)
        assert is_alarmed(cluster)
        stamps = stand(cluster, 200, seconds=2)
        assert all(trust < 0.5 for trust, _ in stamps)
