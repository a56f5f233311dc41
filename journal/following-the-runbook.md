# Following the runbook as written

The program was the one in the Debian package, unpacked outside the source. Six nodes in three zones each had a folder and an address of their own on one machine, and a shell loop restarted them as the unit file would.
The town's 120 vehicles and five liars ran throughout. The machine's load average was over 100.

| page | followed |
| --- | --- |
| runbook | a trial, `record`, `diagnose`, `calibrate`, `publish` and `admit`; `prove` on too thin a sample; a disputed flag; a new road; replacing, adding, draining, restoring and revoking a node; a power cut with a `vouch`; lost records, as far as `dossier --restore`; backups; restores in the same directory, in a new one, to new addresses and from copies of disks; a damaged store, an empty one and a damaged cluster file; stolen keys of a vehicle, gateway, node and operator; the names of the metrics |
| upgrading | one zone, back again, all zones, and `upgrade`, to the build of `tests/next`; from 0.5.0, and back to it with raised epochs |
| privacy | what each role may do; `erase`, and a restore from before it |

**Not followed:** `apt-get`, `ssh` and systemd themselves; a `prove` that passes, which needs 25 hours of driving; a full or slow disk; a stolen pseudonym or authority; deleting `.frames` files; a restore that has forgotten the last; the remedies for late scenes.

Over three restores, the four incarnations gave 10,470, 3,464, 3,416 and 10,800 ids to objects, and no two shared one. No frame number fell in any run. With five of six disks wiped, the checker found promise 2 broken, and the alarm said so.

## What differed

- The steps for copies of disks ended with UDP still blocked and no node deployed. They now go on.
- With the forwarding rules added by six `nft` commands, 16% and 53% of reports were not answered fresh for the remaining 45 s, in two runs. With the same rules loaded at once, all were, in two runs. The likely cause is that connection tracking
  kept flows that began before their rule, but that was not shown. The runbook now asks for one change.
- Two of seven rolling restarts each cost about 140 of 6,000 reports in their five seconds. That was not traced.
- `prove --seconds 20` had not ended after 130 s, and was stopped. `diagnose` and `calibrate` took 67 s on such a sample, so it was probably still fitting. With 8 s it ended in 19 and 25 s.
