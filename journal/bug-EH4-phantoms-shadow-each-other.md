# EH4: three colluders with many phantoms get honest witnesses flagged

Found as a lead while fixing [EH2](bug-EH2-five-liars-get-no-vote-against-them.md), and then repeated with `replay`. **Open.**

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it shows.** Eight vehicles with exact sensors stand on a ring of 30 m. Three invent the same eight cars in the middle. In five of six layouts, one to three of the five honest vehicles were flagged, 2.6 to 9 s later,
and no liar was. With eight people or eight trucks no honest vehicle was flagged, and the liars were caught in one layout of twelve. One phantom flags no honest vehicle.

**Cause,** from reading. A box that three list and five deny still casts a shadow. So most honest vehicles lose their vote against each phantom, and the few that keep it are outvoted.

**Not tried.** No fix has been. A box that a majority of those with a view deny could cast no shadow, starting from the nearest. [DM1](bug-DM1-a-voted-down-neighbour-casts-no-shadow.md) shows what that must not break.

**Test.** `test_three_that_invent_eight_cars_get_none_of_five_honest_vehicles_flagged` in tests/live/test_open_colluders.py is expected to fail.
