# What the new doubts cost (WD1 to WD4)

**The problem.** Levels, last words, the account of sight and bodies each excuse something, and each excuse is a liar's to use. A tester who wrote none of them replayed small streets of its own on each
mechanism and on 0.5.0: drawn ones aimed at the code, and 40 random ones of four to eight cars for each kind of lie or weather.

**Open.** Each has a test in tests/live/test_open_doubts.py that is expected to fail, and a control.

| id | street | 0.5.0 | now |
| --- | --- | --- | --- |
| WD1 | Three cars share an error of 7 m on a street along a tunnel, beside four that are right | they lose their weight | their copies of seven cars are verified |
| WD2 | An accomplice tells the lie for 0.4 s and falls silent, before two honest witnesses | caught in 2.3 s | caught in 10.7 s |
| WD3 | One liar goes on listing a person who has gone indoors, before three witnesses | caught in 21 s, and a car not in 55 | the same |
| WD4 | One liar adds a truck to the end of a standing body of 45 m | caught in 2.4 s | not caught in 11 s |

WD2's reports are those of an honest seconder whose radio fails. WD3's cause was not traced. The same file shows that low sun gets vehicles flagged, as it did in 0.5.0.

**Found, and sent back to be mended.** A worker in an unmapped yard over a tunnel was refuted, and the first fix of that freed hiders on bridges. An accomplice that spoke for 0.4 s in every 9 shielded a liar for good.
One vehicle made a verified wall of 1,500 m. A hider faked a wall by leaving out witnesses that look ahead. A liar stretched a long body over an empty road and hid a truck behind it.

**Wrong guesses.** These gained a liar nothing over 0.5.0: a faked shift for one report in every 7 to 25, late reports from an accomplice, three that fake fog among six or nine, a box of 1,500 m as a screen, and a poor
witness beside the liar. Thinned senders with loss, wrong clocks and dropouts gave no worse result in any of 150 random streets.

**What it shows.** The random streets with plain lies found almost nothing. The regressions came from reading an excuse's conditions and then meeting them on purpose.
