# KV5: two vehicles that give a truck's size in feet get ten honest ones flagged and held

Found by a tester of the clients and connectors.

- **Promise:** colluders can deceive only where they outnumber the honest witnesses, and under 2% of honest vehicles are flagged (docs/promises.md).
- **How it shows:** two standing cars list a 10 m truck as 32.8 by 8.2 by 11.5 m. A second or more later, ten others begin to report, with sensors good to 0.1 m, and list it truly.
  After 2.2 s all ten are flagged as `altered`, and then held. The two keep a trust of 0.9, and scenes show a truck of 33 m. Each flag's `witnessed_by` names honest vehicles that gave the same size as the accused.
  `replay` and a live cluster both show it, with 4, 6 or 10 honest vehicles. A factor of 2.5 on all three sides is enough, and so is 3.3 on the length alone.
  In `replay`, a car or truck that the two give as a cube of 0.5 m gets all the honest flagged too. If the two also call it a pedestrian, they are flagged along with most of the honest. A height of 30 m stays in scenes as verified.
  If the two give every object in feet, as one wrong firmware would, either all the rest are flagged or cars of 15 m are verified. `diagnose` says "No faults found".
- **Control:** with true sizes nobody is flagged. If only one vehicle gives feet, it alone is flagged. If honest vehicles list the truck first, the two are flagged.
- **Cause,** from reading alone: `weights_of` in src/service/tracker/update.cpp weighs a size by its agreement with the track's weighted mean, so ten far-off votes together weigh less than the first two, and the mean stays.
  Those two then satisfy `Ballot::bears_out(kSize)`, which asks for two that agree and not for a majority. `majority_on` in src/service/trust/pairs.cpp counts all who see the object as being against the accused.
- **To repeat:** stand twelve cars on an ellipse of 22 by 16 m round a truck, each listing all the rest at 10 Hz. Start two of them 3 s early, with the truck's sides multiplied by 3.28.
- **Fix:** while most witnesses gainsay a size or a heading, a vote's weight falls only as its distance from the mean, and not as the square. The mean then goes to the median, whoever came first.
  Meanwhile, a size or heading that as many gainsay as bear out is held against nobody. Velocities did not have the fault.
  We replayed eight false shapes with 2 against 10, 2 against 3, 3 against 4 and 4 against 5. No honest vehicle is flagged, and scenes give the size to within 4%.
- **Tried first,** in a working copy: full weight for a dissenter of the majority, and then also none for the outvoted. Each swung between the two sides, and left four honest vehicles flagged by three in some cases.
  The median alone was too slow for a majority of one, which was flagged in 3 of the 32 cases.
- **Cost:** no format changed. On seed 8100000, the simulator's, flatland's and raycast's accused stayed at 13, 20 and 23, and validation's went from 23 to 24, over a span that holds other fixes too. Catches are as they were.
- **Open:** on an even split the first still prevail, and the others are flagged. Three or four that give a false size first are not caught by a majority of one, and nor is a false height alone. `diagnose` is unchanged.
- **Test:** tests/live/test_first_word_on_a_shape.py. Its even split is expected to fail.

`OpenLies.AFalseHeightAloneIsCaught` is expected to fail.
