# DC4: one damaged entry drops all that 0.6.0 wrote after it

Found by a tester of SA4's fix. It is a regression: 0.6.0 sets a log with such damage aside.

**Promise.** A damaged store is moved to `damaged-TIME` (docs/architecture.md). No failure clears a flag.

**How it showed.** A node ran this release, and went back to 0.6.0, under which a flag was raised and confirmed. Six bytes of the last entry from before the way back were then damaged.
This release opened the store as sound, set nothing aside, and listed no flag.

**Control.** With this release throughout, the same damage has the store set aside.

**Cause.** The chain ends at a sealed entry. `believed_among` in `node/log_chain.cpp` then takes only sealed entries for signs of a later one, and 0.6.0 seals nothing.
From the code, damage to 0.6.0's first entry does the same. It lasts until the log turns, or this release writes to it again.

**Test.** `test_damage_from_before_the_way_back_is_noticed` in `tests/live/test_odd_records.py`.

**Fix.** An unsealed entry within reach of the chain's end also counts as a sign of damage if an earlier release was the last to open the store. The label's journal mode tells that, since 0.6.0 always sets it. Counting such entries always would let a sender who guesses the serial have a sound store set aside.
