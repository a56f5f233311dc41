# SG3: a person whom an unbound sender lists is in no scene, and her neighbour is there twice

Found by a tester of the round's fixes, on a node and a gateway. It takes no fault and no liar, and breaks promise 3, since no scene is marked. The program before the fixes has it too.

**How it showed.** One unbound sender lists an adult, 0.4 m out towards a child who stands 2 m off. A second then lists both exactly, the child first. Every scene has the adult twice, and nothing within 1.6 m of the child.

**Control.** If the second lists the adult first, or the first errs the other way, both are shown.

**Cause,** from reading. `Rumours::hear` matches claims in the order of their list, each to the nearest rumour. The child takes the adult's rumour, which shows only its first word, and the adult begins another. Each later list does the same.
`neighbours_of` takes the nearest pairs first, and this does not.

**Fix.** A list's claims are filed in order of their distance from the nearest rumour.

**Test.** The third of tests/live/test_open_parties.py.
