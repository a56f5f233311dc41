# JG3: a bank of fog in the next region slows a catch in clear air

Found by a tester of the round's fixes, with `replay`. It breaks promise 5. It is a regression of RF5's fix, though one region that holds them all was late before too (7.7 s).

**How it showed.** An exact sensor hides a person 28 m off before four witnesses, and goes on listing cars 70 m off. Four honest cars, 90 to 120 m from it in the next region, see only 15 m. It is flagged after 10.8 s, against 2.4 s before. A hider of a car takes 9.4 s.

**Control.** It is caught in under 3 s if those four see normally.

**Cause,** from reading. Their voices now reach its region. They give it a horizon and end its good record, though it and all its witnesses still see far.

**Fix.** A voice from another region counts only within 75 m, and has no say in a region's haze or sun. One region that holds them all is still late.

**Test.** `test_a_person_who_is_hidden_far_from_a_bank_of_fog` in tests/live/test_open_spared_liars.py.
