"""`diagnose` on a capture of standard messages."""

import json

from rig import harborline
from square import PERSON, WITNESSES
from street import Street


def test_senders_that_are_garbled_have_the_wrong_dictionary_or_omit_something_are_named(tmp_path):
    def senders(*rows):
        (tmp_path / "senders.csv").write_text("\n".join(["name,ids,format,length", *rows]))
        return "--senders", tmp_path / "senders.csv"

    rows = [f"v{index},{index},cpm-cdd241,4.5" for index in range(4)]
    reports = "\n".join(map(json.dumps, Street(WITNESSES, [PERSON], seconds=3).reports()))
    sent = harborline("convert", *senders(*rows), "--reports", "-", "--out", "-", stdin=reports).stdout
    capture = [one | {"hex": one["hex"][:40]} if one["hex"].startswith("020e00000000") else one
               for one in map(json.loads, sent.splitlines())]

    enrolled = senders(rows[0], "v1,1,cpm-cdd211,4.5", "v2,2,cpm-cdd241,", rows[3])
    done = harborline("diagnose", *enrolled, "--messages", "-", "--json", check=False,
                      stdin="\n".join(map(json.dumps, capture)))
    faults = {fault["vehicle"]: fault["fault"] for fault in json.loads(done.stdout)["faults"]}
    assert done.returncode == 1 and set(faults) == {"v0", "v1", "v2"}
    assert "30 messages refused" in faults["v0"] and "cpm-cdd241" in faults["v1"] and "length" in faults["v2"]
