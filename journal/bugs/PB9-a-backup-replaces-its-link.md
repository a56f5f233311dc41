# PB9: a backup replaces its link, and leaves the linked file old

**How it showed.** `backup --out LINK` exited with 0. The link had become a plain file, and the file on the other disk was still the earlier backup. A linked `cluster` file or key went the same way.

**Cause.** There were four ways to write a whole file. Exports followed links ([GT1](GT1-replacing-an-output-changes-the-file.md)), but a new export was written in place, so a full disk left half of it. Data was renamed over
the name that was given. A backup and a new key each added a rename of their own.

**Fix.** `update_file` in base/replace_file.cpp writes them all. It finds where the links end, writes and syncs a draft there, renames it, and syncs that folder. Data is refused if its name leads to a pipe or a device.

| weighed | why not |
| --- | --- |
| Refuse links | People do keep backups and keys on another disk by a link, and exports already allowed it |
| Write over data that has other hard links, as for exports | A crash could tear a key, and a snapshot made by `cp -al` would change with it. So the name is replaced, and the command says that the others are old |
| Keep the owner of data, as for exports | Whoever made an empty file of that name in a shared folder would be given the backup |
| Follow every link | Root writes a node's `cluster` file, so the node's user could aim that write at any file. Root follows another user's link only into a folder of that user's |
| Drafts for logs and recordings too | They are read while they grow, and most of a cut one is of use |

A backup used to be read back under another name before it took the earlier one's place. It is now decoded in memory before it is written, and read back afterwards.

**Cost.** A link to a place that can't be written is now an error, where it used to be replaced.

**Tests.** `LinkedFile` and `ReplaceFile` in tests/base/drafts_test.cpp, and the two `…written_through…` tests in tests/live/test_exports.py.
