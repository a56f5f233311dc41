# KC5: after the radio is out for 1 to 2 s, honest thinned senders refute real cars and people

Found by a tester of the core, on 80c963b. It takes no liar and no fault of a node.

**The promise.** A fault may delay answers, but never makes one wrong. `refuted` needs two witnesses that miss the object in clear view, and a driver may ignore what is refuted. Thinned lists are understood.

**How it showed.** 24 convoys of six honest vehicles with exact sensors brake and pull away, past parked cars and people. All are enrolled as `thinned`, and follow ETSI's rules at 10 Hz. Three times, no report arrives for a while.
Once reports are back, real objects that everyone sees are shown only as `refuted`, for 0.1 to 0.4 s, in fresh scenes that are neither degraded nor truncated. Most are cars, and about one in twenty is a person. Nobody is flagged.

| each outage | real objects refuted |
| --- | --- |
| 0.5 s | one truck |
| 1 s | 10 |
| 1.4 s | 203 |
| 1.8 s | 153 on three nodes. `replay` shows it too |
| 2.5 s, or none | none |

When the network drops the datagrams for 1.4 s, rather than the recording lacking them, 174 are refuted.

**Controls.** Nothing is refuted with no outage, with whole lists at 2, 5 or 10 Hz, or if every node is paused or killed for about as long instead.

**Cause,** from reading the code, and not traced. A listing that was lost in the outage still stands for its sender, who omits the object until it is next due.
`may_have_listed_anything` (fusion/looks.cpp) excuses every omission only after a gap of over 2 s, or if the node itself dropped reports. After a shorter gap `LostListings` excuses only tracks that the sender had listed and that are still held.
The tracks were pruned after 1.3 s, or the object came into view in the outage. So the first sender that lists it again begins a track that has no protection, and all the others miss it.
A gap of the sender's own could set `after_drop` for tracks that are younger than the gap, if that gives a hider nothing.

**To repeat.** Make such a recording, delete all its lines in a span of 1.4 s, and run `replay`. Compare each refuted object with the truth.

**Fix.** For 1.15 s after a gap of its own, a thinned list's miss of a track that began in the gap, or in the second before it, keeps scenes from refuting that track. The miss counts as usual for everything else.
A gap is half as long again as the sender's habit, which is a mean in which each gap weighs as much as it lasts. The tester's script refutes nothing in `replay`, with outages of 0.5 and 1.4 s.

**What failed.**

| attempt | result |
| --- | --- |
| exempting any gap that had recurred within 10 s | a second outage refuted up to nine objects |
| casting no such miss at all (91c57e40) | three colluders got a phantom verified (NH1) and were caught late (NJ6). To limit that, gaps under 0.45 s were left out (NH3) |
| casting it as a poor view | colluders then counted as corroborated, and some went free in 8 streets of 20, where it had been 2 |

**Cost.** Among thinned witnesses on a lossy link, a new phantom stays unverified for up to 3 s before it is refuted.

**Test.** `ThinnedOutage` in tests/region/thinned_outage_test.cpp, which failed without the fix.
