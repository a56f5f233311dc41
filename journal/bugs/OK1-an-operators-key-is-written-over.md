# OK1: `operators add` writes over another operator's key

A lead from a tester of the operator's tools, confirmed by keys with the test below.

**How it showed.** With another operator's directory as `--out`, that operator's only key was lost.

**Cause.** Only keys of other kinds were guarded.

**Fix.** It refuses a key that is in use, or is another cluster's. The authority's own directory may still change its operator.

**Test.** `Restoring.NoOperatorsKeyIsWrittenOverAnothers`.
