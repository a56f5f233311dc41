# GW3: a restored gateway honours a withdrawn pseudonym

**Cause.** A gateway had only its own disk's word on its bindings.

| option | why, or why not |
| --- | --- |
| nodes tell the gateway the latest serial | It speaks before it has heard, and must then drop all its bindings |
| nodes refuse a gateway whose file is old | Each withdrawal would silence a whole fleet until the file had been copied |
| the cluster file lists withdrawn pseudonyms, and each report names its own | A stolen vehicle has thousands, and nodes would learn every pseudonym |
| **the cluster file has one number for each vehicle that has had a withdrawal** | Chosen, and the only one built |

A gateway gives the number that its bindings have for the vehicle, and nodes refuse a lower one. So a withdrawal takes effect with the cluster file, and stops only that vehicle until the new bindings come.
The ledger notes it in the transaction that shortens the expiry, so a `bind` that is cut short loses none. Rival cluster files keep the higher number.

**Left.** The gateway is not told why that vehicle goes unanswered. A `restore` that has only an older cluster file forgets the number until the next `bind` that changes something.

**Tests.** The expected failure asked that the gateway count no bindings, which presumed the first option. `test_a_gateway_with_old_bindings_gives_a_withdrawn_pseudonym_no_weight` sends the signed messages and reads the scenes.
