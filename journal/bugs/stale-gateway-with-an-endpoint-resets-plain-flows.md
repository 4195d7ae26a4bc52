# A gateway and an endpoint that both missed a rotation reset live plain flows

**Found by** an independent model tester, on real processes. Version 0.3.1 has it too.

**How it showed.** One gateway and one inside endpoint were down during a rotation, and returned with their old files. The gateway was ready after 2 to 3 s, and after `holder_timeout` it reset 8 to 13 of 30 live plain flows. It also refused the reload with the current key file.

**Cause.** A gateway with an endpoint ignored every unsigned `SecretMismatch`, since each side of two secrets rejects the other. After `retire`, its peers no longer had the old secret with which to sign. The gateway then took its one endpoint for the whole directory.

**Fix.** There are two parts, and neither counts votes.

- The key file keeps the retired secret's backup key, so a peer can still prove the retirement, with a MAC under a key derived from it. The existing rule for signed rejections then applies: the gateway stays *starting*, and takes the reload. Whoever has stolen the old secret can forge that proof, but only to gateways that still use it.
- Any rejection from a peer with endpoints shows that the directory is incomplete, so it counts as a partition, and no plain flow is reset by absence. That needs no proof, because a forgery only delays resets.

**Rejected.** A tag for every retired secret would make the answer longer than the check, which anyone can send. So after two missed rotations the gateway resets nothing, but is ready and stalls the flows that routers give it.

**Test.** `gateway_and_endpoint_that_missed_rotations_reset_no_flow_of_the_cluster`.
