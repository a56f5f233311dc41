# AU11: a real person who is refuted vanishes from the CPMs

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A hoarding that the map lacks hides a person from three of four cars, so she is refuted. She is in none of the published CPMs, and nothing in them tells of it.

**Cause, from reading 0.7.0.** broadcast/forms.cpp leaves refuted objects out, and does not count them. A phantom gives the same reports.

**Fix.** It is not fixed.

**Test.** No test yet.
