# GP8: a webhook that sends an interim answer gets only the first event, for ever

Found by a tester of 0.8.0's clients and connectors.

**Promise.** Each event is delivered at least once.

**How it showed.** A receiver answers `100 Continue` and then `204`. HTTP requires a client to pass over such interim answers, even if it did not ask for them. `events` says "it gave status 100", sends the same event again and again, and never sends the next.

**Cause.** `post` in events/webhook.cpp reads one header, and takes its status for the final one.

**Fix.** It reads on past every status from 100 to 199 but 101, within the same 10 s.

**Test.** `test_a_webhook_may_say_continue_before_it_confirms` in tests/live/test_open_events.py, which fails without the fix.

**Cost.** None.
