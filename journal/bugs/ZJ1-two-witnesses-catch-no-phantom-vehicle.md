# ZJ1: a liar whose phantom vehicle just two witnesses refute is never caught

Found by an independent tester, with `replay`. 0.4.0 has it too.

**The promise.** A vehicle that steadily invents an object is caught within 3 s, while two independent honest vehicles see the place clearly.

**How it shows.** The liar invents a standing car, truck or bus in the open. Two honest vehicles with exact sensors stand 15 m from it. Scenes show it as `refuted`, but the liar's trust
stops at 0.5. After 57 s it has kept its weight and has no flag. A phantom car gives the same with the witnesses 10 to 35 m away, and with three at 35 m.

**Control.** With a third witness at 15 m the liar is caught in 2.9 s. Two witnesses catch a phantom pedestrian in 2.7 s, and a cyclist in 2.9 s.

**Cause,** from reading. `refusal_of` takes 2.5 nats off each miss, and divides the sum by 8 for a vehicle. So two witnesses need 6.5 nats each for a strength of 1, which these clear views
don't seem to get. `Pair::run_guilt` is never more than the run's weight, so a steady run just under 1 never convicts, however long it lasts.

**Worse than 0.4.0 at the margin.** In 382 random streets, 0.4.0 caught five phantoms that this code did not, four of them cars that scenes refuted. Lies of all kinds were caught as often
in both, 180 and 179 times. In one such street 0.4.0 takes 3 s, and this code leaves the liar at 0.5 after 17 s. The change behind that was not found.

**Fix.** A refusal is the sum of the two surest misses, and not of all. The old sum had to ask much of a vehicle's phantom, since seven middling views of a real car in a queue reached it too. It also let
each poor view take something away, so 18 witnesses could give less than two. A ballot counts its misses by eight levels of sureness, from which the two surest can be read and any vote taken out again.
[G9](G9-too-many-accused.md) has the measurements.

**Left.** Two witnesses at 35 m convict in 3 s of a car that appears in their view. If it was listed for over 4 s before they came, they take 3.6 s.

**Tests.** `test_a_phantom_vehicle_that_just_two_witnesses_refute` and `test_two_witnesses_suffice_from_near_and_far` in `tests/live/test_lone_sightings.py`, and two in `tests/trust/findings_test.cpp`.
