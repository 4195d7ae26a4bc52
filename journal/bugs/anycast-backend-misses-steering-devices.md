# A backend with `anycast` could not reach devices that use seeds

**Found by** two independent model testers. After routers had rehashed the backend, 10 of 10 pushes to an idle device behind a NAT were reset. With no fault, 1 to 5 of 36 devices got none.

**Cause.** Routers chose the gateway for the backend's segments, and that one sent from its own address, which the NAT had never seen. The backend assumed that all its peers used the anycast address too.
The test showed that the SYN-ACK was lost in the same way, unless that gateway was among the device's seeds.

**Fix.** The hop limit of inner packets now tells the two kinds of device apart, and a gateway marks the SYN of one that chooses its gateways. The backend sends to such a device's gateway directly, and its resends to both addresses.
Copying only resends, the first design, needs no new mark, but costs each push a timeout and never repeats a lost ACK.

**Cost.** An older backend does not know the new mark, so a new device with `anycast` repeats the last ACK of a close until the backend denies it. A new backend treats an older device with `anycast` as one that uses seeds, which works.

**Test.** `anycast_backend_reaches_a_device_that_chooses_its_gateways`.
