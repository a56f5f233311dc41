# VB12: one misdated message shuts its sender out for 10 s

Found by a tester of the clients, in 0.6.0.

**Promise.** An object is never silently dropped. The manual says only that a message dated over 500 ms from the present is refused.

**How it showed.** One message of an honest sender is dated 18 s ahead, as a receiver that has yet to learn the leap seconds would date it. A person whom only it sees was then in no scene, and none
was marked, in 3 runs of 3. In a longer run, 99 rightly dated messages were refused. `status --gateway` does name the sender.

**Cause, from reading.** `Shard::check_date` sets `distrusted_until` on a single date. That is meant, against a fast clock's delayed messages, but no document says so, and a run of right dates that
follow on from the earlier ones does not end it.

**Fix.** After a single date that is ahead, only messages that are dated near it or later are distrusted. A second such date brings the old rule.

**Test.** `test_one_misdated_message_costs_no_others` in tests/live/test_translation.py.
