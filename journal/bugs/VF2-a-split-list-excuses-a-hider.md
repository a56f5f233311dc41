# VF2: a hider whose list takes two messages once in 5 s is never flagged

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A single-object liar is down-weighted, and correct reports do not dilute its false ones.

**How it showed.** An SDSM sender leaves a truck out of four reports in five, among four witnesses. It is flagged in 3.2 s, or in 4.5 s if it does so in every other report. If one list in forty takes two messages, neither is flagged in 12 s.

**Cause, from reading.** It came with VC1's fix. For 5 s after a list of two parts, `Parts::join` gives a range of 0 to any list that has fewer objects than a whole one of the last 450 ms. A hider's false lists are just those, so only its true ones are judged. It loses no weight for that excuse either.

**Fix.** Excuses are earned, and no longer last for a time. Each further part of a list earns two, up to eight, and a shrunken list that lacks a part spends one. So they also serve a slow sender, which mends the rest of VC1: at 1 Hz and 10% loss, under 1.5% of lists are judged by a part (tests/v2x/parts_test.cpp).

**Left.** A hider that splits every true list can have two false ones excused for each. Those deny nothing, and an honest sender that loses parts sends the same.

**Test.** `test_a_hider_whose_list_takes_two_messages_now_and_then_is_flagged` in tests/live/test_open_gateway_parts.py.

What is left has an expected failure: tests/live/test_open_converted_hiders.py.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
