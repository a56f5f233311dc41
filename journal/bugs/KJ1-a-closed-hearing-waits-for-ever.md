# KJ1: a hearing that closes with a count of waiting witnesses frees a truck's hider for good

Found by a tester of the judge's last fixes. It is new with the fix of [FC5](FC5-a-stall-lets-a-minority-verify-a-phantom.md), from reading.

**The promise.** A vehicle that steadily hides a truck is caught within 3 s, if two independent honest vehicles see the place clearly.

**How it showed.** There is no fault in any node. A truck appears before two exact witnesses, one at 10 Hz and one at 2 Hz, and a third vehicle never lists it.

| the hider's reports | hiders that kept 0.9 for the whole lie, of 11 to 19 s |
| --- | --- |
| gaps of 0.1 and 0.25 s in turn, on three nodes | 5 of 32 |
| even gaps of 0.175 s, on three nodes | none of 32 |
| 10 Hz with a fifth lost, in `replay` | 9 of 80, and 1 of 40 with both witnesses at 10 Hz |
| 10 Hz with none lost, in `replay` | none of 120 |

**Cause,** from reading. `Hearings::end_round` counts a miss that is about to lapse as `waiting`, even the hider's own, and writes that to `Track::yet_to_speak`. It then erases the hearing, since all knew and under three see the object.
Nothing sets the count again while the track lives. The miss's `margin` is then 2 − 0 − 1 − 1, and `must_wait` holds the run for ever. A hearing that closes should leave a count of zero.

**To repeat.** Park the witnesses at (16.6, 7) and (-14.4, 10.9), and the hider at (-22, -3). All list each other and cars at (20, -20) and (-8, 32). The witnesses add a truck at (0, 0) after 5 s. Try eight phases of their reports.

**Fix.** A hearing that closes leaves a count of zero.

**Test.** `HearingTest.OneThatHasClosedHoldsNoHidersRunBack` in tests/region/hearing_test.cpp. Four of its 40 seeds failed without the fix. The tester's script passes.
