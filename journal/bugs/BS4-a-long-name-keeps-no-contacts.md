# BS4: a vehicle with a long name forgets its nodes and their revocations

A tester's lead.

- **How it showed:** a vehicle named with 40 letters "ü" never got a `.contacts` file, so each run knew only the nodes in its credentials, and no revoked key.
- **Cause:** escaped, the name takes 240 bytes, and `.key.frames.contacts` brings it over a file name's 255. The failure was silent. The draft that `replace_file` writes needed 7 bytes more.
- **Fix:** where a suffix does not fit, the name gives way to its hash, for the frame file too. A draft's name is cut to fit.
- **Test:** `test_a_vehicle_with_the_longest_name_keeps_what_it_learns_of_nodes` in tests/live/test_lone_nodes.py.
