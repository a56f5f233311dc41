# VF5: the only witness of a person behind a long tram is flagged

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** Honest vehicles are not flagged, and nobody is flagged for how a train is listed.

**How it showed.** Four honest vehicles send CPMs round a standing tram of 32 or 44 m. One sees a person behind the tram's end, whom the tram hides from the other three. It was flagged for a phantom at 2.8 s. With a tram of 24 m it is not, nor in a `replay` of the same reports with the long tram. With SDSMs and a train of 100 m, a sender was flagged likewise.

**Cause, from reading.** A CPM's dimension ends at 255, which means `outOfRange`: over 25.4 m. `metres` in v2x/cpm_detection.cpp reads that as exactly 25.5 m, so the others seem to look past the tram's end. An SDSM's length ends at 40.95 m, and is taken at its word too.

**Fix.** A length at the format's ceiling is taken to mean "at least". Its sender then answers for no ground that the rest may hide (v2x/long_objects.cpp). The first form had no end to that, which caused VF15.

**Cost.** A hider beside such a tram answers for nothing on its far side. Scenes still show the tram at 25.5 m.

**Test.** `test_the_witness_of_a_person_behind_a_long_tram_is_not_flagged` in tests/live/test_open_gateway_parts.py.
