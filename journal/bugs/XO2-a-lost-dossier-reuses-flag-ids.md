# XO2: after a lost dossier, a new flag takes an old one's id, record and state

Found by an independent tester.

**Promise.** `flags list` gives each flag's state, and `audit` exports every flag. A flag ends only when an operator clears it or it is worked off.
A region that lost nothing keeps its flags and their evidence.

**How it showed.** On ten nodes, a liar is flagged in r0, the flag is cleared, and the vehicle is parked at its home, r1. Every disk of r1 is lost.
The operator follows the runbook: two vouches, and `dossier --restore` as `status` advises. The vehicle lies again in r0 and is flagged, as `hider-1` once more.
`flags list` and `audit` show the new flag as "cleared by admin", with a clearance that is older than the flag. So `--open` and the console never show it, while `dossier` has
an open flag and a trust of 0.2. The first flag's row and evidence are overwritten in r0, which had lost nothing. It showed in every run.

If the first flag was confirmed instead, the new one is listed as confirmed by an operator who never saw it, and the confirmed lie's evidence is gone. Before that,
`dossier --restore` gives the vehicle 0.9 while `flags list` still shows its flag as confirmed. The audit has a clearance of `inventor-0`, which is no flag.

**Control.** With one of the disks lost, the new flag is `hider-2` and is listed as open.

**Cause.** A dossier that its home makes afresh has `flags_raised` of 0, and restoring it does not ask the regions' archives which serials were used.
`Archive::flag_key` is the vehicle and the serial, so the new record replaces the old. `console::join` applies events by serial, whatever their time.

**Fix.** A dossier that may lack flags skips the serials that they could have had. That is one which an operator restores, or which comes from a region that has accepted a loss, even a newcomer's.
Its next serial is the number of seconds since 1970 at that time. It remembers what it skipped, so it still takes on the open flags of a lost copy that returns.
Asking the archives was not built: a silent region would stop the restoring, and a home that has lost everything takes the vehicle for a newcomer with nobody asked.

**Cost.** Such flags have long ids, such as `hider-1799150001`.

**Tests.** `test_a_flag_after_a_lost_dossier_has_an_id_of_its_own` in `tests/live/test_after_operators.py`, and `AfterALossSerialsSkip...` in `tests/trust/flags_test.cpp`.
