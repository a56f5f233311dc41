# L1: `diagnose` names faults in honest vehicles

Found while fixing the faults that `diagnose` missed. **Open.**

- **How it shows:** in 40 s of `scenarios/town.toml` with no liars, it names a blind sector in 2 of 30 vehicles with seed 3, and in 1 of 60 with seed 4. With seed 6 it says that 1 of 120 has its objects 1.7 m too far forward.
- **Cause:** not confirmed. From reading, `CoverageCheck::blind_arc` counts looks and not objects, so a few things that stay hidden behind something unlisted are enough in a short recording. The reference point was not traced.
- **Fix:** none was tried. Higher thresholds would fit these seeds and miss real faults.
- **Test:** `test_an_honest_fleet_has_no_fault` in tests/live/test_open_recordings.py, expected to fail.
