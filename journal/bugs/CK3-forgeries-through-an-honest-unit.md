# CK3: forgeries that come through an honest roadside unit make a gateway lose its messages

A known limit of the gateway, given a test in a review of the known issues. It is open.

**How it shows.** Forgeries in one vehicle's name come twice as fast as their signatures can be checked. If they come by another way, another vehicle loses none of 100 messages. Through its own unit it loses some, and the loss is noted.

**Cause.** `Inbox` puts last all that is signed and comes from where a forgery came. Until a signature is checked, nothing else tells the two apart, since a forger can name any vehicle.

**Test.** `AnInbox.LosesNoHonestMessageToForgeriesThatComeThroughItsUnit` is expected to fail. A flood that fills the kernel's buffer has none.
