# CA5: the slider reaches one scene a second

Found in 0.6.0 by a tester of the console.

**How it showed.** Nine of each second's ten scenes could not be shown.

**Cause.** It is TA11.

**Fix.** That of TA11.

**Test.** TA11's test covers the function that both use.
