# Proving a make on its live traffic

**The problem.** Admission took five commands and a recording. Fourteen hours of one make are 3.5 GB of JSON, and ten times that with its witnesses in a mixed city.
`record --make` dropped those witnesses.

`prove` follows the twelve regions where the make drives most, for two minutes at a time. It keeps other makes' reports only from the 100 m squares around the make's vehicles, in their form
on the radio, which is a tenth of the JSON. A look at the sample that shows nothing at least doubles it, since each look is another chance to pass by luck.

The alarm counts vehicles that go from no flag to one, against the time for which the make was judged. Counting flags would let one liar raise it. Its bar is three times the budget and
four vehicles more, which the demo's four liars don't reach.

## Two grades

No make had ever passed, since a pass asked for 99% of planted trucks and phantoms. So everybody ended at `admit --force`, which asks for nothing.

Admission gives a make weight, and its flags consequences. The first grade asks only what that needs: that few of its honest vehicles are accused. That alone would pass a broken make, since a fit lengthens its limits until nobody is accused.
With KITTI's errors, a fitted model had accused none, and caught 1% of trucks and 6% of phantoms. The production-grade generators had 66 to 99% and 84 to 96%. So a third of those two lies, together, must be caught in time. The second grade is the old demand, and admits nobody by itself.

`--sample` keeps the sample as an ordinary recording, so that `diagnose` reads it, and a run that was stopped loses nothing. It is not the default: it takes ten times the room, and names where vehicles drove.
Keeping the packed form would have been one more stored format, which no other command reads.
