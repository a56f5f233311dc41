# GT1: an output that is replaced by a rename is no longer the same file

Found by a tester of the tools, in trying to break [EV6](EV6-a-full-disk-destroys-the-kept-model.md)'s fix.

**How it showed.** `city import --out FILE`, where the file exists and is not empty. Each of these works in 0.4.0. Audits, models and summaries are written by the same function.

| the file | now |
| --- | --- |
| a colleague's, of mode 0660, in a folder of their shared group | Status 0. It has the writer's user and own group, and its owner can no longer read it |
| bind-mounted, as into a container | Status 2, "Device or resource busy", after all the work |
| writable, in a sticky folder or one that is not | Status 2. Only the second is a recorded cost |
| `/dev/stdout` with `>> file`, or `/dev/fd/7` | Status 0. The open file is unlinked, so what the script writes next is lost, and what it reads is old |
| with a second hard link | Status 0, and the other name has the old content |
| in a folder that can be written and not read | It is written, with status 2: "can't be synced" |

Symbolic links, dangling ones, pipes, `/dev/null`, `-`, modes and names of 255 bytes all held.

**Promise.** docs/file-formats.md says only that an earlier output is replaced once the new one is whole.

**Cause.** `write_whole_output` renames over whatever the path resolves to, and never writes in place instead. Its one `chown` sets user and group, and fails as a whole for anyone but root.

**To repeat.** As root, make a folder of group 4242 and mode 0775, and in it a file of 4243:4242 and mode 0660. Import over it with `setpriv --reuid 65534 --regid 65534 --groups 4242`.

**Fix.** An existing file is written in place. First its growth is reserved and synced, and the limit on file sizes is checked. If either fails, the file is as it was.

**Cost.** The write is not atomic. A crash during it can leave a mix of old and new, and so can a full file system that copies on write, such as Btrfs or ZFS. 0.4.0 emptied the file first.

**Test.** `test_an_output_that_is_replaced_is_still_the_same_file` in tests/live/test_inputs_kept.py, beside EV6's two.
