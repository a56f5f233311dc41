# J51: a thinned sender on a lossy link is flagged

Found by a tester of 0.4.0.

**How it showed.** One report in ten was lost, and it was flagged for hiding.

**Cause, from reading.** A sighting lapses even if the report that renewed it never came, and the accounts for lies in pieces add those seconds up.

**Fix.** None yet.

**Test.** `test_a_thinned_sender_on_a_lossy_link` in `tests/live/test_open_honest.py`, expected to fail.
