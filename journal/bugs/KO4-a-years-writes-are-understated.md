# KO4: the deploying page understates a year's writes fifteen times

Found by a tester of the operator's tools, by reading.

**Promise.** docs/deploying.md tells an operator to choose disks for wear, and says that a pilot node writes "about 2 TB a year".

**How it showed.** docs/figures.md and the README give 84 GB a day for this release, which is about 31 TB a year. A disk that is chosen by the page wears out fifteen times sooner than planned.
The same sentence has one link inside another, so it shows with stray brackets.

**Cause.** The daily figure was changed when every round came to be synced, and the yearly one is still that of 0.4.0.

**Fix.** The page says 31 TB, and has one link. Only the page changed, so there is no test.
