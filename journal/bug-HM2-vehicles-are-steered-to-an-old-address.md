# HM2: vehicles are steered to the old address of a node that has moved

Suspected by a reader of [AO2](bug-AO2-a-host-name-is-never-looked-up-again.md)'s fix, and then shown on real nodes.

**Promise.** A node may be listed by its host name, and a cabinet that returns catches up by itself.

**How it showed.** One of three nodes is killed while a vehicle reports, and its name comes to mean another address. Its peers find that within seconds. In 45 s the vehicle sent nothing there.

**Causes.** A vehicle is steered again only when the digest of its route changes, and that covered the members but not their addresses. And a name was looked up again only while its node could not be reached.
A seed that never dials the node, or a peer that the node had dialled itself, kept the old address for good, and gave it to vehicles.

**Fix.** The digest covers the members' addresses. Each node looks every name up in turn, ten names every 5 s, and then keeps an address for as long as the name still has it.

**Cost.** Two look-ups a second from each node, if nodes are listed by name. Each answer to a vehicle takes three more reads of a table.

**Tests.** `test_a_vehicle_is_steered_again_when_only_an_address_changes` and `test_peers_learn_a_new_address_though_no_link_has_failed` in `tests/live/test_names.py`.
