# JG4: three of one group pass for an outage of three witnesses

Found by a tester of the round's fixes, with `replay`. It breaks promise 5. It is a regression of DE2's fix, and 0.6.0 passes.

**How it showed.** Three cars of one group stop sending together. A second later, another vehicle invents a person for 5 s before four witnesses. It has no weight from 2.7 s until the lie ends, and then has trust 0.9 and no flag. Before, it was flagged in 2.7 s.
Three of different groups do the same from 70 m off, which DE2 allows for only as a delay.

**Control.** With two that stop, it is flagged.

**Cause,** from reading. `Coverage::silenced_near` counts vehicles. One group is one witness, which could not level four.

**Fix.** A group counts once. Three of different groups still leave a lie that ends within 10 s unflagged, though its liar has no weight meanwhile.

**Test.** `test_an_inventor_is_flagged_though_one_group_has_just_stopped` in tests/live/test_open_spared_liars.py.
