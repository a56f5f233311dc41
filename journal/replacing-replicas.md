# Replacing replicas when any disk may be old

This is the rule of 0.3.0. [Five members](five-members.md) replaced it with joint quorums.

## The problem

A restarted replica doubts its disk, and restores its pledges from the other two. That argument needs it to know who the
other two are, and membership is on the very disk that it doubts. One replacement had been modelled in a throwaway form.
Successive ones, and a node that leaves and returns, had not.

## What the model and the random test showed

Each rule has a switch in `spec/register.pml` that removes it. `TRAILS=DIR spec/check` writes out the counterexamples.

| rule | without it |
| --- | --- |
| A newcomer waits for word that its roster is *committed* (`NO_ADMISSION`) | It recovers from a roster that only the leader has, and wins an epoch with it. The other survivor restarts, the leader loses its disk, and they recover from the old members and give that epoch out again. It takes two restarts, so a search with one finds nothing. |
| A node that returns gets a new seat (`NO_NEW_SEAT`) | A candidacy from its first membership succeeds in its second. |
| A node that leaves keeps the new roster (`NO_TOMBSTONE`) | After two replacements, one blank disk and one member that never heard of them revive the first roster. |

Two rules are for liveness, which the model doesn't check:

- **An invited node writes a header before it accepts.** Otherwise a newcomer looks like a lost disk, and one real blank
  during a replacement makes two, and stops the region. The write also keeps slow disks out.
- **A begun replacement proves that its roster was committed.** Seed 5024 of the random test stuck without this: a leader
  that had itself been the last newcomer lost its disk in mid-replacement, and nobody left could admit it again (2890b75).

Seed 2781 found that the status called a region whole in the middle of a replacement, when it can't spare a node.

## Wrong guesses

- **Removing the candidate's sync of its own promise would break the model.** With one takeover and two restarts it
  doesn't, and a larger search ran out of time. A restart ends the candidacy, and the echoed random number discards its
  answers. The sync stays, since it also stops a node with a hung disk from fencing the others.
- **A vouch could just waive the missing answers.** That does nothing for a sole survivor, which still has no majority.
  So a vouch founds a new roster from the newest copy within reach, and the ordinary rules grow it back to three. One path
  serves two blanks, a member that never returns, and two dead.

## Not built

A replacement can't be abandoned. If a survivor dies between its two commits, the region waits for it or for a vouch, even
though the leaving member may be well. The leader narrows that window by starting only just after both survivors have
answered. Abandoning would let one generation have two successors, and the rule that any roster can be believed on sight
rests on there being one.
