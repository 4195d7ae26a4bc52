# A closed flow of the new name undid a rename

**Found by** an independent model tester, on real processes. One backend served two services, and a reload gave an unused address from the first to the second. After one short connection, both gateways restored the former name, and 7 of 8 clients reached the wrong service.

**Cause.** A gateway [restores an address](removed-service-stalls-plain-flows.md) that a backend of its former name reports. A closed flow stays in the address filter, but not in the count of the new name's flows, so it was taken for a late flow of the former name.

**Fix.** An address keeps its new name if every backend that reports it has a threshold of that name.

**Test.** `closed_flow_of_the_new_name_does_not_undo_a_rename`.
