# CK4: a gateway that has just started takes its signed senders for strangers

A known limit of the gateway, given a test in a review of the known issues. It is open.

**How it shows.** A gateway has three signed senders, and room for two strangers. Until their certificates come, it takes only two of them.

**Cause.** A sender attaches its certificate once a second, and the gateway keeps none through a restart. A message that can't be verified counts as a stranger's, within the strangers' limit.

**Test.** `AShard.TakesAllOfItsOwnSendersBeforeTheirCertificatesCome` is expected to fail.
