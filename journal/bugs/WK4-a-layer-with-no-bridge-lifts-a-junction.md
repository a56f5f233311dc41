# WK4: a `layer` with no bridge lifts a junction

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A road has `layer=1` and no `bridge`, and shares a node with a side street. At that junction, a car that hides a truck or invents a person before four witnesses is not flagged. Without the tag it is flagged in 2.3 s.

**Cause, from reading 0.7.0.** Levels are joined only at the ends of ways, so the two roads count as stacked.

**Fix.** It is not fixed.

**Test.** `test_a_liar_is_caught_where_a_road_with_a_layer_shares_a_node_with_another` in tests/live/test_open_misread_fields.py, which is expected to fail.
