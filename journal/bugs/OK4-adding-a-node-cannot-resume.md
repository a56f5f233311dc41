# OK4: a `nodes add` that is cut short can't be run again

A lead from a tester of the operator's tools, confirmed by keys with the test below, which stages the files.

**How it showed.** The cluster file listed the node, its folder was still in `joining`, and a second run refused the name.

**Cause.** The folder moves only once the file is stored, and nothing looked for one that had not.

**Fix.** A second run finds the listed key there, and moves the folder. If another node has been added since, `nodes replace` is the way.

**Test.** `Restoring.AddingANodeResumesIfItsFolderStillWaitsAside`.

**No bug.** Another lead was that `nodes replace` makes a drained node's successor active. Its own refusal says to drain a node before replacing it, so the successor must take the seats back.
