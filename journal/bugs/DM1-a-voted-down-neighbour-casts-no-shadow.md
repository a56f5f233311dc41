# DM1: a real neighbour that is voted down casts no shadow

Found by a developer, who printed the looks round every honest vehicle that was accused of a miss on seeds 8100000 and 9700000.

**The promise.** Under 2% of honest vehicles are flagged, and an even split that counts the vehicle itself is no evidence.

**How it showed.** In 14 of raycast's 35 such cases, the judge found a clear view where the vehicle listed a real car, van or truck right in the way. It stood in a queue, and most had never seen
the truck behind. The rule for plain view convicted them after runs of 2 to 20 s.

**Cause.** A box lost its shadow as soon as two vehicles missed it and held 60% of the others' weight. That left out the vehicle's own word, so two against two was enough. It also took any miss
for a vote, down to 1.2 nats, and in a queue each vehicle casts such votes on what stands two places ahead. The same votes were far too weak to count the box as a phantom. A vehicle whose
neighbour cast no shadow then voted surely against what stood behind it, which spread the error and gave false phantoms too.

**Fix.** The box of a car or truck that the report lists keeps its shadow until those that miss it outnumber those that see it, the vehicle included, and the two surest misses add up to 7 nats.
That is 9.5 if another vehicle sees it, or two did within 5 s. People and clutter are as before. So is a box over 2 m high that nobody else has seen: the first form of this fix
let an invented bus excuse a hidden truck, which `test_an_invented_bus_casts_no_shadow` showed. In all the honest cases such a box had another witness.

On raycast at seed 9700000 the accused fell from 33 to 19, and those accused of a miss from 14 to 4. No catch changed there, nor those of the scripts `invented-occluder`,
`enlarged-occluder` and `colluders-hiding`. A liar gains an excuse where witnesses have only doubtful views of the box that it invents.

**Two smaller causes** came from the same cases.

- Of two buses side by side, flatland lets the one with the nearer centre hide the other, and so may any sensor whose boxes are a little off. The widest margins now allow for that.
- Witnesses that each saw one end of a 16 m lorry left two tracks of it, and it was blamed for missing itself. A vehicle's track within a long vehicle's own witnessed body is no miss.

**Tests.** `ListedBox` and `OwnBody` in tests/trust/occluders_test.cpp, and `OfTwoLorriesSideBySideTheNearerMayHideTheOtherByTheWidestRules` in tests/sight/shadows_test.cpp.
