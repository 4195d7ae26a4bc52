# A stale holder entry kept a tuple at a former backend

**Found by** an independent model tester. After a backend had rejoined under another service, or an address had passed to another service or egress host, new plain
connections on earlier tuples connected and then hung: 200 of 200, with one `forbidden_source` drop for each retransmission. Their bytes went to the former holder.

**Root cause.** A holder entry has no timer, and was meant to be corrected when its holder returns a segment. But a return is authorized like a sent packet, which the former
holder no longer was. The XDP program also takes an entry as authorization, so a former egress host could still send from the address.

**Fix.** A worker ignores a cached holder whose credential lacks the service, and a SYN replaces it. The controller removes all entries of an endpoint whose claims change, whose
directory entry is removed, or from which a reload takes an address. A forbidden return removes the entry that names its sender, which covers a fingerprint collision in the XDP program.

**Not taken.** Starting a lookup from the forbidden return would let an endpoint of another service inject a segment, and would still show it the bytes. Clearing the whole table would
cause a lookup for every plain flow of the gateway.

**Cost.** One more directory lookup for each inbound plain segment in a worker. One pass over the table (13 bytes an entry) in the controller for each such change. Neither was measured.

Tests: the module `plain_reassignment`, and `host_cannot_use_a_public_address_after_the_removal_of_its_rule` with the feature `xdp`.
