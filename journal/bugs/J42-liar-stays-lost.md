# J42: a liar stays lost, and the time never counts against it

Found by a tester of 0.4.0.

**How it showed.** It listed seven cars out of place for 0.3 s, and then only two, beside a phantom. It had `null` trust and no flag for 50 s.

**Cause.** A report with too few sightings astray to lose a position, and fewer still that fit, neither counted as lost time nor ended the loss.

**Fix.** Every report of a lost vehicle either brings its recovery nearer or counts as lost time. This liar is down-weighted after about 20 s, and has no weight until then.

**Not done.** A lost vehicle's phantom is refuted, but raises no flag. An honest vehicle with an unknown error of position puts real people in empty places too.

**Test.** `test_the_time_counts_while_a_lost_vehicle_lists_too_little_to_be_found` in `tests/live/test_null_trust.py`.
