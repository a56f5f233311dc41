# VF8: a gateway that misses messages frees a thinned hider, though the other passes on every one

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A message that goes to two gateways counts once, and a liar is down-weighted within 3 s.

**How it showed.** Five thinned senders send every message to two gateways. The second gets all of them, 150 or 250 ms late. With the first gateway deaf, a hider is flagged in 2.6 s. When the first hears all but 30% at random, that took 11 s, and the truck kept falling back to unverified. When it misses every third message of the hider, or the witnesses' listings, there was no flag in 9 s. Whole lists are caught in time. Unlike in GW2, every message reaches the leader within its 500 ms.

**Cause, from reading.** The first gateway's next report overtakes the copy. `Visitor::admit` then gives `kShowOnly`, so a listing that a thinned sender will not repeat for a second never becomes a standing sighting.

**Fix.** What an overtaken report of a thinned sender lists becomes a standing sighting of its next view, aged from its own date. So it votes, and is judged.

**Left.** Neighbouring regions are still only shown it.

**Test.** `test_a_gateway_that_misses_what_the_other_passes_on_frees_no_hider` in tests/live/test_open_gateway_senders.py.
