"""A withdrawn pseudonym stays out."""

import csv
import time

import pytest
from standard_fleet import bind, town, weights_in


@pytest.mark.parametrize("trigger", [False, True])
def test_binding_the_fleets_list_again_revives_no_withdrawn_pseudonym(tmp_path, trigger):
    small = ("--set", "liars=[]", "--set", "traffic.connected=8", "--duration", 3)
    with town(tmp_path, *small) as (cluster, send):
        bind(cluster)
        whole_list = tmp_path / "kit" / "pseudonyms.csv"
        rows = list(csv.DictReader(whole_list.read_text().splitlines()))
        stolen = rows[0]["vehicle"]
        lines = "".join(f"{stolen},{row['pseudonym']},2020-01-01\n"
                        for row in rows if row["vehicle"] == stolen)
        cluster.run("bind", "--csv", "-", "--out", tmp_path, stdin="vehicle,pseudonym,expires\n" + lines)
        if trigger:
            cluster.run("bind", "--csv", whole_list, "--out", tmp_path, check=False)
        time.sleep(1)  # The gateway looks at its files four times a second.
        weighed = set(weights_in(send("udp")))
    if not weighed:
        pytest.fail("no vehicle had weight")
    assert stolen not in weighed
