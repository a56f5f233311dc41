# VF13: `drive` flags a converted sender for what lies off its declared ground

Found by a tester of the clients and connectors, after 0.6.0. It is open.

**Promise.** A recording's `partial_sector` keeps sightings from widening what a sender answers for, and honest vehicles are not flagged.

**How it showed.** A recording gives an honest sender a range of 10 m and `partial_sector`, as `convert` does for a blind region. `replay` flags nobody. `drive` flagged it for hiding a truck at 20 m, exited with 0, and gave no warning.

**Cause, from reading.** `drive` plays each vehicle with a key of its own, and `Core::submit` passes `sector_is_partial`, the ground and `is_cut_short` on only under a gateway's. It is what is left of OB10.

**Weighed, and not built.** If nodes took a vehicle's own word for its ground, any hider could disown what it hides. Leaving out the objects beyond the sector would lose most of what an ordinary sender with several sensors lists.
The cure is for `drive` to carry such senders under a gateway's key. That needs a pass over the recording first, which a pipe does not allow, and a gateway that is published and revoked in each run.
`drive` now says what it has dropped, which is no fix.

**Test.** `test_drive_flags_no_sender_for_what_is_off_its_declared_ground` in tests/live/test_open_gateway_forms.py, which is expected to fail.
