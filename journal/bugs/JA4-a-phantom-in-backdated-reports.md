# JA4: a phantom that goes only in backdated reports is shown and never judged

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s.

**Cause.** A report that fills a gap among its sender's dates is only shown.

**Fix.** What it alone lists joins its sender's unanswered tracks (JA8), so the next judged report answers for it.

**Test.** `test_a_phantom_goes_only_in_backdated_reports` in tests/live/test_plain_lies.py.
