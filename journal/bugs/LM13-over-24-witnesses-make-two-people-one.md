# LM13: over 24 witnesses make two people one

Found by a tester of 0.7.0.

**How it shows.** Two people stand 1.1 m apart, and each is listed by one queue of 13 honest cars. Unmarked scenes have one person. With 12 cars in each queue they have both.

**Cause, as read.** tracker/parties.cpp looks for two parties among a track's witnesses only if there are at most `kMostParted`.

**Not fixed.**

**Test.** `test_two_people_who_are_each_listed_by_one_queue_stay_two` in tests/live/test_open_full_tables.py, which is expected to fail. Its control passes.
