"""Open bugs of a restore that knows less than the cluster did."""

from client_kit import enrol
from machines import is_served, is_served_with_library_of
from open_bug import with_control
from releases import released
from test_backup import back_up
from test_open_operators_tools import restore_afresh


def test_the_last_releases_library_is_served_after_a_restore_with_its_old_file(trio, tmp_path):
    old = released()
    key = enrol(trio, tmp_path)
    restore_afresh(trio, back_up(trio)[0])
    assert is_served_with_library_of(old, key, reports=50)


@with_control("OA2: notices name only the first 32 nodes from after the backup")
def test_a_vehicle_is_served_however_many_nodes_were_replaced_since_the_backup(trio, tmp_path, trigger):
    backup, _ = back_up(trio)
    trio.run("down")
    for node in trio.names * (13 if trigger else 10):
        trio.run("nodes replace", node, "--force")
    key = enrol(trio, tmp_path)
    restore_afresh(trio, backup)
    assert is_served(key, reports=300)


@with_control("a restore that nothing tells of the last one uses its frame numbers and ids again")
def test_a_vehicle_is_served_after_a_restore_that_has_forgotten_the_last(trio, tmp_path, trigger):
    backup, _ = back_up(trio)
    restore_afresh(trio, backup)
    key = enrol(trio, tmp_path)
    if trigger:
        (tmp_path / "backup.restored").unlink()
    restore_afresh(trio, backup)
    assert is_served(key, reports=150)
