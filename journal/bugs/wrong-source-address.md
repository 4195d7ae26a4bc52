# A host with several addresses answered from the wrong one

**Symptom.** An endpoint on a multi-homed host worked until a failover, and then its flows hung.

**Cause.** Its socket was bound to all addresses, so the routing table chose a source for each gateway. A gateway accepts only the address in the record or the directory.

**Fix.** Inside endpoints and outside servers learn the address at which a gateway reaches them, and send from it with `IP_PKTINFO`. A device keeps the routing table's choice,
and [migrates](../nat.md). Binding to one address was rejected, because the endpoint would not survive the loss of that address.

**Tests.** `addresses::multi_homing` in the `endpoints` tests, which fail without the fix. Every earlier test gave each host one address.
