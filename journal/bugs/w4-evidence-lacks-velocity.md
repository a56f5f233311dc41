# W4: the evidence for a false velocity showed no disagreement

Found by a tester of 0.4.0.

**How it showed.** A liar gave a parked truck 12 m/s. Its claim and its witnesses' account were the same in every field.

**Cause.** A sighting in the evidence had no velocity.

**Fix.** It has one, where one was given. `flags show` and the page print it. Evidence that was stored before has none.

**Test.** `test_the_evidence_of_a_false_velocity_shows_both_speeds` in `tests/live/test_console_page.py`.
