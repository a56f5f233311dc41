# G22: the documents contradict each other

Found by a review of 0.4.0's documents, which listed 18 places.

**How it showed.** Pages differ on such things as how many witnesses verify an object, how far one vehicle can move it, and which reports are refused.

**Fix.** None yet as a whole. A broken link is mended, and the pages that other fixes touched were rewritten, but the 18 have not been gone through.

**Test.** None.
