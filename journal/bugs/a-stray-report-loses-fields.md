# A report that is passed on to its holder loses fields

Found by [a reading of the changed tests](../a-third-reading-of-the-changed-tests.md).

**How it showed.** A phone that gave no size was shown as a car, in the region that held its dossier while it stood in the next.

**Cause.** The packed `Report` is as 0.7.0 reads it, so four later fields are not in it: the sender's own class, its ground, and its gateway's words that its sector is partial and that its list was cut short.
The operators' feed carried those beside it. A stray did not, so its holder also judged a CPM sender by a plain sector.

**Fix.** One pair of functions, in schema/report.h, writes and reads a report for both messages. A message that lacks one of the fields does not compile.

**Not chosen.** Adding the fields to the packed form, or nesting one message in both, would stop 0.7.0 from reading strays and the feed during an upgrade.

**Left.** A stray has no sequence number, so its holder goes by dates, as for a recording. One from a node of 0.7.0 lacks the four fields.

**Tests.** Both of tests/region/strays_test.cpp, which failed before.
