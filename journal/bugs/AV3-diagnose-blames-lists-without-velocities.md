# AV3: `diagnose` finds a false reference point where lists have no velocities

Found by a tester of the clients and connectors.

- **Promise:** `diagnose` names a vehicle's faults, and exits with 1 only if it found one (docs/diagnose.md). `v_east` and `v_north` are optional (docs/file-formats.md).
- **How it shows:** six exact cars drive at 60 km/h and list each other without velocities, all at the same instants. `diagnose` says of the first that "its position is 1.7 m ahead of where others see its centre, at its front bumper",
  and exits with 1. With random phases it takes more speed: two of three seeds at 27 m/s. It also blames one honest car of `town.toml` (20 s), once half or all of the lists lose their velocities.
- **Control:** with the velocities, it finds no fault in any of these.
- **Cause:** `append_as_seen_from` in src/tools/diagnosis/surroundings.cpp uses a neighbour's sighting with no velocity where it was, for up to `kFreshS` (0.11 s). At 15 m/s that is over `kLeastErrorM` in body.cpp. The phases between senders are steady, so the error is too.
- **To repeat:** six cars 22 m apart, at 16.7 m/s for a minute, past parked cars. Each lists all within 80 m at 10 Hz, with no `v_east` or `v_north`.

**Fix.** An object with no velocity is moved by its drift since its sender's report before. One whose drift is unknown is used only within 25 ms of its own time.

**Test.** `Diagnosis.AnObjectWithNoVelocityIsNotTakenToStand`, which failed before the fix. It also checks that a real offset is still named.
