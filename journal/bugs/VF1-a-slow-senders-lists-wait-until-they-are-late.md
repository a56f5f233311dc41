# VF1: after one list in two messages, a slow sender's lists are lost for 5 s

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** An object is never silently dropped, and a list in several messages is joined.

**How it showed.** An honest sender of SDSMs at 1 or 2 Hz once needs two messages for its list, which then shrinks and fits in one. Nothing is lost on the way. A person whom only it sees, and whom every list has, was missing from 47 scenes at 1 Hz and 38 at 2 Hz, none marked. A person who came meanwhile was shown up to 4 s late. With that one list in one message, or at 10 Hz, nothing is missing.

**Cause, from reading.** It came with VC1's fix. `Parts::join` holds a shorter list until the next date, and has no timer. At 2 Hz or less the list is then over 500 ms old, and the node refuses it as late. While one waits (`earlier`), the next is held too, whatever its size, until `kHabitLasts` ends. The last list before a silence is never passed on. Nothing tells `Lacks`.

**Fix.** A list waits 30 ms for its next part, by a timer in the gateway and by the times of arrival in `convert`. It no longer waits for the next date.

**Test.** `test_a_slow_sender_whose_list_once_took_two_messages_loses_no_object` in tests/live/test_open_gateway_parts.py.
