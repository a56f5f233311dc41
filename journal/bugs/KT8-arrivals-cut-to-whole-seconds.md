# KT8: arrivals that were rounded down to whole seconds get honest vehicles flagged in a replay

Found by a developer, from a tester's lead.

- **How it showed:** in 20 s of the town with each `arrives` rounded down, `replay` raised 17 flags where it had raised 3, and `check` called promise 3 broken.
- **Cause:** each vehicle's ten reports of a second were played at one instant, and up to a second before they were measured.
- **Fix:** if every `arrives` is a whole second, and most are less than a second before their `t`, those lines are played as if they had none. The rule is for the whole recording,
  since a single such line may come from a fast clock. Arrivals that were rounded up can be true, and are played as given.
- **Cost:** 8 bytes of memory a line.
- **Test:** `test_arrivals_that_were_cut_to_whole_seconds_change_no_scene` in tests/live/test_recording_order.py.
