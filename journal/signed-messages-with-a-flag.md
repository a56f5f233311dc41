# A flag's signed messages

**The problem.** A flag's evidence was our word for what a vehicle said. Its signature ended at the gateway.

| where to keep them | why, or why not |
| --- | --- |
| in every report, and so in the incident archive | It triples the bytes on the report's path, for the few that are ever wanted |
| in the gateway's memory, until `flags export` asks | The pilot signs 27 MB a second, and a flag is exported days later |
| on the gateway's disk, once there is a flag | Erasure, roles, backups and ageing would all be needed a second time, on a machine that a fleet may own |
| **in the flag's region, which asks for them** | Chosen, and the only one built |

A gateway holds each sender's last 8 s, up to 64 KiB. For 3 s after a flag is committed, the region's answers to that vehicle have a bit set. The gateway then sends the messages, 6 KiB at a time, on a run of their own,
and repeats each load until the region says that it is synced. Nodes serve these requests with the strangers', when no report waits.

Each message is a key of its own. Appending to the flag's value would rewrite it for each load, and let two gateways overwrite each other. The messages go with the clip, or with `erase`. They link a pseudonym to a name, so a viewer gets none.
Nodes parse none of them: whoever reads the bundle checks the signatures.

**From the second tier on.** A flag had none if its only gateway died before hearing of it, since they were only in that gateway's memory. The bit is now set as soon as the vehicle has a pair in the second tier, which for a hider is
over a second before its flag. What no flag comes for is dropped 5.5 s later, by a new leader too, since the suspects are stored. At first a new leader took any message with no flag beside it for a suspect's, which would have destroyed those of a flag that it could not read.
Asking from the first disagreement would store most vehicles' messages. In 12 s of the town, with five liars, there were
64 seconds of pairs in the second tier for 1,440 of driving, so under 5% of a fleet's messages are fetched. Under format 5 nothing is fetched early, since 0.7.0 would never drop it.

**After a revocation.** The node refused the gateway, so an operator who revoked a liar at once lost the proof. A gateway that is itself sound may now still bring that vehicle's messages, and nothing else of it.

**Left.** Witnesses' messages are not kept. The bundle does not say which are missing.

**Test.** tests/live/test_signed_evidence.py checks each signature with the `openssl` command, and follows the messages through a leader's death, a restore and an erasure.
