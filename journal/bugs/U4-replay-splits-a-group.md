# U4: `replay` splits a group whose name has spare spaces

Found by a tester of 0.4.0.

**How it showed.** Three vans of "Acme Vans", "Acme Vans " and "Acme  Vans" verified a pedestrian in `replay`, and `check` passed that. A live cluster took them for one group.

**Cause.** Enrolment, `replay` and `check` each had a rule of their own for spellings.

**Fix.** The rule is `FleetSpellings`, in `base/names.h`. The registry uses it, and so does `records::Senders`, through which every reader of a recording passes each report.

**Test.** `tests/live/test_recorded_names.py`.
