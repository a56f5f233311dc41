# The operators' side of the rows

## The problem

The tools tried to notice lost flags. A directory kept a receipt for each region, `vouch` compared dossiers with the regions' records and put flags back by orders, a backup refused a cluster with a loss, and a second `vouch` and `dossier --restore` ended the alarm.
Each path had its own gap. A receipt did not count a parked flag (OJ3), a new directory had none for the liar's home (OJ5), and an accepted loss alarmed again (KH5). In all of them the tool had seen the flag, and had kept only a number.

## What was chosen

A directory keeps the flags themselves, as rows, and nothing asks whether any were lost.

- **At each contact.** Every status carries a digest of the node's rows. An administrator's client that sees another digest fetches the slices that differ, and offers what the node lacks. It does that once as it starts, so `dossier` and `publish` count too. Nodes are grouped by digest, so a cluster that agrees costs no further question.
- **A holder's answer** is merged at once, since a decision may be on no other node yet.
- **`vouch`, `upgrade`, `backup` and each list of flags** go further, and level with every node that answers. Only the first two fail if a node does not store them.
- **A restore** gives each new node the rows of the backup and of the directory, and puts format 6 in force, since an older one has no probation. So flags since the backup survive if the directory does.
- **An old backup, and `upgrade`,** make rows from dossiers and from the regions' records. The records matter, because 0.7.0 backed up some dossiers that had lost a flag.
- **A backup under format 5** has no rows, so 0.7.0 can still restore it.

## Options that lost

None of these was built or measured.

| option | why not |
| --- | --- |
| List flags from rows alone | A row has no time, place or operator, and does not say whether a flag was cleared or worked off. Records still tell the story, and rows fill in what they have lost |
| Let a row overrule a record | Under format 5, a leader of 0.7.0 clears a flag and tells no row. So where a record is closed and its row is open, the holder is asked |
| Call a row's state sure while a region is silent | The region may be deciding beyond a cut. The state stays `unknown` unless the holder answers, so that part of the old code stayed |
| Have nodes scan parked dossiers before `upgrade` | The backup's reader already reads them all, through changes of leader |
| Save the directory's file at each change | It is 6 MB for 40,000 vehicles, at three changes a second. A command saves at once, and then spends at most a twentieth of its time on that |

## Cost

Five nodes ran on one busy machine, and the directory was given made-up rows of 40,000 vehicles with 16 closed flags each, 6.1 MB in all. Each figure is of one to three runs.

| command | with two rows | with 40,000 |
| --- | --- | --- |
| `status` | 0.07 s | 0.25 to 0.29 s |
| `flags list` | 0.09 s | 0.23 to 0.30 s |
| the first `status`, which gives them all to the nodes | | 1.3 s |
| the first in a directory that has none | | 0.8 s |

Each administrator's command reads the whole file. Keeping its digest in its head would spare that, and was not needed at this size.

## Tests

A test of an alarm passed if `status` had a sentence, and most never looked at the liar. Checking only that the liar has no weight would now be as weak, since probation takes everyone's weight for 5 s.
So `assert_no_weight_for` drives the convoy until every honest vehicle has weight, and demands that the liars had a flag in every scene.
