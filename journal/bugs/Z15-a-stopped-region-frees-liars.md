# Z15: a stopped region frees a phantom before two witnesses

**Cause.** [A silent region](../one-roll-of-witnesses.md) was taken to hold one sensor of 300 m that had set out since it was last heard. One seconder levels two against one, so such a phantom waited for as long as the outage.

| option | verdict |
| --- | --- |
| drop that sensor | Tried before. Two hiders then get an honest vehicle flagged [across a cut between two leaders](RJ7-doubt-ends-at-90-m.md) |
| give it the longest range heard nearby | Not built. A liar would claim 300 m for itself |
| **ask the silent region's members** | Chosen |

A neighbour already asks those members for their leader, ten times a second. One that has had none for 400 ms now says so, with the longest range among the reports that it could not answer, since
unserved vehicles keep trying every member. That range replaces the 300 m, while no member that answers has a leader. A leader whose lease has ended counts as such a member, and sends no more mail.

**What is left.** With no member in reach, the 300 m stand. And two members on this side can't tell three dead ones from three that serve beyond a cut. There, a long sensor that set out after the cut, and
that neither of the two hears, is not allowed for. Two hiders could then outvote one honest vehicle, further from the boundary than any sensor known there can see. That street sends the same messages as a
liar before two witnesses beside a dead region, so only one of the two can be judged rightly. The second needs one liar, and the first needs two and a coincidence.

**Tests.** `tests/live/test_stopped_region.py`.
