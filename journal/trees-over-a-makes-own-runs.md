# Trees over a make's own runs

**The problem.** The built-in trees over runs doubt every view that any make finds poor. A make's own trees need no liars: they can tell its honest runs of missed trucks from spells in which it listed the truck.
An offline trial had gained up to 11 points that way. We set the test beforehand: 5 points on the validation set in the real judge, at equal accusations, and no cell over 2 points worse.

Scores are as in [A closer look at trucks](a-closer-look-at-trucks.md).

| offline: trucks in 3 s at 1% accused, on 22 makes | raycast | flatland | validation |
| --- | --- | --- | --- |
| the built-in model | 50 | 88 | 58 |
| averaged with the make's own trees over runs | 72 | 91 | 64 |
| no such trees, but the make's own odds of seeing fed to the built-in ones | 76 | 91 | 72 |

So the gain is real against the built-in model, but fitting the views gives it already, from thousands of times as many examples.

It then ran in shadow in the real judge, on five makes of the validation set, with 791 lies and 650 honest drives. Every row has the closer look.

| the odds of a run | score |
| --- | --- |
| the built-in trees alone | 75.2 |
| 30% from the make's trees over runs | 75.4 |
| half from them | 75.3 |
| **30% from the run's mean odds of seeing** | **76.7** |

**It failed the test, and is not kept.** The code is in "Fit trees over runs for each make", which the next commit takes out. It used twelve of a run's cues, since only those can be had for a truck that is listed.
Nineteen, offline, gained about 2 points over the last row on the validation set, and lost as much on flatland. We did not finish the shadow run on the other generators.
