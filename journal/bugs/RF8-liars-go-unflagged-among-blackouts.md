# RF8: more liars go unflagged among blackouts and vouches

Seen when the record's check was repeated on 2e3429e7. It was traced, and is no regression.

**How it showed.** One campaign on five nodes has blackouts, vouches, old disks and power cuts for 150 s. In three runs, 21, 9 and 10 of its 91 liars were never flagged. Its one run on cbe1c547 had 3.
The checker found no breach, since none of them was witnessed with a weight for longer than promise 5 allows.

**Cause.** The campaign's two threads race for the nodes, so one seed gives a different series of faults in each run. A lie lasts 9 s. Killing three of five nodes stops the service for up to 6 s, and a vouch for 5 to 7 s, and these often come in a row.
So the count follows how many lies fell almost wholly in an outage, on either program:

| program | run | never flagged | lies with two witnesses of weight for 3 s or less | never flagged, with more than that |
| --- | --- | --- | --- | --- |
| cbe1c547 | 1 | 3 | 6 | 3 |
| cbe1c547 | 2 | 20 | 21 | 2 |
| cbe1c547 | 3 | 14 | 29 | 1 |
| cbe1c547 | 4 | 16 | 20 | 2 |
| 65b322b3 | 1 | 14 | 14 | 2 |
| 65b322b3 | 2 | 22 | 26 | 0 |
| 65b322b3 | 3 | 25 | 26 | 3 |

Of the five in the last column on the newer program, four lost their weight within 3 s of judging and kept none while they lied. Their runs seem to have waited for missing witnesses until the lie was over, which is [YC2](YC2-a-parking-car-stops-the-judge.md).
The fifth was judged for 3.3 s, in two pieces 5.6 s apart. A vouch took as long on both programs.

**Wrong guesses.** That the alarm of RG3 or the wait of DE2 had left liars with no flag.

**Fix.** None, since a cluster that is down judges nobody.
