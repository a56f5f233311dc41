# GD1: a gateway's senders never learn the nodes of its new key file

Found by a tester of the gateway's fixes. It is open, and a regression: 0.6.0 passes the same test.

**Promise.** A running gateway takes up its new key.

**How it showed,** in 3 runs of 3. The one node in a gateway's key file is gone, and two later nodes serve. A sender reports, in vain. The gateway is given a file from `gateways add` that names all three, and takes it up. None of that sender's reports was answered in the next 12 s. If its first report follows the new file, it is answered.

**Cause, from reading.** Since GA16's fix, `Shard::change_key` ends senders' runs only if the public key changes. So each `Core` keeps the old seeds for as long as its sender is heard. Nor does a running one look in the `NodeBook`.

**Fix.** Senders start anew when the key's file names other nodes.

**Test.** `test_a_new_key_file_leads_a_gateways_senders_to_its_nodes` in tests/live/test_open_gateway_fixes.py, which is expected to fail.
