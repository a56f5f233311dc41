# Streets that send the same

## The problem

Many known issues end with "an honest vehicle sends the same reports". Most had no test of that, so a fault could hide behind the sentence. And the tests that there were did not look at what befalls the honest vehicle.

## The tests

Each builds two streets, demands that their reports agree to a millimetre without noise, and replays the honest one with its noise. Where it can, the honest street has a real cause, such as a screen or another deck, and not an edit of the list. They are `tests/live/test_identical_*.py`.

| issue | the honest street | its twin | the honest vehicle |
| --- | --- | --- | --- |
| J15 | a car above another, or two platoons | one car, or one platoon | not accused |
| Q13 | a person in the queue on another level | a phantom | not accused |
| FA12, JD7 | a third witness sees only her neighbour | it sees her, 0.5 or 0.8 m off | not accused |
| SG1 | two people either side of a screen | two liars move one | not flagged |
| JH2 | a short ghost or lapse | a lie that is borne out, or leaves the view | not flagged |
| VF7 | an unsure sensor in fog | a hider | not flagged |
| CJ3 | a truck behind a person | a hider that sees over her | not accused |
| WD3 | the last witness, for 3 s | a liar that goes on listing | not flagged |
| WD2 | a majority's radios fail | accomplices fall silent | not flagged |
| WD2 | two lidars among cameras, and one's radio fails | two inventors | **flagged**, unless it has a make |
| NA8 | a list without senders | the hider of the only near one | **flagged** |
| Q6 | one car out in an even lane | an inventor | **flagged**, unless its sigma owns to that |
| YJ2 | short sight, or a short list | a hider | **flagged**, unless its range says so |
| Q2, JA11, FA8 | the only sensor that sees a person or a container | her inventor | **flagged**, unless it has a make |
| JE5 | a person behind an unmapped shelter | a hider | **flagged**, unless the map has it |

## Sparing the honest one

At first all eight cases of the last six rows were flagged, whatever they were told. Each verdict rested on something that nobody had said or shown.

| the guess | now |
| --- | --- |
| A list has other senders in it. | Still a guess. In 9e7b7019 a list answered for none until it had listed one. That spared the honest one, but freed three gross hiders in the tests, whose lists have no sender either, so it was taken back. Excusing only a lone sender, or an enrolled field, was not tried. |
| A witness with no make has the lister's sensors. | It has them only if it is of that make. So enrolling the one better sensor is enough, where all its witnesses had to be enrolled too. |
| One sighting that a shift would mend is a lie. | Not if the sender's sigma covers that shift, and it puts the sender on another object. |

The rows in bold stay expected failures, each but NA8 with a control that gives the field. With nothing said, the twin is the plain liar of an ordinary recording, which must be flagged in 3 s.
"No weight and no flag" would free that liar. Lowering its trust with no flag would still accuse the honest one.

No new field was taken. A range and a list's room at enrolment would change the signed certificate, the archive and what nodes send each other, and a report's `range` already says both.
An altitude would end J15 and Q13, in which nobody is accused. It was not built.

## A second reading

Someone who had not written the tests read each for three things: that the inputs are the same, that the honest street could happen, and that it covers its line. All inputs were the same, but for the last two rows.

| test | what was weak | mended |
| --- | --- | --- |
| all | Nothing showed that the twin lies at all. | `replay_alike` demands that it would send something else if nobody in it lied. |
| most | They looked only for flags, and not for a loss of trust. | yes |
| J53, RJ3 | Neither was replayed, and RJ3's one sender could verify nothing. | Both are. The guessed field is not borne out. |
| WD2, both | A car vanished from the others' lists as its radio failed. The first allowed flags on three that are honest in the twin. | yes |
| YJ2 | It had no list that is short of room. | yes |
| Q13 | It had only queues. | It has a bridge too, and still no car park. |
| J15's platoons, WD1 | Each level holds an exact copy of the other, which is the line's extreme. | no |
| CJ3 | It has no make that loses things behind people. | no |
| WD3 | It shows that 3 s can't be judged. The 2 to 3 s after that are a choice. Three witnesses lose the object together, with no cause staged. | no |
| JE5, JH2, VF7, Q2, JA11, FA8 | The cause is an edit of the list, but for JE5's shelter. Nothing better can stage a detector's failure. | no |
| FA12, JD7, SG1, NA8, Q6, VF2, CJ2 | nothing | |
| Z7, RS3, and a forgotten restore (`SameInputs`) | The disks or files are the same by construction. Vehicles know of later frames, and the tests leave that out. | no |
| L7 | It compared the disks before its cases part. | by its author |
| `ThinnedTwins` | With numbers, the two differ in their late reports. A hider could leave those unsent, so the claim stands. | no |

## What they don't show

A pair shows that one street of a kind can't be judged, and not that none can. The first staging of the container had three others, and got nobody flagged. With five it did.
