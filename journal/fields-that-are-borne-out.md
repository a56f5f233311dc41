# Saying which fields are borne out

**The problem** (Q9, with [RJ3](bugs/RJ3-the-first-heading-stays.md) and [J53](bugs/J53-a-fast-car-shown-standing.md)). `verified` covered a whole object, though its size, class, heading or velocity might be one vehicle's word or a guess.
Where four honest cars gave no size, one liar shrank a verified truck from its class's 10 m to 5 m, and could not be flagged. RJ3 and J53 each have two worlds with the same reports, so no value is right for both. A scene had to be able to say so.

## Where the bits come from

| option | why, or why not |
| --- | --- |
| The tally's counts of agreeing votes, which cost nothing | Not built. Each vote is compared with the others' mean, widely. Two at 10 m and two at 16.5 m can all agree with 13 m, which nobody gave |
| **Compare each witness's account with what the scene shows, once a round** | Exact, and it doesn't matter how the value was found. The judge [counts the same accounts](count-both-sides-of-a-false-account.md) |

Only a verified object has bits, so two colluders get none, and neither does a degraded scene or one that lacks witnesses.

## The box

Scenes have a box of their own, and the tracker and the judge keep theirs, so that a safe, large guess casts no larger shadow. It is each side's upper median. The mean is kept where it is central, since a median jumps more from frame to frame.

- The mean of three that agree was tried alone first. One liar at 13.5 m took two honest 16 m to 15.2.
- A liar that came first had its box verified for one scene, between the others' arrival and the round's end. Raising that box to its class's when the scene was cut left a false height of 30 m there.
  An object is now verified only once a round has ended with two witnesses. The share of covered objects that are verified is the same on all four generators.
- A box that only ever grows was not built. One liar's 20 m, or honest noise, would stay for good.

One vehicle can still make a box larger, up to what suits its class, with no bit. An object with no class had no such bound at first, and a tester made a verified wall of 1,500 m from one. It now has a truck's.

## The wire

The high byte of the witnesses' column is ignored by every released library, and would have carried the bits in deltas for almost nothing. But a client that was written from the protocol's page reads that column whole, so clients ask.
The request's flags were full, so the byte that said whether a scene is acknowledged became flags too. The bits follow the sigmas, after a zero that no sigma can be, at half a byte an object. The feed has them in a field of its own, which older tools skip.

`hl_options` can't grow, since programs of 0.5.0 pass it with whatever their padding holds. So C has `hl_open_asking`.

## Tests that changed

RJ3's and J53's expected failures asked for the true value where two worlds send the same reports. They now ask that no false value is borne out.
tests/live/test_fields.py has the rest, and tests/live/test_borne_out_clients.py has clients in three languages, and 0.5.0's library, on a running cluster.
