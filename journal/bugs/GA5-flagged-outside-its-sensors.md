# GA5: a sender is flagged for a truck outside all its sensors

**Found** by a tester of gateways. A car with a front and a rear sensor was flagged after 2.2 to 3.6 s.

**Cause.** A report has one sector. The judge takes sightings outside it as proof that the claim is too narrow, though here the gateway had narrowed it.

**Fix.** A gateway says when the sector is only a part of the declared ground, and the judge then does not widen it. The gateway stops saying so while most of the sender's objects lie off all its shapes, so a liar gains nothing by declaring narrow sensors. The bit is in a request's head, where 0.6.0 ignores it.

**Cost.** Such a sender does not answer for misses on its declared ground outside the sector, nor is it a witness against a phantom there. Sending the shapes themselves would mend that, and was not built: 0.6.0 refuses a longer report. A sender that declares itself blind is believed, down to its enrolled least range.

**Test.** `test_a_sender_with_front_and_rear_sensors_does_not_answer_for_its_side` and `Outlook.ASectorIsPartialOnlyIfOtherShapesExplainWhatIsListed`.
