# U12: `diagnose` passes objects' velocities in km/h

Found by a tester of 0.4.0.

- **How it showed:** Three of 30 vehicles had the fault. It was not named, and `replay` flagged all three. Velocities of zero passed too.
- **Cause:** Only velocities relative to the vehicle were looked for. No object's velocity was compared with its motion.
- **Fix:** Each moving object's stated speed is compared with how far it moved in the last second.
- **Test:** `test_objects_velocities_must_fit_their_motion` in tests/live/test_diagnose.py.
