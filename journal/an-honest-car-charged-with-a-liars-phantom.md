# An honest car was charged with a liar's phantom

## The problem

`fault-simulator --narrow --seed 65001531` flagged an honest car, once in 37,800 seeds. The seed stopped failing after unrelated changes to the judge, so I traced it at
"List what is open in the gateway", by printing the car's looks. It never listed the motorcycle that it was flagged for. The liar did. Three things led there:

1. On a choked backhaul the car went unwitnessed for 4 s, so its reports were still being compared with its dossier's last list. That list has only places. After 4 s on a bend
   the phantom could have come from one of them, and counted as listed before.
2. A vehicle answers for an unwitnessed object that it has just dropped, as of the track's latest sighting. Nothing asked whose that was, so each of the liar's sightings was charged to the car.
3. A rewritten list keeps what was just dropped. So the guess became a fresh entry, and every later break in the judging recalled it. Breaks came for 3 s on end.

The first is not needed. One real ghost on a liar's phantom, and every third report unjudged, flags an honest vehicle every time. A liar can put its phantom where another's ghost was.
`BrokenJudging` in tests/fusion/last_list_test.cpp does that with a steady phantom and two flashing ones, and all three failed.

## Options

| option | why not, or why |
| --- | --- |
| Recall no list that is over 4 s old (not built) | It mends the seed, and not the test |
| Charge nothing late while another vehicle lists the object (not built) | A flashing phantom has no lister between its flashes |
| Write no dropped object back to the list (not built) | Breaks under three reports apart keep the old list in use. A hider's vanishing needs the entry, too |
| **A sighting that is newer than the list is not from that list** | A vehicle can then be charged only for sightings up to the list's date, which also ends the third step |

Such an object counts as perhaps listed, so a thinned list's silence about it is still excused. The three tests pass, and so does the seed with this change on the old commit.
