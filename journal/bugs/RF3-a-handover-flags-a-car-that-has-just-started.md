# RF3: a change of leader flags an honest car that has just started

Found by a tester of 0.7.0, who played the live tests' streets to a cluster whose leader kept changing. It breaks promise 5 (D3): the sensors are exact, and nobody lies.

**How it showed.** A car starts behind an unmapped wall, and lists a person and a truck that four others can't see. Between 2.3 and 3.5 s later its region's leader is killed, or stopped by SIGTERM.
The new leader flags it at its first report, for up to four phantoms at once, so that a flag is also held. The evidence has one look.
The same flags both of two honest vehicles that start beside two hiders of a truck.

**Control.** With no change of leader, or one outside that span, nobody is flagged. The car's trust still dips to 0.5.

**Cause,** from its dossier and from reading. Its first looks come before the wall or its seconder is known, and are strong. While `Examination::resuming`, `carry` lengthens that run at the same strength, though no witness upholds it any more.
Its guilt so passes 1, and only the rule that a witnessed report must convict spares it. A new leader knows neither the wall nor the seconder at first, so its first look is witnessed.
`Waiting::must_wait` does not wait for the missing votes, since it takes the run for upheld.

**Fix.** A phantom's run is carried only while its witnesses have yet to answer. Once two have, and don't refute it, its time counts with no evidence, as it does at any other moment, so its strength falls.

**Test.** The first of tests/live/test_open_takeover_verdicts.py.
