# DE1: the end of a fault flags an honest vehicle

Found by a tester of 0.7.0. It breaks promise 5 (D3), and is a regression of RA6's second fix.

**How it showed.** Five honest vehicles see a walker for 5 s, and two others hide her. A fault keeps four of the five away, though they never stop sending. The fifth is flagged for a phantom, and falls to 0.2, about 2.4 s after the node is back:

- The four are cut off with a follower for 24 s, and drive on into the next region at 14 m/s.
- They stand. A follower stalls for 7 s, and their radio, which failed with it, returns 4 s later.

The program before that fix flags nobody in either case. Nor does this one if they are back at once.

**Cause,** from reading. `Coverage::review` answers `kOfNobody` unless an absentee is heard in this region within 2.15 s of the fault's end. That shows only that they are not here now, and not that they weren't there then.

**Tests.** The first two of tests/live/test_open_doubt_fixes.py.

**Fix.** A run is no longer convicted because missing vehicles never report again.
