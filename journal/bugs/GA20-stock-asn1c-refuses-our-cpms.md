# GA20: Debian's asn1c refuses most published CPMs

**Found** by a tester of gateways. It read none unless the segment's name had a multiple of three letters.

**Cause.** It skips an unknown addition three bytes at a time, and refuses what is left over.

**Fix.** The label is padded to a multiple of three bytes, by an extension addition of its own that is itself three bytes long. Trailing zeros would have been simpler, but are not valid PER.

**Test.** `AScenesCpm.HasALabelOfWholeTriplesOfBytes`.
