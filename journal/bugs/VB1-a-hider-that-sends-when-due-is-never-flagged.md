# VB1: a hider that sends only when an object is due is never flagged

Found by a tester of the clients, in 0.6.0.

**Promise.** A single-object liar is down-weighted within 3 s. The manual and GW2 excuse only a sender whose gaps may be losses, and give no sign that an ordinary rate is taken for that.

**How it showed.** A thinned CPM sender lists each standing object once a second, and sends no message in a tenth in which nothing is due. Nothing is lost. It hides a truck among four witnesses. With
ten random choices of the tenths, it was never flagged in 14 s of hiding. Its dossier, read in one, had a sum of 0.34 and a trust of 0.7. With empty CPMs in the other tenths, all ten were flagged in
2.4 to 3.4 s.

**Cause, from reading.** `FullList::note_lost` takes any gap of one and a half times the shortest recent one for a loss. A run in the second tier then waits, in `doubt_misses_since`, for 1.15 s with
no such gap, which an uneven rate never gives. By GW2's design it has no weight meanwhile, but no flag is raised, and no operator hears of it.

**Fix.** Gaps are a sender's habit, and hold no run that began with a vanishing, if they had gone on for 2 s before it, and in the last 20 s it has sent no empty list and no overdue object has come back.

**What failed.** Dating the run by its length took outages in step for a habit, since a run that waits is younger than its misses. The habit is now noted only while nothing is missed or overdue.

**Cost.** By calculation, and not measured: a sender with two messages a second on a path that loses 15 to 30% has no loss to show, and then loses five listings of one object in a row, in up to 0.5% of ten-minute stands. It is then flagged.

**Left.** A hider that now and then withholds another listing, or sends one empty list, has no weight and no flag, as in GW2.

**Test.** `test_a_hider_that_sends_only_when_an_object_is_due_is_flagged` in tests/live/test_open_gateway_judging.py.
