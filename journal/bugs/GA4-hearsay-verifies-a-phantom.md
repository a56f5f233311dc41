# GA4: newcomers' hearsay verifies a phantom

**Found** by a tester of gateways. One liar and two honest relays gave 7 or 8 scenes with a verified phantom.

**Cause.** Only a sender's description of its sensors shows which objects it has merely heard of. The gateway waited for that only in its own first second.

**Fix.** Each sender now has its own warm-up, in which it is carried as an unbound sender. Its objects then show, and verify nothing. Dropping its messages, as the gateway's warm-up did, would have left objects out with no mark.

**Cost.** A sender that describes no sensors, as Orange's Python does not, is first judged 1.1 s later, or 5.5 s if its objects name sensors.

**Test.** `AShard.GivesANewcomerNoWeightUntilItDescribesItsSensors`.
