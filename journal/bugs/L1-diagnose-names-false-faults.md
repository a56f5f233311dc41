# L1: `diagnose` names faults in honest vehicles

Found while fixing the faults that `diagnose` missed.

- **How it shows:** in 40 s of `scenarios/town.toml` with no liars, it names a blind sector in 2 of 30 vehicles with seed 3, and in 1 of 60 with seed 4. With seed 6 it says that 1 of 120 has its objects 1.7 m too far forward.
- **Causes:** every blind sector was in a vehicle that stood still, where a wall looks the same. The shifts were just over 3 sigmas, which one honest position in 400 has drifted by.
- **Fix:** a standing sender's misses make a blind sector only if what it misses are neighbours that see it, and it is no longer than a car. A shift must be 3.75 sigmas, and not 3. Four sigmas was tried, and missed a shift of 2 m at a sigma of 0.5 m. In 24 runs of 30 to 120 vehicles there were 8 false faults, and the 7 runs that had them now have none. A standing bus's blind sector now goes unexamined.
- **Test:** `test_an_honest_fleet_has_no_fault` in tests/live/test_diagnose.py.
