# BS2: the audit lacks the vehicles that `drive` and `fleet` enrol

A tester's lead.

- **How it showed:** after a `drive`, its vehicles had working keys and were listed in the cluster file. `audit` had an enrolment only for the one that `enrol` had been given.
- **Cause:** those commands write to the directory's registry, and the next publication listed what it found there with no act.
- **Fix:** their line in the registry has its time, and whichever publication first lists the vehicle notes the act. So a `drive` that is killed loses none. Vehicles that earlier releases enrolled this way get no act, since their time is not known.
- **Test:** `test_the_audit_has_each_vehicle_that_drive_enrolled_once` in tests/live/test_enrolment.py.
