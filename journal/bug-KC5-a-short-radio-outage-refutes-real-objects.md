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

**Fix.** For 1.15 s after a silence of its own, a thinned list casts no vote against a track that began in the silence, or in the second before it. Its sender counts as yet to speak on such a track.
Its misses still count in its own runs, so a hider gains nothing by falling silent. The tester's script refutes nothing in `replay`, for three seeds with outages of 0.5, 1 and 1.4 s.

**What failed.** A sender that sends only when an object is due has long gaps by habit, and would seldom vote. Exempting any gap that had recurred within 10 s left a second outage unprotected, and up to nine objects were refuted.
The habit is now a mean in which each gap weighs as much as it lasts.

**Cost.** After an outage, thinned witnesses refute a new phantom up to 1.15 s later.

**Test.** `ThinnedOutage` in tests/region/thinned_outage_test.cpp, which failed without the fix.
