# KT5: a failed IPv4 look-up moves a node to its IPv6 address

Found by a developer, from a tester's lead.

- **How it showed:** the name server fails for a node's IPv4 address, while its IPv6 address can still be looked up. Every node logs "n1 is now at fd00::11", and dials and steers vehicles there. The node listens only on IPv4.
- **Cause:** `look_up` took any error for "this name has no IPv4 address".
- **Fix:** a node that has an IPv4 address keeps it, unless the answer is that the name has none.
- **Cost:** a node that really moves to IPv6 is not followed until the IPv4 look-up gets an answer, or its peers restart. A process that starts during the failure knows no address, and takes the IPv6 one as before.
- **Test:** `test_a_node_keeps_its_ipv4_address_while_only_that_look_up_fails` in tests/live/test_names.py.
