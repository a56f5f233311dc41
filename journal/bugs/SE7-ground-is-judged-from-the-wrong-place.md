# SE7: an honest sender is flagged for what is hidden from its sensor, on its declared ground

Found by a tester of GA23's fix. It is open, and a regression: the program from before that fix passes.

**Promise.** An honest vehicle is not flagged.

**How it showed.** A roadside unit watches a polygon from a pole across the road from its reference position, and a truck hides a van from that pole. It was flagged in about 3 s. So was a car whose rear sensor, declared at its bumper, has one truck hidden by another.

**Cause, from reading.** `Ground` does not say where each sensor is, and `Survey::view_of` casts shadows from the place of the report. `is_mounted_elsewhere` spares only roadside circles and wedges.

**Test.** The two with `is_hidden_from` in their names, in tests/live/test_open_ground_and_marks.py, expected to fail.
