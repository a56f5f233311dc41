# AV5: a scene's `sigma` leaves out the error of its sender's own position

Found by a tester of the clients and connectors.

- **Promise:** an object's `sigma` is the standard deviation of its position (docs/client.md), and "errs on the large side" (docs/fusion.md). A report's objects are measured from its own position, which has a `sigma` too.
- **How it shows:** a lone car, enrolled with `max_sigma_m` 5, says that its position has a sigma of 4 m, and is 4 m out. It lists a pedestrian with a sigma of 0.2 m. Another vehicle gets her 4.2 m from her place with a sigma of 0.36 m, which is over 11 sigmas.
  If the 4 m is given as the pedestrian's own sigma, the scene says 1.42 m, as it does for the car itself. In `replay`, three cars that each own to 10 m give a verified pedestrian with a sigma of 0.31 m. It takes no fault, and shows every time.
- **Control:** with both sigmas and both errors at 0.2 m, she is within 1.1 sigmas.
- **Cause:** `place_report` in src/service/tracker/view.cpp gives each claim the variance of its `sigma` alone, and never adds `report.sigma_m`, even where no witness aligns the report. The track's variance is also capped at about 2 m², which `showing_of` passes on.
- **To repeat:** as above, for 3 s, and read the scenes with the option `uncertainty`.

**Fix.** Each sighting carries the error that its sender states, for it and for the sender's own position together, in four bits. A scene's sigma is at least what those give when combined. The profile's
bounds still hold for weights and gates, so a great sigma widens no gate and blurs nothing that others see.

**Tests.** The two of sigma in `tests/live/test_stated_fields.py`.
