# RB2: the member that came first speaks for its group, however poor its view or false its word

Found by a tester of the core.

**Promise.** A liar is caught within 3 s while two independent honest vehicles see the place clearly. Colluders can deceive only where they outnumber the honest witnesses (docs/promises.md).

**How it showed.** Both cases have no fault, and each showed in 4 runs of 4 on three live nodes.

- Two cars of two fleets are 15 m from a phantom person, in the open. Each fleet has another honest car 42 m away, which voted first. The liar is never flagged, and in `replay` the phantom stays unverified for all of 17 s.
  With the far cars at 30 m, `replay` flags the liar, but the phantom is still not refuted.
- Two liars, each in a fleet with three honest cars, call a car 14 m long. A seventh honest car, of no fleet, is flagged for altering it. In `replay` that flag is then held, the liars keep their weight, and scenes give 14 m as borne out.

**Control.** If the far cars are of no fleet, the liar is flagged and the phantom refuted. If the liars' honest mates came first, the seventh car is not accused.

**Cause.** `Voters::take_seat` (tracker/voters.cpp) gives a group's one vote on a track to the first member that casts one, and only a sighting takes it from a miss. The holder withdraws and casts again within one report,
so it keeps the seat. A clear miss never replaces a doubtful one, and sightings that differ are never compared.

**Fix.** A surer miss takes the seat from a less sure one. At the end of each round the group's sightings of a track are counted, and one that most of them differ from, in sort, length, heading, place or velocity, gives its seat to one of those.
Each member counts once, whatever its rate. Giving the seat to the latest sighting was rejected on paper, since the fastest sender would have it. In a tie the seat stays, so a liar still speaks for a group of two if it came first.

**Tests.** `test_far_members_of_the_witnesses_fleets_free_no_liar` and `test_two_liars_among_seven_honest_cars_frame_nobody` in `tests/live/test_open_flags_and_fleets.py`.

The tie was mended later: see [A guess is kept as a range](../a-guess-is-a-range.md), and tests/live/test_divided_groups.py.
