# TP1: vehicles on trial convict admitted ones that are on probation

Found by a tester of 0.8.0. It is open.

**Promise.** Vehicles on trial have no weight against admitted vehicles, and no fault gets an honest vehicle flagged.

**How it showed.** Six nodes lose power, and two return late, so some regions restart by a majority. An honest car then begins its probation beside two vehicles on trial that lack a truck.
It is flagged for a phantom after 1.9 s. With no power cut it keeps a trust of 0.9.
The reverse showed too. A hider on probation, which one on trial seconded, earned its weight in the middle of a lie of 5 s and was never flagged. Its twin was after 2.2 s.

**Cause, as read.** `Engine::judge` and `Voters` put a probation into the trial's bit, `on_trial`. `mend_ballot` adds the one ballot of that standing for any such sender, and `is_independent`, `margin_against` and `seen_for` do the like.

**Not yet tried.** It needs a third ballot in each track's tally, for those on probation alone, and a standing of that name in seats and accounts.

**Test.** `test_vehicles_on_trial_get_no_admitted_vehicle_flagged_after_a_power_cut` in `tests/live/test_open_probation.py`. It is expected to fail, and passes with no power cut.
