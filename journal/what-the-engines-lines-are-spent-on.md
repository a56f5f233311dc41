# What the engine's lines are spent on

**The target** was fewer lines in `trust`, `fusion`, `tracker`, `sight` and `region` than the 18,109 of 0.5.0. They have about 22,700, of which 2,600 are blank and 2,200 are comments. It is missed.

| | 0.5.0 | now | the largest additions |
| --- | --- | --- | --- |
| `trust` | 6,284 | 7,950 | what a witness can see (`visibility`, `weather`, `standing_walls`: 780), the search for a shift (510), levels (210) |
| `fusion` | 1,837 | 3,893 | `Coverage` (680), `Source` and `FullList` (740), bodies (180), unbound senders (150), scenery (120) |
| `tracker` | 4,992 | 5,092 | borne-out fields and accounts (320), the search in vectors (230) |
| `sight` | 908 | 1,221 | the skyline (280) |
| `region` | 4,088 | 4,569 | clerks (180), shedding (110) |

**What was tried.**

| search | found |
| --- | --- |
| [turning 36 rules off](which-rules-of-fusion-are-needed.md), one at a time | two that nothing needs |
| reading | `Tracks::inside`, with a second copy of `find_cells`: 23 lines, removed |
| functions that no other object file uses, and that the source names only to declare and define them | `Region::dossiers_behind`, which a test reads |
| the same count of names, for fields and constants | nothing |
| cppcheck's `unusedFunction` | seven that the source names only twice. The count of names finds a use of each |
| runs of four or more lines of one shape, of which we read the 40 longest in `service` | only lists of constants and fields |

**Why it is missed.** The target assumed that one account of sight would replace the rules before it. But most of those rules say which track a sighting is of, and the account answers another question.
Fog, walls, levels, shifts and crowds are new work, which 0.5.0 got wrong or did not do. There is no dead or copied code left to speak of, so 4,600 fewer lines would take a smaller design or fewer behaviours.
