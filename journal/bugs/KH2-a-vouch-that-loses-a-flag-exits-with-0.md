# KH2: a vouch that loses a flag says "served again", and exits with 0

What the fix of RG3 left, reproduced by keys4.

**How it showed.** The only disk that is left lacks a flag which the directory has listed. `vouch` says "served again" and exits with 0, though the region is now under the alarm and its vehicles have no weight.

**Cause.** It looked for lost commits only in regions that had the alarm before.

**Fix.** It surveys the regions once more at its end, and says which have lost records. It then exits with 1, unless a region had no copy at all, where the alarm is what was asked for.

**Test.** `test_a_vouch_that_loses_a_listed_flag_says_so_and_fails`, in `tests/live/test_words_under_the_alarm.py`, failed without the fix.
