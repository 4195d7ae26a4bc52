# One observed probe gave away the gateway list

**Found by** reading, in the [independent check](../independent-check.md).

**Root cause.** A token was the time XOR a fixed secret, and an answer counted from any source. One token revealed the secret, and its holder could then send a `List` at any time.
Three more things made a forged list permanent: only listed gateways were asked for the version, a gateway that kept answering was kept though lists omitted it, and a forger could copy the true version.

**Fix.** A token is 16 bits of time and 48 bits of SipHash over the whole time, the request's kind and its destination. Gateways only echo it, so the format is unchanged.
Each refresh also probes a seed. A seed's list has its own rate limit, and is fetched after any other source's list and once a minute. A gateway that a ready seed omits is no longer preferred,
supplies no list while another is usable, and is dropped after 30 s.

**Rejected:** dropping it at once. A seed that is partitioned from its peers lists only itself, and the endpoint would lose the gateways that work.

**What remains.** Whoever sees a `ListRequest` and forges the gateway's address within 4.2 s sets the list until a seed answers. A sender that is asked as a last resort [needs a signature](captured-segment-gives-a-device-a-gateway-list.md).

Tests: the module `trust::gateway_list`.
