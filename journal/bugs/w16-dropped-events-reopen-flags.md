# W16: cleared and confirmed flags turned open when their events were dropped

Found by a tester of 0.4.0.

It is [H8](h8-dropped-events-undo-decisions.md), found through the console, with the same cause, fix and tests.
