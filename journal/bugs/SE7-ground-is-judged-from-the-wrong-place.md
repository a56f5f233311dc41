# SE7: an honest sender is flagged for what is hidden from its sensor, on its declared ground

Found by a tester of GA23's fix. It was a regression: the program from before that fix passes.

**Promise.** An honest vehicle is not flagged.

**How it showed.** A roadside unit watches a polygon from a pole across the road from its reference position, and a truck hides a van from that pole. It was flagged in about 3 s. So was a car whose rear sensor, declared at its bumper, has one truck hidden by another.

**Cause, from reading.** `Ground` does not say where each sensor is, and `Survey::view_of` casts shadows from the place of the report. `is_mounted_elsewhere` spares only roadside circles and wedges.

**Fix.** A roadside unit that declares areas answers only for ground that runs unbroken from its reference position. A miss of any vehicle with declared ground must hold from both of its ends.

**Cost.** That undoes a part of GA23's fix: a roadside hider in an area that lies apart goes free again. An honest unit with a far pole sends the same.

**Test.** The two with `is_hidden_from` in their names, in tests/live/test_open_ground_and_marks.py.
