# H6: a cluster file of over 16 MiB kept resetting a link

Found by a tester of 0.4.0.

**How it showed.** A node on a link of 100 Mbit/s lacked a file of 41 MB after 40 s, with 153 broken links and 18 takeovers
meanwhile.

**Cause.** A link broke once 16 MiB waited on it, and the file was one message. A region's whole copy or a reply with all flags
could do the same.

**Fix.** The file goes in pieces. Other large messages have a bound of their own, of 256 MiB. See
[cluster-file.md](../cluster-file.md).

**Test.** `OtherMessagesOvertakeALargeClusterFile` and `LargeMessagesBreakNeitherADialNorALink` in `tests/link/mesh_test.cpp`.
