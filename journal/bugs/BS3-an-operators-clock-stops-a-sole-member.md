# BS3: an operator's slow clock makes `nodes add` stop a cluster of one

A tester's lead, from [YR1](YR1-a-postponed-enrolment-stops-a-sole-member.md).

- **How it showed:** with the operator's clock an hour slow, `nodes add` stopped every region until the new node ran. With it an hour fast, a node that was restored from before the command led on, though it had been given the newer file.
- **Cause:** the node compared the act's time of day with that of its own start, to learn whether it had [started from an old file](RS3-whole-backup-of-a-sole-member.md).
- **Fix:** a status names the node's present run, by the monotonic time of its start. An act that brings a node lists the runs of the sole members that the command found. Any other run doubts its disk.
- **Cost:** a sole member that the command could not reach, or that restarts before it has the file, waits for the new node or a `vouch`.
- **Tests:** the two tests of an operator's clock in tests/live/test_sole_members.py.
