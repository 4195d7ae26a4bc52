# Group credentials

## Problem

Each of 3,000 backends needed its own identifier, inner address and credential, made with the cluster secret. An autoscaler can do none of that.

## Who picks the identifier

| option | verdict |
|---|---|
| Gateways allocate one | Needs agreement between gateways, and a disk to keep it stable. |
| The host draws one at random | 32 bits collide too often at thousands of starts an hour, inner addresses far more often, and the directory grows without end. |
| **The host's offset in an underlay prefix** | Chosen. The network has already made it unique. A new host at an old address is that identifier's successor, so the old flows are reset at once. It excludes hosts behind a masquerade, and sparse IPv6 addresses. |

## Where a host gets its keys

The first design put the host's key in the heartbeat's challenge. The agent would then run without an identifier or an inner address until a gateway answers, and the TUN agent needs that address
to create its device. So enrollment is one exchange *before* the agent starts, and its result is an ordinary credential. The agent knows nothing of groups but one field to repeat.

The answer goes to the request's source, so reading it proves the address. The host's keys also derive from that address, so a host that has left cannot use them from elsewhere.

At first the answer was sealed under the group's key alone, and the [review](design-review.md) found two holes. Any member that saw the answer had the keys, and so had every former holder of the address.

| change | closes |
|---|---|
| An X25519 exchange, mixed with the group's key | a member that reads the answer |
| A salt in the keys, which is a keyed hash of the host's public key. Heartbeats repeat it. | a former holder. It cannot ask for the victim's salt, because the answer is then encrypted to the victim. |
| A MAC on the request, and 1,000 exchanges a second for each worker | the exchange as a flood. A refusal needs no exchange, so a revoked file uses none of the rate. |

A member that can both send from another's address and receive at it is that address's next host: it has the same file and the same proof. Refusing it while the first host is in lease would
delay every real successor by a lease, and such a member can inject into the flows anyway.

## Result

`cargo test -p pumice-cli --test endpoints -- --ignored --nocapture three_thousand` starts 3,000 library endpoints on distinct loopback addresses from one file, against three gateway processes.
It replaces them in ten batches while 3,000 clients verify an echo every 100 ms, and kills a gateway half-way. It checks the echoes, each host's public addresses and the final directory itself, not with the lab's checker.
The figures are of the test profile on a busy 32-core VM.

| runs | all hosts joined | flows | broken | longest exchange |
|---|---|---|---|---|
| four, with eight threads | 0.7 to 1.6 s | about 15,500 each | 0 | 0.4 to 1.0 s |
| three, confined to five cores | 0.8 to 1.5 s | about 15,400 each | 0 | 0.4 to 1.1 s |
| five, confined to three cores | 1.3 to 3.0 s | 15,600 to 22,200 | 0 | 1.4 to 2.6 s |

On two cores, connections were refused as overloaded and the test failed. Two earlier failures were of its drain. Dropping a listener reset 60 connections that it had not accepted yet, as a kernel's listener would.
Waiting for every handshake instead timed out twice: a repeated SYN can leave a half-open flow at a second backend for minutes.

## Under the checker

`cluster.group_credential` makes the lab's backends enroll with the library's code. The scenario of `promises_hold_while_a_group_of_three_thousand_is_replaced` has 138,000 flows,
of which about 26,000 end with their backend. These runs are of `6bb2ea9`, on cores reserved in a 32-core VM.

| conditions | runs | refused | longest stall | verdict |
|---|---|---|---|---|
| 8 cores, test profile, all new hosts on one thread | 4 | 8,300 to 18,700 | 3.4 s in the last | P4 missed by 520 to 10,351 flows |
| three threads, release, while the hypervisor took about half of the VM's CPU time | 3 | 276 to 3,330 | 2.4 to 4.7 s | P4 missed by 2 to 2,236; P6 once |
| the same, test profile | 1 | 42,127 | 10.9 s | P4 and P6 missed |
| **three threads, release, no stolen time** | 4 | 0 | 0.36 to 0.47 s | **all held** |
| the same with a credential for each host | 1 | 0 | 0.42 s | all held |
| 3 cores, test profile | 1 | 51,429 | 11.3 s | P4 and P6 missed; 16 flows reached the scenario's `user_timeout` of 10 s (P1) |

A fifth run, of the test itself at `dbf1232`, passed too. The first row looked like a fault of enrollment, because the listed stalls were all at new hosts. But `endpoints_per_process = 3000` had put those in a second process with one thread, and `top` showed it at 98%.
The last row was run to see the P6 reports. The five that the checker prints were segments that reached a drained host's address after the checker's time bound. No address is reused here, so no process could accept them.
