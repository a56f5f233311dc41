# RC9: repeated outages use up a witness's credit, and liars regain their trust

Found by a tester of 0.7.0. It breaks promises 2 and 3 (B4, T5, T38 and T39).

**How it showed.** All send whole lists at 10 Hz, and no node fails. Five witnesses' radio is out for 1.6 s in 2, 2.5 s in 3 or 4 s in 5. After about 17 s, three liars' phantom was verified in
unmarked scenes in each outage. Their trust rose from 0.5 or 0.6 to 0.9, and none was flagged. 4 of 4 runs. One outage of 8 s does none of this.

**Cause,** from reading. `Coverage::note_votes` takes each gap from `credit`, and adds twice the time heard. For a witness that is heard under a third of the time it falls to zero,
so `Coverage::call` drops its last word and leaves it out of `silent_`.

**Test.** `test_repeated_outages_of_whole_lists_verify_no_phantom` in tests/live/test_failing_radios.py.

**Fix.** A gap no longer spends credit. That was meant for accomplices that turn up now and then. But last words matter only if they level the votes, which such accomplices could do as well by staying.
