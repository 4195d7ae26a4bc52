# One damaged bit of a state file reset every flow

**Found by** an independent model tester, who flipped a bit of the first slot. All 10 flows were reset, although a damaged slot should cost only its own.

**Cause.** That slot had the only copy of the incarnation.

**Fix.** Its unused end has a second copy, with its own checksum. Earlier releases ignore those bytes, whereas they would count another slot as lost. All 10 flows continue.

**What remains.** Damage to both copies starts a new incarnation. A file whose first six bytes are damaged looks like another program's, and is refused and left unchanged.

**Test.** `damaged_byte_of_the_first_slot_keeps_the_identity`.
