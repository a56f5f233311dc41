# VC3: hearsay still verifies a phantom

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** What only one vehicle sees is never verified, and what a sender only heard of is left out.

**How it showed.** One liar invents a person, and two honest senders pass her on under a sensor of type 13. She was verified in 8 scenes, in every run of either of two ways. The relays add that sensor to their descriptions only once they have something to pass on. Or they always describe it, but the gateway heard one other message of each, at the edge of its reach, 6 s before the rest.

**Cause, from reading.** `CpmReader::is_hearsay` takes a sensor that was never described for one of the sender itself. And `Sender::may_pass_on_hearsay` counts the warm-up from `first_listed`, whether or not the sender has been heard since. It is what is left of GA4.

**Fix.** An object that names only sensors which are newer than the last description begins another warm-up, of at most 1.1 s. A long silence uses up none.

**Cost.** A liar can so go unjudged, with no weight, for 1.1 s in 12.

**Test.** `test_hearsay_of_an_undescribed_sensor_verifies_no_phantom` in tests/live/test_open_gateway_lists.py. It has the first way.
