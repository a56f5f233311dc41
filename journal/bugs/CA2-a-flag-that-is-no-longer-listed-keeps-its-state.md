# CA2: a flag that is no longer listed keeps its state

Found in 0.6.0 by a tester of the console.

**How it showed.** A console was started while a region had no majority, and the region's last leader then died. Its flags stayed "Held" or "Open" after others had decided them.

**Cause.** The server kept only answers that were sure, so those flags left its list, and the page kept their rows as they were.

**Fix.** The server also keeps an answer in doubt, if it has no other, so the flags are listed as unknown. The page keeps nothing that is not listed, as in CA1.

**Test.** CA1's test covers the page. The server's part has no test, and the tester's case was not repeated.
