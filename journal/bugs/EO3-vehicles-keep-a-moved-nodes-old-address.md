# EO3: vehicles keep the old address of a node that has moved, and end up with no scenes for good

**Found by** a tester of the operator's tools.

**How it showed.** Nodes are listed by host name, and a vehicle reports in each of six regions throughout. One node at a time gets a new IP address. `status --wait` returns 0 after each, and
10 s more pass. Either the address changes under the running node, or the node restarts and the name server has the new address 3 s later.

- Three nodes: two have moved, and the third is killed or moves too. All six regions are served, and three or four of the six vehicles have no scene 30 s later (4 runs of 4).
- Five nodes: once three have moved, one vehicle gets a scene for a quarter of its reports, and then a tenth. Once all have, one or three vehicles get none (2 runs of 2).

With the same restarts at the old addresses, or with the name server updated while the node is down, every vehicle is served throughout.

**The promise.** docs/deploying.md: a node may be listed by a host name, which is looked up again, and three nodes "serve on with one node down". docs/client.md: the library keeps the nodes that last served it,
and needs new credentials only if their addresses are given up "while the vehicle is off".

**Cause.** There are two.

- `wire::route_digest` covers the members' ids and not their addresses, and `Door::steering` sends nothing to a client whose digest is current. So a leader that has learned a member's new address never tells the vehicles.
  Only a restart makes it steer them again, through `reintroduce_vehicles`.
- A name is looked up again only when a link is lost or a dial fails (`HostLookups::suspect`). A node that has moved dials its peers, and that link serves both ways, so they stop looking before the name server has changed.
  The node doesn't look up its own name again either. They all go on steering vehicles to the old address, and `status` shows nothing.

**To repeat it.** Put three nodes in network namespaces, with their names in a private `/etc/hosts`, and start the six clients. For n2 and then n1: change the namespace's address and the file, wait 6 s, run
`status --wait 40`, and wait 10 s. Kill n0, wait 30 s, and count each client's scenes.

**Fix.** The digest covers the members' addresses. Each node looks every name up in turn, its own too, ten names every 5 s, and keeps an address for as long as the name still has it. The library stores a contact again when
only its address has changed.

**Cost.** Two look-ups a second from each node, if nodes are listed by name. Each answer to a vehicle takes three more reads of a table.

**Tests.** `test_a_vehicle_is_steered_again_when_only_an_address_changes` and `test_peers_learn_a_new_address_though_no_link_has_failed` in `tests/live/test_names.py`. Each fails without its part of the fix.
