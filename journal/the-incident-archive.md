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
