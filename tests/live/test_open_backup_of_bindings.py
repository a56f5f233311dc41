"""An open bug of a backup that replaces an earlier one."""

import json

from open_bug import with_control
from rig import harborline
from test_binding import add, bind


@with_control("OF6: a backup that lacks the bindings replaces their last copy")
def test_a_backup_spares_the_last_copy_of_a_ledger_that_is_lost(trio, tmp_path, trigger):
    add(trio, "city", "v0,cpm-cdd241\n")
    bind(trio, "v0,0123456789abcdef,2200-01-01\n")
    trio.run("backup", "--out", tmp_path / "nightly")
    if trigger:
        (trio.dir / "pseudonyms.db").unlink()
    trio.run("backup", "--out", tmp_path / "nightly", check=False)
    checks = [harborline("backup", "--check", file, "--json").stdout for file in tmp_path.glob("nightly*")]
    assert max(json.loads(check)["ledger_entries"] for check in checks) == 1
