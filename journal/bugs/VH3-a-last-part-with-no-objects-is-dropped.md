# VH3: a sender is flagged for the blind region that its list's last CPM declares

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A perception region of low confidence takes from the ground that a sender answers for, unnumbered CPMs of one date are one list, and honest vehicles are not flagged.

**How it showed.** An honest sender's objects fill one CPM, and its sensors and a blind region follow in a second of the same date. It was flagged for hiding a truck in that region. With them in the first it is not.

**Cause, from reading.** `Parts::is_continued_by` needs a new object, so `translate_cpm` drops the second message as a copy, and the first is judged as a whole list. It is what is left of VF4.

**Fix.** A CPM with regions that its date has not had is a part of the list, and is waited for like any other. A list that has lost that part denies nothing, by the rule in VJ2.
A last CPM with only sensors needs neither, since those are remembered.

**Tests.** `test_a_blind_region_in_a_last_cpm_with_no_objects_excuses_a_miss` in tests/live/test_open_gateway_pacing.py, and `Outlook.ALastPartWithOnlyABlindRegionIsAwaitedAndAListThatLostItDeniesNothing`.
