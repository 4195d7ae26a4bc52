# New connections stall a `serve` with over 14,000 flows

**Found by** an independent model tester. While `serve` held 14,500 connections, 5,000 new clients delayed an established flow's echo by 7 to 11 s.

**Cause.** Linux's `connect` tries every even ephemeral port before any odd one. Once the 14,116 even ones are in use, each call scans them all. The proxy has one thread, and runs every new connection's task before the driver and the relays.

**Fix.** `start_connect` sets `IP_LOCAL_PORT_RANGE` to the widest range, with which Linux 6.8 and later try both parities alike. It costs one `setsockopt` for each connection. Varying the loopback source address would also work on older kernels, but would break servers' access lists, so it was not tried.

The longest echo in three runs of each on a busy machine, with debug builds:

| ports in use | before | after |
|---|---|---|
| 14,500 | 3.0, 8.8 and 18.6 s | 0.2, 0.2 and 0.1 s |
| all (two runs) | 10.8 and 17.0 s | 24.3 and 9.3 s |

**Still open.** The second row shows that the option removes only one cause of slow calls. With every port in use, each failing `connect` scans the whole range, and older kernels keep the first row's scan.
The whole fix bounds the time for connects in each pass of the runtime. A trial that slept 5 ms before each connect passed the test below, but would allow only 200 connections a second. A budget of measured time was not built: it needs the connection-rate benchmark on an idle machine.

**Tests.** `connects_take_even_and_odd_ports`, and `known_issue_slow_connects_of_serve_do_not_stall_an_established_flow`, in which `strace` delays each `connect`.
