# U18: a radio with jitter takes honest vehicles' weight

Found by a tester of 0.4.0.

**How it showed.** With reports that overtake each other, trust was `null` for most of the time, and plain liars went free.

**Cause, from reading.** Admission allows one overtaken report a second, and then takes the weight of those in order too.

**Fix.** An overtaken report is free if it fills a gap among its vehicle's dates. It is charged as before if it is within 40 ms of another's date, or if it keeps alive an object
that no report with votes has had for 250 ms, which is how a lie could be kept from the judge.

**Tests.** `test_a_radio_with_jitter` in tests/live/test_honest_senders.py. A hider over such a radio, and a phantom that is told only in overtaken reports, are in tests/live/test_motion.py.
