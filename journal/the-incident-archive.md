# The incident archive

**The problem.** Nothing could say what a vehicle was told last Tuesday, and a recording takes 7 KB a report.

| choice | instead of | why |
| --- | --- | --- |
| a reader of the operator feed | a log on each node | no disk or thread of a node is involved, and an archive outlives a cabinet |
| one SQLite file | a file for each block | one transaction stores blocks, holes and the span that was watched, so a crash can't hide a hole |
| the radio's own deltas, and zstd over 5 s of a region | columns of its own | whole reports take 620 B, which leaves no room for scenes within a tenth. The deltas exist, are exact, and can't change while vehicles use them |
| storing what was watched | storing the gaps | a process that dies writes nothing |

None of the alternatives was built.

A report's number is its lane's, so a lost report can't be put in a region, and is a hole in all of them. A scene's number is its segment's.

## Holes with no fault

`bench/commands.py archive` keeps a minute of the pilot on 120 nodes. It took 5.1% of a recording's size and 0.9 cores, and showed a segment's minute in 0.17 s. But it named 91 holes, the first being "no node within reach served it".

Wrong guesses were that sleeping regions don't count as served, and that the archive's reading thread was full: it takes a quarter of a core. Two more runs, on a busy machine, showed three kinds.

| hole | cause | now |
| --- | --- | --- |
| "its leader changed", 29 in one run | Just after `up`, regions are handed over to their preferred nodes. Every change of epoch was a hole | withdrawn if the epoch is the next, its first scene came, and the old leader's process answers a later survey |
| "no node within reach served it" | A node took over 1 s to answer a survey, though its link is ordered and its feed numbered | withdrawn if the region is next heard in the same epoch. The first and last surveys wait 3 s |
| "some reports were lost on the way here" | They were, in the seconds when the machine was overloaded | stays |

A doubt is stored as a hole at once and deleted later, so that a crash still hides none. A longer timeout alone would have held up every store while one node is paused.

## Exporting reports

A minute around one segment took 2.1 s on one thread. Blocks are now unpacked side by side, and their reports turned into text side by side.
