# AU6: a hider that shortens its range goes free

Found by a tester of 0.7.0.

**How it shows.** A vehicle that has claimed 80 m drops a truck a little over 20 m ahead, and claims a range that ends just short of it. It keeps a trust of 0.9, though the cars beside it still see that far. If it goes on claiming 80 m, it is caught.

**Cause, as read.** A vehicle answers only for the range that it claims, or for its enrolled `min_range_m`, which is 0 by default. Enrolling one closes the gap. A dirty sensor would send the same reports.

**Not fixed.**

**Test.** `test_a_hider_that_shortens_its_range_is_caught` in tests/live/test_open_excused_liars.py, which is expected to fail. Its control passes.
