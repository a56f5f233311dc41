# Bodies are matched by the ground that they cover (Q10, Q11, Q12)

**The problem.** `match_parts` knew one shape: parts in a straight line, behind a large tractor, 26 m at most, and never a standing car. So a reach stacker was held for hiding its container,
and a car for listing a car and its caravan as one box. Those who listed a train whole were held if others listed its wagons, and a train was shown twice.

**How it was measured.** We wrote 65 honest scenes of 10 s and 19 with a liar: lorries bent by up to 90°, listed whole by one to four of five; caravans; a forklift, a straddle carrier and two trailers; and
trains at 0 and 8 m/s, listed whole, in wagons, by stretches of 20 to 65 m, and in mixtures.

| | 0.5.0 | now |
| --- | --- | --- |
| honest scenes with somebody accused, or a train shown twice | 27 | 4 |
| of 18 liars, never flagged | 3 | 2 |

**The design.** `fusion/wholes.cpp` has one notion of a part, for people and vehicles alike. A box *holds* the parts on its ground, parts are *linked* if an end of one touches the other, and linked parts may *fill* a box.
The same three tests run both ways: the report's box against the witnesses' parts, and their box against its parts. A vehicle's own body also holds what it could tow or carry.
The tracker only learnt that a train's stretches may lie a quarter of their length apart, and that wagons pass through a train's box, so the two keep separate tracks.

**What failed on the way.**

- *Any track could link two others.* The liar's own stretched box, left over as a track that nobody listed, joined two trucks that stood 2.5 m apart. The catch went from 2.3 to 4.9 s, and a box of 60 m was never caught.
  Only what two witnesses bear out links further now.
- *A box on a track of its own could stand for one vehicle that it covered.* A truck that was moved along its lane then went free. It takes two parts, or a train.
- *Any boxes in a long one could fill it, linked or not.* The witnesses of two trucks then never denied a liar's train over them. That holds only for a train that is borne out.
- *A car at over 4 m/s could tow anything,* as in 0.5.0. With the longer coupling of wagons, it could then hide a truck 3 m behind it.
- *Separate tracks for trains and wagons, alone.* A liar's 60 m box over two moving trucks got its own track and shaded both, which took 4.7 s. Such a box is now judged as a false account of one of them.

**What no judge can tell apart.** A truck that leaves out a truck within 1.2 m behind it, or crosswise within 1.2 m of its front, sends the reports of one that tows or carries it. So does a car with a van close behind.

**What is left.** The four honest scenes are tractors whose trailer, at 60° or more, passes right beside the sensor. By reading, the judge cuts such a box back to 2 m from the sensor, so the tractor answers for a car behind it.
As in 0.5.0, two liars are not flagged within 7 s: one with a box of a car's girth over a bent lorry, and one that hides a whole train with cars nearby. One wide box over two trucks side by side takes 4 to 7.5 s.
A hider of a 90 m train whose middle was 15 or 35 m along the track went free, since most of it was in a poor view. A missed train is now looked for in its nearest 26 m, which catches both in 2.25 s from 12 m away.
A box whose middle lies on a train may reach any way beyond its end. At first any box that touched one could.
On flatland, one more moved car of 68 is late, and one more late truck of 40 is not caught in 10 s. The other generators and the honest accused are unchanged.
