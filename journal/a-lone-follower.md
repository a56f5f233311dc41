# Frame numbers for a follower that is left alone

## The problem

When twelve of the pilot's 120 nodes were killed, four regions lost their leader and a follower. Their vehicles got no
scenes at all, though a healthy node was receiving their reports. A scene without trust needs no majority. Its frame number
does: it must be above the dead leader's, below the next leader's, and nobody else's.

The follower can't tell a dead leader from a cut cable. One lost datagram brings a vehicle to it while the leader is well, and
a vehicle drops every frame below the highest that it has had.

## Options

Only the last was built. Each of the others fails on a case that needs no measurement.

| numbers | why not |
| --- | --- |
| a band at the top of the last epoch, one for each seat | A follower that restarts would use its band again. A mark on its disk doesn't help, as the disk may be old. And a vehicle that has had one such frame shuts a live leader out until the next epoch |
| a new epoch, promised to itself | Two followers can promise themselves the same one, and every cut would cost a takeover on healing |
| counters that follow the time, interleaved by seat | That no number names two scenes would rest on clocks, and on every node being upgraded |
| the leader moves up when a vehicle acknowledges a higher frame | A liar could use up the epoch |
| **a block lent by the leader, and kept in memory** | chosen |

An epoch's leader is one process, so its memory is the whole truth about that epoch's numbers. The loan needs no disk and no
change to the register. A leader of 0.1.0 lends nothing, so a cluster in mid-upgrade is as safe as before. The leader moves
above a silent follower's loan at 250 ms, and the follower starts at 400 ms. If that order fails, vehicles drop frames, and
are never given a wrong one.

`spec/frames.pml` shows what each safeguard is for. Without the request's random number, a late answer revives a used loan.

## What it costs

A message a second to each follower, and three blocks of the epoch's 64 for each follower that fails. A follower that has
fallen silent gets its next loan only once it has kept up for 2 s, or a slow disk would use up an epoch in seconds.

The stand-in starts with no tracks and takes no views, so its scenes are always marked truncated. Sending views would have
been easy, but neighbours take them for a sign that the region can accept dossiers.

## What the campaign then found

With a cut, two nodes may answer one segment's vehicles, and neither has all the reports. That was already so of a deposed
leader. In random seed 6, as a cut healed, the new leader's scenes lacked two objects that only the old one had been told of,
and were not marked. A leader now marks its scenes truncated while a member is out of touch and a vehicle that it holds has
fallen silent. Marking them for as long as a member is away would have marked every scene of a region with one dead node.

Seeds 15 and 18 each then had one object missing of 800,000. In one, the new leader had no majority either, and heard every second
report. In the other, a vehicle crossed a boundary 100 ms into a cut, before the neighbour counted as cut off. A skipped report
now marks the scene in both cases. It can't always, since radios lose reports too.
