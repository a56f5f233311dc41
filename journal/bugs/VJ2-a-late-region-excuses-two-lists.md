# VJ2: a CPM with only regions keeps the next two lists from denying anything

Found by a tester of fixes, after 0.6.0. It is a regression of d3244591, the fix of VH3.

**Promise.** A hider is down-weighted within 3 s, and a phantom that most witnesses miss is not verified.

**How it showed.** A sender follows some of its lists with a CPM of the same date, which has only a small blind region far off. Nothing is lost. If that is each third list, a steady hider took 6 to 7 s, at 1 to 10 Hz.
At 2 Hz with one such CPM a second it took 4 s, and at 10 Hz 2.8 s. All took about 2.2 s before.
Before four such honest witnesses, three colluders' phantom was verified in 26 of 79 scenes, and nobody was flagged. Before that commit it never was, and all three were flagged in 2.7 s.

**Cause, from reading.** The CPM earns two excuses. `Parts::may_lack_a_part` spends them on the next two lists, since `whole_had_regions_` holds, and `deny_nothing` voids all of their ground, and not only that of the last regions.

**Fix.** A part with no objects earns no excuse. One list is excused for lacking it, and only after four in a row have had it. So at most one list in five denies nothing, and a sender that loses that part twice within five lists is judged by the second as it stands.

**Tests.** Two in tests/live/test_open_gateway_regions.py.

**Test of what is left.** `test_a_sender_that_loses_its_blind_region_twice_in_five_lists_is_not_flagged` in tests/live/test_open_remainders.py is expected to fail. An honest sender that keeps losing two in five is flagged for a truck in its blind region.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
