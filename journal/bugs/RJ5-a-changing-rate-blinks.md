# RJ5: what a sender of changing rate sees blinks out of unmarked scenes

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of TC4 and TC5.

**The promise.** An object with too few witnesses is never silently dropped. Senders at 1 to 5 Hz are understood.

**How it showed.** One vehicle sees a pedestrian, and its reports are 0.2 s and 1 s apart by turns. There is no fault. 56 of 166 fresh, unmarked scenes lack her. With gaps
of 0.5 s and 1 s, 36 do. It also shows once when a sender slows from 10 Hz to 1 Hz, and now and then at 1 Hz on a radio with 0.4 s of jitter. It shows in every run
of `replay`.

**Control.** At a steady 1 Hz, with fewer reports, every scene has her.

**Cause,** from reading the code. `Tracker::locate` lets sightings stand for the sender's latest gap (`next_within`). After a short gap they lapse before a long one ends,
and `is_shown` then keeps the track for only 300 or 600 ms.

**Fix.** Sightings stand for the longest gap of the sender's last 10 s (`Cadence`), and a thinned sender's for 1.1 s. A gap in the scenes lasts for the longest that has recurred.

A sender that has kept to 10 Hz and then waits a second looks, until its next report, like one that has stopped. So when its votes lapse, what it alone saw stays in scenes until 1.26 s after its last report,
unless two witnesses see the place empty (`await_next_report`). **The cost** is a second of unverified objects, with a growing age, behind each vehicle that stops.
`test_what_a_sender_sees_outlasts_its_first_slowdown` shows both.

**Tests.** `SlowSender.ThoughItsRateChanges`, and `test_what_a_sender_of_changing_rate_sees_stays_in_the_scene` in tests/live/test_thinned_senders.py.
With both parts of the fix taken out, all three fail, though `ThoughItsRateChanges` only for a whole list. Without `await_next_report` alone, the test of the first slowdown fails.
Without the longest gap alone, none does, since the other part keeps the object in scenes too.
