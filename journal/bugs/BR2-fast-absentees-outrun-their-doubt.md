# BR2: fast witnesses that are cut off outrun the ground that is in doubt for them

Found by reading the fix of [XC4](XC4-witnesses-cut-off-with-a-follower.md).

**How it showed.** Five honest vehicles at 40 m/s are cut off with a follower, 220 m from three liars. When they get there, the liars' phantom is verified.

**Cause.** Each absentee's disc grew at 20 m/s, whatever its speed.

**Fix.** The dossier keeps the vehicle's last speed, by its word or its last step, and so does the list of those without dossiers. The disc grows as if it sped up from that by 3 m/s², at a mean of 20 to 70 m/s.
Giving every vehicle the top speed would have put twelve times the ground in doubt for each car that parks.

**Test.** `OwnWitnessesTest.NorWhenFastDeniersHaveDrivenUpToItUnheard`, which has a takeover on the way.
