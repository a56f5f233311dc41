# AV8: the judge takes an unknown speed for 16,383 m/s, and flags honest vehicles

Found by a tester of the clients and connectors.

- **Promise:** under 2% of honest vehicles are flagged (promise 5). A speed of 16383 means unknown (docs/client.md), and it is what Python's `Report` sends if `speed` is left out.
- **How it shows:** `town.toml` with no liars, on seeds 1 to 36, has 8 false flags in 72 hours of driving. With only each report's `speed` replaced by 16383 it has the same 8 and 6 more, all `hidden`. That is 3.2% in ten minutes, where it was 1.9%.
  Seeds 3, 10, 20, 25 and 34 go from none to one. On a live node, seed 20 flags v21 after 2.5 s.
- **Control:** the same recordings with their speeds give no flag on those seeds, and none live on seed 20.
- **Cause:** `Finder::find_miss` in src/service/trust/findings.cpp makes the cue `kPassingMps` from `report.speed_mps`, and not from `report.speed()`. With a known heading, every miss then seems to have lasted through a view that changes at 16 km/s, which the trees take for a lie.
  With the heading unknown too, the speed drops out of that cue, and seeds 20 and 34 have no flag. `LoneClutter::hides` in src/service/trust/clutter.cpp reads the same raw field, so a standing vehicle of unknown speed counts as moving.
- **To repeat:** simulate `town.toml` without its `[[liars]]` on seed 20, pass the reports through `sed -E 's/"speed":[-0-9.]+/"speed":16383/'`, and `replay` or `drive` them.

**Fix.** Both take the vehicle's velocity from `velocity_of`: the stated one, or else its track's. If neither is known, the view is not taken to change. No other code of the judge reads the raw speed or heading.

**Test.** `Findings.AnUnknownSpeedIsNoFastPassing`.
