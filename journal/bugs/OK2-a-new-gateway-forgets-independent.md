# OK2: `gateways add` after `gateways revoke` forgets `--independent`

A lead from a tester of the operator's tools, confirmed by keys with the test below.

**How it showed.** The runbook's steps for a stolen key enrolled all the vehicles of a city's gateway as one group, which verifies nothing.

**Cause.** A revoked gateway's successor is a new gateway, and took the default.

**Fix.** It must be given `--independent` or `--group`. It does not inherit the first, since a name alone should pass on no trust.

**Test.** `Restoring.AnIndependentGatewaysSuccessorMakesNoGroupUnasked`.
