# KA7: `vouch` now and then misses a region that lost records

Found by an independent tester of keys and roles.

**How it showed.** Six nodes were started from copies, and `vouch --all-stuck` followed the last at once. In 2 attempts of 10, `backup` then refused a region.

**Cause.** The command acted on the first survey in which every region was led, while the last node's newer copy was about to raise the alarm. Nor did it check that a loss had really been accepted.

**Fix.** It waits up to 10 s until each region has either been stuck for 2 s, or is served with no replica catching up, and gives a silent or new node time to speak. It then waits until the alarm is gone,
and asks again if the leader has changed. So a region that is only changing its leader is no longer taken for stuck, just because another is.

**Test.** `test_a_vouch_waits_for_a_node_that_is_starting_to_show_that_records_were_lost` in `tests/live/test_vouching.py`.
