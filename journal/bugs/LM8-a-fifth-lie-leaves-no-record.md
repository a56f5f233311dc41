# LM8: after four flags, a lie leaves no record

Found by a tester of 0.7.0.

**How it shows.** A vehicle lists four false people for 4 s, and is flagged for each. It then hides a truck before four witnesses, which raises no flag. It has no weight meanwhile, but an operator who clears the four never learns of the truck. After three flags, the truck gets its own.

**Cause, as read.** `raise_flag` in judge/flags.cpp does nothing while `kMaxFlags` are open.

**Not fixed.**

**Test.** `test_a_lie_after_four_flags_raises_a_flag_of_its_own` in tests/live/test_open_full_tables.py, which is expected to fail. Its control passes.
