# A rebooted device's former flows are reset late

**A limit.** **Found by** an independent model tester, who measured a cost of the [tagged denial](reused-port-resets-flows.md).

**How it shows.** A device without a NAT, with a fixed `bind`, starts again in another network namespace, which is like a reboot. The backend sends on 5 former flows, and none is reset within 10 s. The previous release reset all at once.
The same holds for any restart while the gateway, or the process that opened the flows, is of that release.

**Cause.** The tag depends on the boot id and the namespace, so the gateway takes the device for another that has inherited the address.

**Rejected.**
- An untagged `Deny` from a device without a NAT. DHCP gives one device's address to another, whose denial then resets live flows. That is the worse bug.
- A key from `/etc/machine-id` or from MAC addresses. Cloned images and containers share those, with the same effect, and the tag is half of the key of address proofs.
  This was built with the machine id in place of the boot id and the namespace. The test's flow was then reset at once, although its device, which shares that id, was still running.

**Why a device without stored state cannot be fixed.** In one execution, the device reboots and binds its address again. In the other, it loses its link and keeps running, and an identical device that has just booted
gets its address; the first later returns at another address, and migrates. Until then, gateways and backends receive the same datagrams, from a process with no memory. A reset is right in the first, and breaks live flows in the second.
The test itself is the second execution, since its old device still runs.

A random secret in a file that outlasts a reboot would fix it for devices that have such a file.

**Test.** `denial_of_a_new_host_at_a_devices_address_resets_no_flow`. It first expected a reset, which no correct product could give, since its old device still runs.
