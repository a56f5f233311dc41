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

**Cost.** An honest sender that has shown no loss for 20 s, and then loses five or six listings of one object in a row, is flagged. That was calculated as up to 0.5% of ten-minute stands, at two messages a second and 15 to 30% loss.

**Measuring that found a far larger fault.** An exact sender stood for ten minutes among three witnesses, in the unit tests' junction. It sent a truck at the start of each second, and other things a little later. Messages were lost at random. Of 400 stands, so many were flagged:

| second message after | 15% loss | 22% | 30% |
| --- | --- | --- | --- |
| 0.3 s, before | 4 | 100 | 331 |
| 0.3 s, now | 0 | 2 | 36 |
| 0.5 s, before | 2 | 33 | 233 |
| 0.5 s, now | 2 | 10 | 56 |

With 0.1 s it was 0, 1 and 3 before. The habit was my first guess, and was wrong: without that rule, the same 10 of 14 stands were flagged.
`note_lost` took a lost report to lie at least the usual gap from those that came, but the usual gap grows by an eighth with each loss. After two losses it no longer reached the report that was really lost, and one lost listing counted as a second of hiding.
It now goes by the last gap that the sender really left. The stands that were read among the rest had lost three or more listings in a row, of which only two are excused.
The first measurement found no flag at all, because the junction numbered the sender's reports, which a gateway's senders can't.

**Left.** A hider that now and then withholds another listing, or sends one empty list, has no weight and no flag, as in GW2.

**Test.** `test_a_hider_that_sends_only_when_an_object_is_due_is_flagged` in tests/live/test_open_gateway_judging.py. tests/fusion/lost_listings_test.cpp has the lossy sender, and expected failures for the cost and for a hider that skips numbers.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
