# VF13: `drive` flags a converted sender for what lies off its declared ground

Found by a tester of the clients and connectors, after 0.6.0. It is open.

**Promise.** A recording's `partial_sector` keeps sightings from widening what a sender answers for, and honest vehicles are not flagged.

**How it showed.** A recording gives an honest sender a range of 10 m and `partial_sector`, as `convert` does for a blind region. `replay` flags nobody. `drive` flagged it for hiding a truck at 20 m, exited with 0, and gave no warning.

**Cause, from reading.** `drive` plays each vehicle with a key of its own, and `Core::submit` passes `sector_is_partial`, the ground and `is_cut_short` on only under a gateway's. It is what is left of OB10.

**Test.** `test_drive_flags_no_sender_for_what_is_off_its_declared_ground` in tests/live/test_open_gateway_forms.py, which is expected to fail.
