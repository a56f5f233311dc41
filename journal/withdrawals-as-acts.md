# Withdrawals are acts, and a signature covers hashes of names

## The problem

0.7.0 inferred a withdrawal from the difference between two rows of the ledger, by SQL triggers, and told the nodes one rising number for each vehicle. Numbers don't merge: a later one hides a lost one. So it grew lists of earlier numbers, runs of hashes, and a quota. Over ten entries in `bugs/` are of that design, and two stayed open:

- OC3: with the row lost, an expiry that was brought forward looked like a new binding.
- OE4: of a long list of expired rows, only 1,024 reached the cluster file.

Each withdrawal also silenced the whole vehicle at any gateway that had older bindings.

## The design

A withdrawal is a pseudonym's keyed hash and an end. The set merges by taking the earlier end, so no order of files or ledgers matters. `harborline withdraw` makes the act whatever the ledger knows. Bindings carry each hash, a gateway names it with each report, and the node that opens the report holds it against the report's own date. An end that has passed is stored as the epoch, so no clock decides it.

| question | options | chosen |
| --- | --- | --- |
| Which hash | Unkeyed, so that old bindings would do. But then any viewer could match pseudonyms on the air to vehicles | The keyed one that 0.7.0 already stored, so its withdrawals are acts with no migration |
| Where a gateway names it | In its certificate, with no change to requests. But each change of pseudonym would start a session, and a liar could change with every message | After each request, in 11 bytes, or 19 just after a change. The head has no free bit, so a value of the certificate announces it |
| How many | The last alone. But a thief's sensors and parts would then pass under the owner's pseudonym | The last two within 1.1 s |
| Old gateways and bindings | Go on raising the number for them. But a moving number hides the lost ones of earlier releases | The numbers are a floor. One bit says that a vehicle has a withdrawal that no number stands for |

None of the other options was built.

## Before `upgrade`

Nodes of 0.7.0 know only the number, so under format 5 each act raises it too, and bindings keep their first form. A gateway names signers only if its file has hashes, so the file's format is also the gate on the wire.

I first deleted the lists and runs there too, for one rule: a rival file with an unknown act raises each of our floors that is above its own (61563bea). A second reader showed that to be a regression. It missed a lost withdrawal that has no hash. And a node of 0.7.0, given no list, took a later number for one that knew the lost act, so the two releases kept different files. So `cluster/floor` has 0.7.0's rule exactly, in 50 lines. Its writing can go with format 5. Under format 6 no withdrawal moves the floor.

## What a row in `bind` means

At first `bind` kept two guesses. It took an earlier expiry than the ledger's for a withdrawal, which a lost row hid (OC3). And it guessed whether the ledger might have lost rows. If so it withdrew up to 1,024 expired ones, and past that raised their vehicles' floors. Otherwise it only marked them in the ledger. Either way it exited with 0, and one more lost ledger revived what had not reached the cluster file (OE4).

| option | cost |
| --- | --- |
| `bind` refuses every expired row | The plainest rule. But the manual of 0.7.0 withdraws by a past expiry, so a script that ends a stolen key would leave it in force until someone read the error |
| Every expired row is withdrawn, with no limit | A list may have a million rows that are simply old, and those took 16 MB of a file that every node holds |
| **A past expiry asks for a withdrawal, no other row does, and what is not done in full is refused** | A list with many old rows needs `--skip-expired`, and an end that is still to come needs `withdraw` |

Only the last was built. What a row asks for no longer depends on the ledger, which decides only whether it is a repeat or is refused. Under format 5 an expired row that the ledger lacks is always refused, since its withdrawal would shut the whole vehicle out. Under format 6 no command moves a floor, but for one that the ledger has missed.

## Names

An erasure that reached a restored cluster late left the name in every node's file, since the signature covered it (OA4).

| option | cost |
| --- | --- |
| One signature over salted hashes, with a salt in each entry | 16 bytes that don't compress for each enrolment and act. Every node would unpack and hash all of them for each version |
| **The signature as it is, and a second over the hashes** | About 90 bytes. Only the authority, and a node that drops a name, do the hashing |

The second signature covers the content with every vehicle's name taken out, and one salted hash of all that names each vehicle. The salts follow from a seed in the file. Dropping a name takes the seed out and lists the other vehicles' salts, 16 bytes each until the next publication. Anyone can drop a name, so a file that lacks one must show its erasure, and of two copies a node starts from the fuller.

With 40,000 vehicles and a file of 4.6 MB, `revoke` takes 0.52 to 0.72 s of CPU, against 0.30 to 0.32 s in 0.7.0 (three runs each, on a busy machine). That is the price of the hashing.

The salt hides the group, make and details. It does not hide a name that can be guessed, since the vehicle's id stays, as it does in its dossier. A file from before format 6 has no second signature, and keeps the name until a `publish`.

## What the tests found

`ActsSurvive` plays random stories of withdrawals, backups, restores and old files. It now runs in either format, and across an upgrade. One new seed left a withdrawn pseudonym with weight under format 5. I guessed that a repeated withdrawal must raise the floor though it is no news, and made it so, but the seed still failed. The cause was that withdrawing all of a vehicle's pseudonyms set its floor one above the cluster's, which could lower the one that the same list had just raised. By reading, 0.7.0 has that fault too.

A restore raises the format to 6, so a withdrawal that was lost under format 5 is repeated with no new number. The old file's floor then looked like news, and cost the vehicle every pseudonym in seven seeds. A floor now counts as known if all that it stands for has been withdrawn again.
