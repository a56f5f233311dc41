# GW2: a broker's loss frames a thinned sender

**How it showed.** One thinned sender lost 0.3 s of each second before the gateway, always with its listing of a truck, and was flagged as a hider. Standard messages have no sequence numbers,
so a hider that withholds those messages sends the same. The right answer for both is no flag and no weight.

**The method.** The town was simulated for 60 s with every list thinned, 50 hiders and 70 honest vehicles. Reports were deleted from the recording, and `replay` was made to take every sender as carried.
"In step" deletes the same 0.3 s of each second from one sender in four. These are seeds 9101 and 9102:

| option | accused of 140, in step | honest time with no weight, at 4% and 15% loss | hiders flagged in 3 s, at 4% and 15% loss |
| --- | --- | --- | --- |
| as it was | 22 | 0.5%, 1.6% | 45, 41 of 48 |
| every gap is a gateway's plea of loss | 1 | 67%, 94% | 18, 0 |
| a gap is such a plea once a run of misses has 0.05 of a conviction | 1 | 2.3%, 18% | 41, 22 |
| once it has 0.3, which is the second tier (commit "Try taking a gap in a carried list…") | 2 | 0.6%, 2.2% | 43, 24 |
| once it has 0.6 | 3 | 0.5%, 1.7% | 45, 26 |
| **in the second tier the run waits, and the weight goes at once** | 2 | 0.7%, 2.9% | 44, 24 |

A plea costs weight only after 2 s of excuses, which a hider would gain. The chosen form needs no account of debts. A run is proven once the list has gone 1.15 s with no gap, and no later gap stops it.

Seeds 9103 to 9105 were run afterwards, before and after:

| loss | accused of 210 | honest time with no weight | hiders flagged in 3 s |
| --- | --- | --- | --- |
| 4% of all | 0, 0 | 0.4%, 0.5% | 69, 67 of 70 |
| 15% of all | 1, 0 | 1.5%, 3.0% | 66, 42 of 69 |
| 40% of one in four | 8, 0 | 2.6%, 4.6% | 66 of 69, 51 of 70 |
| in step | 31, 2 | 3.6%, 7.2% | 57 of 59, 53 of 70 |

**Wrong guesses.**

- I expected no hider to have weight after the moment at which it used to be flagged. At 15% loss nearly half had some, for up to 3 s, since weight came back while a proven run went on from 0.3 to 1.
  It now stays away until the run has ended. The tables are from before that change. With it, on seeds 9106 and 9107, 3 hiders of 56 had some, for up to 2.1 s.
  Of 47, 43 were flagged within 3 s at 4% loss and 21 at 15%, where 46 and 43 had been. With loss in step none of 140 was accused, where 22 had been.
- The first test asked that a hider with gaps lose its weight within 3 s. In that junction one with no gap takes 3.4 s, so the test now compares the two. Gaps gain it at most 0.5 s.

**Left.** A hider on a path that goes on losing is without weight, and is flagged late or never. Four honest vehicles of 350 were still accused with loss in step, against one with 4% loss. They were not traced.
Native senders resend, and are judged as before (J51).

**Tests.** tests/fusion/gateway_loss_test.cpp, and `test_messages_that_never_reach_the_gateway_frame_nobody`.

What is left has an expected failure: `ACarriedHiderWhoseMessagesAreLost.IsFlaggedAsSoonAsAnother`.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
