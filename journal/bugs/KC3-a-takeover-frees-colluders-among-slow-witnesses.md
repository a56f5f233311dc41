# KC3: a takeover raises colluders' trust among slow witnesses, and some are never caught

Found by a tester of the core, on 80c963b.

**The promise.** No failure raises trust. An inventor is caught within 3 s while honest witnesses outnumber it, and an outage adds at most half a second. Senders at 1 to 5 Hz are understood.

**How it showed.** The scene is [KC1](KC1-a-takeover-verifies-a-phantom-among-thinned-witnesses.md)'s, but the five witnesses send whole lists, at 1, 2 or 5 Hz. Three liars invent a car.
The leader is killed once, or gets SIGTERM, and restarts. In a third to a half of 20 streets at 1 and 2 Hz, and in two at 5 Hz, one or two of the liars are flagged on time and the rest are not.
Their trust **rises** from 0.5 to 0.6 or 0.7 while they lie. They are caught after 8 to 11 s or, in about three streets, not in the 28 s that were played. It showed in every run, also at 8 m/s and with only three lying streets.
Among witnesses at 10 Hz, five kills a second apart did the same in three streets. The phantom was not verified.

**Control.** With no fault all 20 streets' first liars are caught in 2.4 to 4 s, and no trust rises. So it is if that liar begins a second after the others.

**Cause,** from reading the code, and not traced. At a new leader the liars are heard before the slow deniers. `age` (tracker/tracks.cpp) sets `seen_by_three` as soon as three see the track and outnumber `covered`, whatever `yet_to_speak` says.
Once the first liar is flagged, the others have under two seconders, and `refusal_of` (trust/findings.cpp) gives nothing until `kCorroboratedS` after that instant. Their runs end meanwhile.
The next runs meet the higher bars of an object that was once witnessed and is long tracked. `seen_by_three` could wait for the hearing, as a scene's status does.

**To repeat.** Use KC1's scene with those witnesses, begin the lie 1 to 2.5 s before the kill, and read all three liars' trust in `drive`'s log.

**Fix.** A track is first corroborated only once those who have yet to speak, and those whom a fault keeps away, could not level the votes. A phantom therefore never is, and a takeover has nothing to renew: a restored track that had ever been corroborated in the last 4 s counted as just seen by three.
What is already corroborated is renewed as before, so that a long cut takes nothing from real objects.

On real nodes with witnesses at 1 Hz, the slowest of 20 streets' first liars is now caught in 4.8 s, where three were never caught, and no trust rises, where six did. Among thinned witnesses it is 4.9 s, down from 8.5 s.

**Cost.** None was measured. In 88 driving hours and 778 lies on two models of sensor, the same vehicles were accused, and the shares of lies caught and of objects verified were the same.

**Test.** `ATakeoverSavesNoLiarWhoseAccomplicesAreCaughtFirst` in tests/region/hearing_test.cpp.
