# RH7: a handoff forgets that a list leaves senders out

Found by an independent tester of the core. It takes no fault and no liar, and breaks promise 5 (D3, B13). It is what is left of NA8.

**How it showed.** A car leaves connected vehicles out of its lists, as ETSI allows, and has shown that by lacking two at once. It then follows a connected truck, and is not blamed for it. After it has crossed a boundary, or its region has changed leader, it is flagged for hiding that truck within 3 s.

**Cause.** `omits_senders` is in `Engine::Resident`, which is kept beside the dossier and goes with neither a handoff nor a takeover. A vehicle crosses a boundary about every 20 s.

**Fix.** The dossier has the rule, in an added field, until the vehicle lists a sender. That it has listed one is still known to one leader alone. Storing that too would let one mistaken match end the excuse for good.

**Cost.** A list that has shown the rule, and never lists a sender, keeps its excuse from region to region.

**Tests.** The two of tests/live/test_open_forgetful_leaders.py on a list that never has a sender, one for each way.
