# XDP on real hosts

## Problem

The package had no XDP, and the program had run only on veths with their defaults.

| host | result with 0.3.1 |
|---|---|
| a switch floods another server's frames, and that server has a service's address | the gateway reset 10 of its 10 connections |
| MTU 9,001 | no start; the error listed capabilities and "Numerical result out of range" |
| an IPv4 route with an IPv6 router | the program forwarded 0 of 2,000 packets, without a warning |
| the interface disappears and returns | the program stayed detached |
| a restart while the link is down | `READY=1` after 2.1 s |
| by reading: a driver with fixed VLAN stripping, a bond, a card that resets its link when a program comes or goes | no start; members still stripped tags; two resets for each restart |

## Staying attached

| option | why not |
|---|---|
| pin the link in `bpffs` | The unit's user cannot write there, and `ip netns exec` hides the mount. The old program would keep its keys and fill rings that nobody reads. |
| attach the forwarding program by netlink, with a flag that the process clears | A killed process clears nothing. |
| **attach by netlink a program that only makes a tail call** | The kernel empties a program array when its last descriptor closes. So the interface passes everything after any kind of exit, and the tables and keys are freed. |

A netlink attachment replaces any other one. Reading the name of the attached program needs `CAP_SYS_ADMIN`, so the gateway gives the interface an alternative name with the program's identifier, before it attaches. That name lives exactly as long as the interface. An abstract socket keeps two running gateways apart.

The cost is that 0.3.1 cannot attach over the leftover program, so a downgrade needs `pumice gateway cleanup` first.

## Other decisions

- **The MAC address** is in an array by interface index, which the verifier inlines. A bond's members get the bond's address, since the program runs under their indexes.
- **Multi-buffer needs only the flag.** Both parsers compare the IP length with the first buffer, so a longer frame passes. `path_mtu` keeps the gateway's own datagrams within one.
- **Fixed VLAN stripping** no longer stops the start, unless the interface has a VLAN device, whose frames the program would take past that device's firewall rules. An override key was rejected: the gateway can see the hazard itself, except on a trunk port without a VLAN device, of which it warns. No virtual device has this feature fixed, so only the decision has a test.
- **`xdp_unused` compares counters** instead of predicting from the routes, so it also covers causes that nobody has thought of. Its threshold is 1%, because IPv6 peers over an IPv4 underlay legitimately leave half of the packets to the workers.
- **`READY=1` needs a peer or an endpoint,** if `peers` names another gateway. Giving up after 30 s would let the first gateway of a cluster start as before, but a rolling restart with a wrong firewall rule would then go on to stop every gateway. A first version also sent `STATUS=` lines; a supervisor that takes any message for readiness would be misled, so the cause is only logged.
- **Two programs in the package.** `pumice sim` and the lab need the feature `fault-injection`, and Cargo unifies features within one program. The second build costs the package's build one more compilation of the workspace.

## Cost

Cache hits for each CPU-second, in three alternating runs of the benchmark `forwarding`: 1,219,000, 1,219,000 and 1,077,000 at `0695f30`, and 1,205,000, 1,143,000 and 1,112,000 at `099fe06`, which has the tail call, the check of the MAC address and unrelated changes. The ranges overlap, and the medians differ by 6%.

## Trial on Linux 6.1

Debian's 6.1.0-61 ran under QEMU's software emulation, with the test programs in its initial RAM disk. All 17 tests that were tried passed: `hosts.rs` with the bond of two members, `translation.rs`, and the two on MAC addresses and VLAN tags. So did three tests of the plain device's rules.
On `virtio_net` at MTU 9,000, the error was "its driver refuses XDP at the MTU 9000: virtio_net: MTU too large to enable XDP", since that kernel's driver has no multi-buffer XDP. At 1,500 the gateway started, and the program stayed after its exit.
Linux 5.18 is the minimum by the helpers and flags that the program uses, and was not run.
