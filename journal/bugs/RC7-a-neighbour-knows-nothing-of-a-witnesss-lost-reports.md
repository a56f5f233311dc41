# RC7: a neighbour knows nothing of a witness's lost reports

Found by a tester of 0.7.0. It breaks promises 2 and 3 (B4, T5, T38, T39 and S4). It is RA4 across a boundary.

**How it showed.** The thinned witnesses were in the next region, and their radio was out for half of each second.

- One hider of a truck rose from 0.6 to 0.9 after a minute, in two to four streets of eight, in 3 of 3 runs. In one region none rose.
- The phantom of three liars among five witnesses was verified in the liars' region, unmarked, from 2.6 s after it began. 3 of 3 runs. In one, their trust rose from 0.5 to 0.9 in ten seconds.
  With the same outages in one region it is never verified.

**Cause,** from reading. Only the holder calls `FullList::note_loss`, and a view does not tell of it. So next door `Coverage::loses_reports_near` and `Source::denies_nothing` are false.
The holder has taken the misses out of the view, and the neighbour counts that as an answer with no denial.

**Test.** `test_outages_beyond_a_boundary_verify_no_phantom` in tests/live/test_failing_radios.py. It does not cover the hider.

**Fix.** A view says that its thinned list lacks listings, in a bit that 0.6.0 cuts off. The neighbour then takes it to deny nothing and to be losing reports, as its holder does.
