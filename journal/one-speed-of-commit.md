# The last of the two-speed commit

The store has synced every round since format 4, but the register could still ask for a write without a sync, restart without its working state, and gather that state from the
promises of an election. Only the tests' rig still did any of it. All three are gone. A store of format 3 that lost its working files in a power cut still opens, and its
region's first leader may then begin without the tracks that another member had.

The model lost the power cut that takes working state. Its safeguard `NO_HOLDING` then had no counterexample, since runs with `WORKING` allowed no old or blank disk. Two of
the three now do. The third, with three restarts and two takeovers, keeps its good disks.

**That third run breaks with bad disks, and does so in the earlier model and without `WORKING` too.** A member with an old disk wins an election, and the model counts its disk as
good from that moment. It restarts before it has synced the state that it adopted, so its disk is still old, and then the only disk with the commit is blanked. That is two bad disks
at once, which the register does not claim to survive. The model should count a disk as good only once it is synced. That was not changed.

I also took the fault simulator's allowance for lost working state for a leftover. It is not: without it 16 of 1,200 seeds of `--strain` fail, all after a vouch for a region that had lost
several disks. It stays as it was. With it, 1,200 plain seeds, 1,200 of `--strain` and 200 of `--zones 3` pass, from 67000000.
