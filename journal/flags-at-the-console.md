# Working through flags

At 4,000 vehicles a city gets hundreds of flags a day, and the console was made for two. Each view was built afresh, so a
look at one flag lost the search, the filter and the place in the list, and every refresh moved the rows.

## What a flag's state is made of

A region stores a flag once, as it was raised, and whichever region holds the dossier stores each later event. The console
joins them. The other way was to update the flag where it was raised. That needs a reliable message from the holder to a
region that may be down, for every working-off, so it was not built. The price is that a silent region can hide an event as
well as a flag, which is why every list and export names the regions that did not answer. A leader that has lost its
majority counts as silent, since a successor may know more.

Stored flags have no format number. A value of 0.3.0 begins with its vehicle's id, which is also in its key, so the reader
tries that layout first and needs no migration.

## Deciding

An order's answer can be lost, and a repeat of a clearance then finds nothing to clear, just as a second operator does. So the
answer is not believed either way: after the orders, the console reads the record, and reports success only where this
operator's own act is in it or the order was accepted. That one rule makes a repeat safe and tells the second operator who was first.

The first version of `flags clear --make M` also cleared lies that an operator had confirmed, and would have cleared a
vehicle's unrelated flag elsewhere had it used the rule for ids. A choice by filter now skips confirmed flags, and refuses a
vehicle unless all of its open flags were chosen.

## The list

The order of the rows is frozen until the operator asks for news. Only a row's state changes in place. One thing was missed
until a browser test failed: a flag's id changes when its vehicle's name becomes known, and it then looked like a new flag.

With 8,000 made-up flags put into the page's answer, in headless Chromium on a shared 32-core machine at a load of about 25,
the longest task of the page was:

| ms | loading | idle | a key | opening a flag |
| --- | --- | --- | --- | --- |
| a pin for each open flag, and every row redrawn each second | 3,179 | 104 | 384 | 704 |
| 300 pins, rows redrawn when they change, and cached formats and search text | 107 | under 50 | under 50 | under 50 |

The three changes were not measured apart.

## Clearing and confirmed flags

Clearing resets the whole dossier, so it can't take one flag and leave another. That gave two surprises. A sweep by make skipped a confirmed flag without a
word, and clearing a later flag by its id took a confirmed one with it.

| option | verdict |
| --- | --- |
| clear single flags in the dossier | Not built. The sums and pairs behind one flag can't be told from the rest, and the record would change for a rare case |
| demand the id of every open flag | It would break scripts that clear a vehicle by its latest id, as 0.3.0's runbook says to |
| demand the id of each confirmed flag | Chosen. A sweep lists what it spared and exits with 1, and the browser asks for a tick |

The first version of this trusted the list of flags. With three of six nodes killed, a held flag was listed as open, because its hold was stored in a silent
region. A confirmation can vanish in the same way. So while a region is silent, a sweep is refused, and earlier flags must be named too. The check is made by
the operator's program and not by the holder, so a confirmation that arrives during the clearing is not seen.
