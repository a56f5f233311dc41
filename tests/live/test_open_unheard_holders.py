"""A home that has gone back is served again before the region that has the real copy of a dossier."""

import itertools
import signal
import time
from contextlib import contextmanager
from types import SimpleNamespace

import convoy
import pytest
from liars import catch, states
from machines import Machines
from rig import read_log
from test_after_operators import dossier
from test_open_vouched_forks import REGIONS, home_of, standing
from trial import forget_rows


@contextmanager
def six_nodes(tmp_path):
    """`home` and `twin` have the same members. The other regions of the cast are on the sixth node too."""
    with Machines(tmp_path, convoy.write_city(tmp_path / "city.geojson", REGIONS), nodes=6) as cluster:
        status = cluster.status()
        members = {one["region"]: set(one["replicas"]) for one in status["regions"]}
        east = {one["region"]: 500 * int(one["segment"][5:]) + 250 for one in status["segments"]}
        home, twin = next((a, b) for a, b in itertools.permutations(members, 2) if members[a] == members[b])
        holder, passed, present = next(
            three
            for three in itertools.permutations([one for one in members if members[one] != members[home]], 3)
            if all(abs(east[a] - east[b]) > 500 for a, b in itertools.combinations((twin, *three), 2))
        )
        name = next(f"bus{number}" for number in itertools.count() if home_of(f"bus{number}") == home)
        old = sorted(members[home] & members[holder] & members[passed] & members[present])[:2]
        assert len(old) == 2
        yield cluster, SimpleNamespace(
            name=name, east=east, old=old, burnt=members[home] - set(old),
            home=home, twin=twin, holder=holder, passed=passed, present=present)


def vouch(cluster, *which, check=True):
    force = ["--force"] if len(cluster.names) > 5 else []  # Too few of the panel are left.
    cluster.run("vouch", *which, *force, "--reason", "three cabinets burnt out", check=check)


@contextmanager
def standing_meanwhile(cluster, name, east):
    drive = standing(cluster, name, east, 120)
    try:
        yield drive
    finally:
        drive.process.send_signal(signal.SIGTERM)
        drive.process.communicate()


@pytest.mark.parametrize("trigger", [False, True])
def test_a_confirmed_liar_has_no_weight_though_its_home_handed_out_another_copy(tmp_path, trigger):
    with six_nodes(tmp_path) as (cluster, cast):
        cluster.stop(*cast.old)
        standing(cluster, cast.name, cast.east[cast.passed], 2).finish()
        catch(cluster, [cast.name], east=cast.east[cast.holder])
        cluster.run("flags confirm", f"{cast.name}-1", "--reason", "on camera")
        cluster.stop(*cast.burnt)
        cluster.start(*cast.old)
        with standing_meanwhile(cluster, cast.name, cast.east[cast.present]) as drive:
            vouch(cluster, "--region", cast.home, cast.present if trigger else cast.holder, check=False)
            vouch(cluster, "--all-stuck")
            time.sleep(4)
        trusts = {one["trust"] for scene in read_log(drive.log)["scene"] for one in scene["vehicles"]}
        assert trusts and states(cluster)[f"{cast.name}-1"] == "confirmed"
        weights = [trust for trust in trusts - {None} if trust >= 0.5]
        assert not weights and dossier(cluster, cast.name)["flags"] == 1


def test_a_liars_old_dossier_has_its_flag_while_the_region_with_its_real_one_stays_stuck(tmp_path):
    with six_nodes(tmp_path) as (cluster, cast):
        standing(cluster, cast.name, cast.east[cast.twin], 5).finish()
        cluster.stop(*cast.old)
        catch(cluster, [cast.name], east=cast.east[cast.holder])
        cluster.run("flags confirm", f"{cast.name}-1", "--reason", "on camera")
        cluster.stop(*cast.burnt)
        forget_rows(cluster)
        cluster.start(*cast.old)
        with standing_meanwhile(cluster, cast.name, cast.east[cast.twin]) as drive:
            vouch(cluster, "--region", cast.home, cast.twin)
            time.sleep(4)
            assert cast.holder not in [one["region"] for one in cluster.status()["regions"] if one["leader"]]
        stamps = [one for scene in read_log(drive.log)["scene"] for one in scene["vehicles"]]
        stamps = {(one["trust"] < 0.5, one["flags"]) for one in stamps if one["trust"] is not None}
        assert stamps == {(True, 1)}


@pytest.mark.parametrize("trigger", [False, True])
def test_no_clear_lands_on_an_earlier_holders_old_copy(tmp_path, trigger):
    with six_nodes(tmp_path) as (cluster, cast):
        flag = f"{cast.name}-1"
        catch(cluster, [cast.name], east=cast.east[cast.twin])
        time.sleep(3)  # Every disk has the flag.
        cluster.stop(*cast.old)
        standing(cluster, cast.name, cast.east[cast.holder], 2).finish()
        cluster.run("flags confirm", flag, "--reason", "on camera")
        cluster.stop(*cast.burnt)
        cluster.start(*cast.old)
        with standing_meanwhile(cluster, cast.name, cast.east[cast.twin]):
            vouch(cluster, "--region", cast.home, cast.twin, *[cast.holder] * (not trigger), check=False)
            cluster.run("flags clear", flag, "--reason", "it looks false", check=False)
            vouch(cluster, "--all-stuck")
            time.sleep(3)
            listed, in_force = states(cluster)[flag], dossier(cluster, cast.name)["flags"]
        assert (listed, in_force) in {("cleared", 0), ("confirmed", 1)}
