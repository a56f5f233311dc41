# NH3: an outage of 0.1 to 0.3 s still refutes a new real object

Found by a tester of the hearing's fixes, on 886bedf7. It is what the fix of [KC5](KC5-a-short-radio-outage-refutes-real-objects.md) leaves, and the program from before that fix does the same.

**Promise.** Only witnesses that miss an object in clear view refute it (S5), and no object is silently dropped (B7).

**How it showed.** A real car comes into the view of three thinned senders and one that sends whole lists, all at 10 Hz, just as the radio loses 0.3 s of reports.
All four see it, and it is `refuted` for 0.6 s in unmarked scenes, in 12 and 13 streets of 20 on three nodes. An outage of 0.1 s does it in 4.

**Control.** Without the outage, every car is verified within 0.3 s.

**Cause.** `LostListings::note_silence` takes a gap for a silence only if it is 250 ms longer than twice the sender's habit, which is 450 ms at 10 Hz. One lost report is enough to swallow a first listing, and the next is a second later.

**To repeat.** Let the car appear between 8 s and 8.3 s, and leave out every report of that span.

**Fix.** One lost report now counts, since KC5's rule no longer delays a catch. The tester's script passes.

**Test.** `ThinnedOutage.RefutesNoCarThatCameMeanwhile` in tests/region/thinned_outage_test.cpp, which failed without the fix for one and three lost reports.
