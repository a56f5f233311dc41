# VB16: a publisher whose scenes all come late keeps its turn

Found by a tester of the clients, in 0.6.0.

**Promise.** Each segment's scene goes out ten times a second, and a second gateway rides out the loss of the first. The manual promises a takeover only after silence, so this is a loss of service and
no wrong answer.

**How it showed.** The link from the publishing gateway to the broker slows to 180 ms. The second gateway's is sound. All 60 scenes of six seconds came after their `late_after`, and both gateways
called themselves healthy, in 3 runs of 3. At 20 ms all are in time.

**Cause, from reading.** `Watch` goes by when beats arrive, and not by their age. `Connection::is_keeping_up` lets messages out for 150 ms after each probe, so there is never a silence of 200 ms.

**Fix.** A publisher whose broker has taken over 150 ms for three answers in a row stops its beats, so the other takes over, and calls itself unhealthy.

**Test.** `test_a_gateway_that_is_far_from_its_broker_says_so`.
