# BH1: an honest sensor's flicker added up to a flag for hiding a truck

Found by sorting the honest vehicles that were accused in `evaluate` by the rule that convicted them.

**How it showed.** A pair's evidence across runs accused 30 vehicles in 3,500 ten-minute drives of flatland, and 5 in 120 at the junction. Each had lost one truck for a report or two, again and again.

**Cause.** A vanishing counted in full wherever our geometry showed the truck. On flatland, another vehicle stood close to the line of sight, and the make's shadows were wider than ours.
At the junction the truck was a dark one, which 10 to 18% of its witnesses were missing too.

**Fix.** For a make that is seen to lose objects beside long vehicles, a vanishing counts only as far as the object shows past wide and round shadows. And it falls to 40% as the other
witnesses miss the object too. One of them is not counted, since it may be an accomplice. Neither rests on the judged vehicle's word, and neither slows the catch of a steady lie.

On flatland such flags fell from 9 to 2 in 1,150 drives. At the junction, flags for a hidden truck fell from 5 in 120 drives to 3 in 360.

**Cost.** On flatland, 33% of trucks that are hidden half the time are caught in 10 s, where 44% were. On the simulator, 34% of those hidden a quarter of the time are caught in 3 s, where 41% were.

**Test.** `ForgivesFlickerBesideALongVehicleOnlyIfTheMakeLosesObjectsThere` and `ForgivesFlickerOfATruckThatManyWitnessesLoseTooButNotASteadyMiss` in `tests/trust/judge_test.cpp`.
