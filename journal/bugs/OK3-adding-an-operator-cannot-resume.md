# OK3: an `operators add` that is cut short can't be run again

A lead from a tester of the operator's tools, confirmed by keys with the test below.

**How it showed.** If it stopped while copying the files, the new directory had no cluster file, and a second run failed.

**Cause.** It resumes only while the key waits aside, and moved the key before it copied the files.

**Fix.** The key moves last.

**Test.** `Restoring.AddingAnOperatorResumesIfItsFilesWereNotCopied`.
