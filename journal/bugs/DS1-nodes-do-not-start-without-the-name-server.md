# DS1: no node starts without the name server

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** Nodes that are listed by host name ride out a failure of the name server. After a power cut during it, each exits as it starts, and nothing is served.

**Cause, from reading 0.7.0.** A node demands an address for its own name, and keeps addresses only in memory.

**Fix.** It is not fixed.

**Test.** No test yet.
