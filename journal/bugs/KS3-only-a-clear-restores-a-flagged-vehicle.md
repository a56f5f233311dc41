# KS3: a vehicle that is behind and has a confirmed flag can be restored only by clearing the flag

A tester's lead, repeated by a developer. It is open.

**How it showed.** A vehicle's flag is confirmed, and its home is restored from an earlier backup. The dossier falls behind, and `vouch` puts the flag back. `dossier --restore` then exits with 2: "it has open flags. Clearing them restores it too".
The alarm names each vehicle that is behind, so an operator must either leave it on or clear a real liar. The vehicle has no weight meanwhile, so no scene is wrong.

**Cause.** A restore is a clear. It is sent as that order and recorded as that event, and a clear takes all of a vehicle's flags.

**Not built.** No fix was tried, for lack of time to test one. A clear that takes no flags won't do, since an event that names none closes every unmarked flag in the list. A restore needs an order and an event of its own, which changes the store and the feed.

**Test.** `test_a_vehicle_is_restored_without_clearing_its_confirmed_flag` in `tests/live/test_open_records.py` is a strict expected failure.

## Fixed in 0.7.0

It needed no event of its own. A vehicle with open flags is restored by a hold of its latest, with a new field `restores`. The holder takes it only if no other decision came first. The audit shows a hold, with the operator's reason.
A holder on 0.6.0 ignores the field, and the command then says that the vehicle is not restored. The test above now passes.
