# VF3: hearsay verifies a phantom, if its sensor was described before and then left out

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** What only one vehicle sees is never verified, and what a sender only heard of is left out.

**How it showed.** As in VC3, two honest senders describe their sensor of type 13 only while they have something to pass on. This time they have done so once before. One liar's phantom person, whom they pass on, was verified in 8 scenes, until their next description. If they always describe it, she is in none.

**Cause, from reading.** `CpmReader::read_sensors` replaces `relaying_` with each description, but `settled_` only grows. So a sensor that the last description left out is neither hearsay nor new, and passes for the sender's own with no warm-up. It is what is left of VC3.

**Fix.** A sensor stays a relay until a description gives it another type.

**Test.** `test_hearsay_of_an_undescribed_sensor_verifies_no_phantom` in tests/live/test_open_gateway_lists.py.
