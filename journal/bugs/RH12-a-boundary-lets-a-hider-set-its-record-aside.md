# RH12: a boundary lets a hider set its own record aside again

Found by an independent tester of the core. It takes no fault, and breaks promise 5 (B9, B13). It is JE4, through RF5's fix.

**How it showed.** A car hides a person at 36 m, and for 0.7 s in every 9 sends blank reports from 9 m aside. In one region it is flagged in 2.3 s. With a boundary between it and its witnesses, it is not flagged in 25 s. Three real nodes and `replay` agree.

**Cause,** from reading. A voice's `Word` carries `troubled_rounds` and not `lacks_only`. So a foreign witness's trouble spoils the calm of the very vehicle that caused it.

**Fix.** A word's postscript, which also carries its say on the sun (RH2), names that vehicle.

**Test.** `test_a_hider_cannot_set_its_own_record_aside_beyond_a_boundary` in tests/live/test_open_jumping_hider.py.
