# Without stand-ins

## The problem

One crash marked 18% of the demo's scenes truncated, and a tenth of the nodes marked 70%, so the mark told a vehicle little. [A follower that was left alone](a-lone-follower.md) answered
vehicles for up to 8 s, and so did a lone leader. The rest can't tell such a member from a dead one, so they marked their scenes for as long, and so did their neighbours.

## Why no design has both

Take one history in which a member dies, and one in which it is cut off with a vehicle that sees a person. The others get the same messages in both, so their scenes are whole from
the same instant, and by then the member must have stopped answering. Take a third in which all the others die. The member gets the same messages as in the second, so it stops
then too. **A lone member can serve for no longer than one crash marks scenes.** A refused connection doesn't part the histories, since [a firewall refuses too](bugs/H2-a-rejecting-firewall.md).

## The two designs

With stand-ins is 0.5.0's, and every commit before "Let only a leader answer without a quorum, and for 600 ms". Twenty node processes in three zones served 120 vehicles, and each fault lasted
the last 20 s of the run (`tests/live/test_shadows.py`, one run each, on a shared machine).

| fault | marked, with | without | fresh, with and without | degraded, with | without |
| --- | --- | --- | --- | --- | --- |
| one crash | 31.7% | 1.1% | 100% | 0 | 0 |
| a tenth of the nodes | 36.9% | 2.4% | 100 and 99.9% | 0 | 0 |
| one zone | 40.4% | 3.8% | 100% | 0 | 0 |
| a cut into halves | 100% | 99.9% | 100% | 0 | 0 |
| three members of one region | 45.4% | 8.4% | 87.6% | 4.9% | 0.2% |
| the fault simulator's storms, 600 and 2,000 seeds | 42% | 29% | | 4.2% of answers | 1.0% |

Without them, nothing was marked after the first second of the first three faults. Stand-ins gained something in one fault of five: 8 s of scenes in which nothing is verified, and which
`check` counts as no answer. The halves are marked for another reason, that nearly every region has a neighbour's leader on the other side, and those scenes really lack reports.

So they went, with the loans of frame numbers, farewells, followers' leases and `spec/frames.pml`. A long lease for leaders alone was not built: every node leads something, so every crash would still mark for 8 s.

## What it costs

- A region without a quorum is silent after 0.6 s. So is one whose election is held up by the disks.
- Two nodes serve a region only while its leader runs.
- Among slow or thinned senders, the marks still last until those have listed everything again, so about 2 s.

## What had to be kept

- **Doubt for a silent member.** Vehicles that reach only a cut-off follower are now answered by nobody, so no scene owes their objects. They are still missing witnesses, so the leader waits for them as before, and marks nothing.
- **The lease is checked when an answer leaves,** as well as when a report comes. A sleeping leader is confirmed once a second, which is longer than the lease, so it takes the report and answers once it has committed.
- **The lease runs from the last poll,** not the last commit, or a slow disk would silence a leader that has its quorum.
- **Voters must remember for a whole lease.** A promise told of Appends up to 500 ms old. `NO_LONG_MEMORY` in `spec/leases.pml` shows what a shorter memory does.

## What went wrong

- Storing a running lease in the state at every change of members failed 19 seeds of 600 on the simulator's rules for commits. Its ledger follows the host's proposals, and this write was the register's own. A change now waits out the lease, unless a member is revoked.
- `ASlowNetworkDoesNotMakeEveryNodeDialEveryOther` reached its limit of 55 links, and gave 54 or 55 on five seeds. A narrower window of dials gained 0.3. Dialling no more members while one names a leader gave 50.
- One rolling restart of three nodes left 62 reports of 560 unanswered, on a busy machine. Its logs were lost, and 160 repeats, 72 of them on one crowded core, did not show it again. Nor did 152 with stand-ins. It is not traced.
- After three nodes had each been alone for 6 s, a liar was caught late in 2 runs of 17, and in 2 of 12 with stand-ins. In the one that was read, its dossier took 1.8 s to come. A recovering leader passed on one
  report in six, at random, to ask for a dossier. Vehicles now take turns, and none of 36 runs was late.
- In one run of about 70, the test of a second program got no frame from the node that was vouched for. That is not traced either.
