# Proving a make on its live traffic

**The problem.** Admission took five commands and a recording. Fourteen hours of one make are 3.5 GB of JSON, and ten times that with its witnesses in a mixed city.
`record --make` dropped those witnesses.

`prove` follows the twelve regions where the make drives most, for two minutes at a time. It keeps other makes' reports only from the 100 m squares around the make's vehicles, in their form
on the radio, which is a tenth of the JSON. A look at the sample that shows nothing at least doubles it, since each look is another chance to pass by luck.

The alarm counts vehicles that go from no flag to one, against the time for which the make was judged. Counting flags would let one liar raise it. Its bar is three times the budget and
four vehicles more, which the demo's four liars don't reach.
