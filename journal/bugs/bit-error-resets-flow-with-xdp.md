# One bit error reset a live flow with XDP

**Found by** an independent model tester. One inverted bit turned the option's `endpoint_id` into a revoked one, and the flow was reset. An inverted FIN bit wrote a false record to the flow log.

**Root cause.** The program's rings skip the UDP checksum, and a worker acted on a packet's header without verifying the inner checksums.

**Fix.** A worker verifies them before a packet starts a recovery, and before it logs a FIN or RST. A cache hit is still forwarded unverified, and its receiver checks it.

**Cost.** One checksum for each miss in a worker, and for each FIN and RST that it forwards; not measured.

Tests: the module `damaged_packets`.
