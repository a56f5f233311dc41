# The slow commands

**The problem.** On 400,000 reports of the pilot, `diagnose` took 31 s and `check` 21 to 27 s, each mostly on one thread. With 40,000 enrolled, one `revoke` sent every node 5 MB.
`bench/commands.py` times them all. In three runs on a quiet 32-core machine, `diagnose` now takes 3.6 to 4.2 s and `check` 6.6 to 7.8 s, against a target of 6.
One `enrol` or `revoke` takes 1.3 to 2.2 s, against 1, and moves 3 to 4 MB among all 120 nodes, which share that machine's cores and disk.

## diagnose

A tenth of its time was parsing, and the rest was spread over a dozen checks of one sender against its neighbours. Cutting the city into parts would leave a crowd on one core.
So reports of different senders that arrive within 50 ms form a batch: all are added side by side, and then all are compared side by side. A report can now meet a neighbour's that is up to 50 ms
later, where it met only earlier ones. Of 4,000 sound vehicles, two lost a false fault and one gained one. The batches don't depend on the number of cores.

## check

| step | its CPU before | change |
| --- | --- | --- |
| looking for each reported object in the scenes | 6 s | up to six copies of the check, each answering for some of the vehicles |
| holding reports against the truth | 5 s | on a thread of its own, with its objects' fates in an array |
| counting the groups that report a place | 3 s | reports that can't reach the place are passed over |
| parsing the recording | 3 s | on all cores |

Its output was identical. The check of the truth is still one thread, of about 4 s, and is what limits it. Keeping the map's squares in tiles gained little.

Later, the search for each reported object's true one, which changes nothing, was run side by side for all reports between two frames of the truth. The output is again identical.
In five pairs of runs at a load average of about 30, it took 5.6, 11.5, 6.1, 5.3 and 5.3 s, against 7.7, 8.6, 9.2, 7.1 and 6.6. The run of 11.5 s was not traced.
On two new seeds, 4 s of the pilot and 40 s of the town, the output was the same byte for byte.

## enrol and revoke

| option | result |
| --- | --- |
| a signed list of amendments after a signed base | not built: rival files, joining and unknown fields would each need a second form |
| **zstd, with the earlier file as its dictionary** | under 2 KB for one vehicle among 20,000. What it gives back is the signed file, so nothing else changes |

Each node still verifies, decodes and stores the whole file, which takes about 70 ms. Three other costs showed once the bytes had gone.

- A sender had two pieces in flight, and a peer kept its turn until it had verified the file. The limit is now in bytes.
- The command read its registry twice with the slower JSON parser, which was 42% of its CPU, and opened the file four times.
- Each turn of looking up host names copied the whole cluster file in memory, though no address had changed.

[A second attempt](enrolments-in-the-files-bytes.md) stopped decoding the enrolments, and halved the file.

Writing 40,000 credentials took 95 s, at two syncs each. Side by side it took 22 s. Both were on a busy machine.
