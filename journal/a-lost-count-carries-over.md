# A lost count carries over to what the same witnesses alone see

**The problem** (Q7, and what was open of [EH4](bugs/EH4-phantoms-shadow-each-other.md)). Seven vehicles stand on a ring of 36 m, and three invent ten trucks on a ring of 18.8 m. Three honest vehicles were flagged as hiders, and five of the trucks were verified from the start.

**Cause.** A sighting counts from any distance, and a miss only within 50 m. The truck nearest the liars was 33, 47, 52 and 55 m from the honest four, so it stood at three against two. On the far side the same three lost, three against four.

**Options.** Counting silent vehicles beyond 50 m as deniers was not built: honest sensors lose much there, and a wider ring defeats any range. Instead, those that lose the count on some vehicles are outvoted, and what only they see is neither verified nor held against anyone, once somebody misses it.

We replayed 60 random layouts, with three to five liars, one or two more honest vehicles than liars, and five to ten cars or trucks. The last column is what flatland and raycast lose of 212 hidden trucks and moved cars in 3 s. The variants were switches in a working copy.

| rule | layouts with an honest vehicle accused | with a phantom verified | catches lost |
| --- | --- | --- | --- |
| none | 2 | 10 | |
| one loss, with a miss in a good view | 0 | 2 | 2 |
| one loss of three witnesses or more, in any view | 0 | 0 | 2 |
| **two losses, in any view** | 0 | 0 | 0 |

A ring of cars gets no miss in a good view, since each miss shares a shadow with the next. Honest witnesses do lose one count now and then, so it takes two.
A hold of 0.5 s, and then of 1.3 s, let a phantom be verified when its one denier's vote lapsed. It now stays unverified for as long as its witnesses are outvoted.

**What an attacker gets.** To have honest witnesses outvoted, it needs as many vehicles as they are, and at least three. It then gets objects unverified, and never a flag.

**Still open.** The liars were caught in 2 layouts of the 60, as before. Each honest vehicle's vote past a box that may be real is a head and no evidence, and a row of real trucks behind an unmapped wall sends the same reports.
Colluders that invent only where they are most of those within 50 m are not outvoted, and deceive there.

**Tests.** The last of tests/live/test_fields.py, and tests/live/test_open_colluders.py.
