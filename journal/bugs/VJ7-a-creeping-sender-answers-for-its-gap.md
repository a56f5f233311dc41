# VJ7: a creeping sender with no heading is flagged for the gap between its sensors

Found by a tester of fixes, after 0.6.0. 354ca72d had mended it with VH2, and 769e9cb8 brought it back.

**Promise.** A sender answers for the ground that its sensors' shapes cover and for no other, and honest vehicles are not flagged.

**How it showed.** A CPM sender gives no heading, and describes a front and a rear sensor once a second. It creeps at 1 m/s, or stands with 0.2 m of noise in its fix. It was flagged after 3 s for a truck at its side. Standing exactly still, it is not.

**Cause, from reading.** It may have turned, so `Vista::forget_bearings` leaves it no ground. `reach_of` then takes all that its sightings span, ahead and behind, for its field, and that holds one of its gaps.

**Fix.** Since e1335866 a sender keeps its bearings for a metre of travel, and this no longer shows at 1 to 4.8 m/s, or with that noise. The fallback on the sightings' span is undone too: it could still accuse a faster sender, and VJ1's tests pass without it.

**Test.** `test_a_creeping_sender_with_no_heading_does_not_answer_for_its_side` in tests/live/test_open_creeping_gaps.py.
