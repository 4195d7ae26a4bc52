# UDP `serve` delivers a reply to another client

**Found by** an independent model tester, in plain use of 0.4.0:

| load | 0.4.0 | now |
|---|---|---|
| 1,000 new clients a second without affinity; a tenth of the replies take 10 s | 337 to 366 of 3,000 slow replies reach another client | 0 |
| 200 subscribers with a notification each second, then 25,000 one-shot clients | all 200 lose their notifications, and 343 to 527 reach other clients | 0 and 0 |

**Causes.** The server knows a client only by the proxy's port, and the kernel reuses a closed port at once. A full table evicted the oldest client that had not sent again, however recently the server had sent to it.

**Fix.** `SourceAddresses` chooses the ports of the host's ephemeral range, the least recently used first. No other client gets one within 30 s of its last datagram, and a returning client gets its former port. If none is free, a server in 127.0.0.0/8 sees 127.0.0.2 to 127.0.0.8, and any other server's new client is dropped.
Eviction takes only sessions that have been silent for 5 s in both directions: first the unanswered, then those with one reply, then those with more.

**Options that were reasoned about, and not built.**

| option | why not |
|---|---|
| Least recently used, without a minimum delay | The bound would depend on the load: 28 s at 1,000 clients a second, and 8 s at the 3,300 that the sessions allow. |
| The delay alone | It caps the usual setup at 940 new clients a second. |
| A loopback address for each client | A server that admits only 127.0.0.1 would refuse everybody. As an overflow, it refuses only clients that would be dropped otherwise. |
| Ports outside the ephemeral range | A session could take the port of a local server that restarts. |
| Unanswered sessions first, at any age | In a table full of answered ones, each new client would evict the previous one before its reply. |
| No eviction of an answered flow, or no reuse while it lives | With the default `idle_timeout`, 67 or 94 one-shot clients a second would exhaust the proxy. |

**Cost.** 940 new clients a second toward a server that is not in 127.0.0.0/8, and 4,000 toward any. A flood beyond that drops new clients, where it used to evict the previous ones.

**A limit.** A server that sends after 30 s of silence to an evicted or ended session can reach another client, since its datagram names no client. Behind nftables' SNAT with 16 ports, 16 of 16 notifications after 35 s of silence reached other clients too.

**Restarts.** An independent model tester showed that a new process took its predecessor's ports. One restart at 500 new clients a second, with replies after 2 s, misdelivered 24 of 3,004 replies (0.4.0: 10 of 2,992). Now it is 0 of about 2,970, in each of three runs.
`ReservationFile` has the end of each address's delay, or a mark while a session has it. A process reads that slot after each bind, so it also sees the ports of a predecessor that still drains. A mark that a process has left counts as a datagram at the time of its discovery.

| option | why not |
|---|---|
| Other loopback sources for the first 30 s | They fail at a server that admits only 127.0.0.1. |
| A wait of 30 s | It is an outage. |
| Ports that follow the clock | They do not cover lasting flows. |
| The file in `/tmp` | systemd's `PrivateTmp` and a container's restart erase it. |

It costs one read and two writes of 8 bytes for each session, not timed, and a sparse file of about 230 KB for each source IP address, which stays until the next boot.
A process with a new directory or network namespace, as in a replaced container, has no record of its predecessor. That matters only if its server is elsewhere and it keeps the IP address.

**Gaps of that file.** Another independent model tester found these on real processes. Each fix's figure is of three runs.

| trigger | before | fix | after |
|---|---|---|---|
| Two instances of the unit have one server, which answers after 20 s. Each had its own runtime directory. | 185 of 12,000 replies reached another client (0.4.0: 341) | One directory for all instances. The runs set the variable as the unit does, without systemd. | 0 |
| Root has run `serve` once, and the service's user cannot open its file in `/dev/shm`. | A warning, and 23 of 3,007 replies misdelivered after a restart | The name has the user id. | 0 of about 2,980 |
| A successor starts 35 s after a clean stop, with 1,000 ports, 700 clients and a server on `::1`. The marks were still there. | 400 clients had no reply for about 30 s (0.4.0: none) | A stopping process saves each port's real delay. | none |
| `RLIMIT_FSIZE` is 100 kB. | SIGXFSZ at the first datagram (0.4.0 runs) | Below 4 MiB, it warns and uses no file. | 100 of 100 replies |

After SIGKILL the marks remain, so the third case is open then: 401 of 700 clients waited. A time of the last sign of life in the file would fix it, and was not built.
An immediate restart costs the same 400 clients about 20 s, since the file does not say which client had a port. Processes of different users share no reservations.
Their tests are `instances_of_the_serve_unit_share_their_runtime_directory`, `path_names_the_user`, `stopped_proxy_reserves_its_ports_only_for_the_reuse_delay`, `serve_runs_with_a_small_limit_of_file_size` and `known_issue_ports_of_a_killed_serve_are_free_after_the_reuse_delay`.

**Tests.** `restarted_serve_gives_no_client_the_address_of_a_former_one`, the property `no_address_changes_its_client_within_the_reuse_delay_across_restarts`, `serve_gives_no_client_the_address_of_a_recently_ended_flow` (16 ports, real processes), the property `no_address_changes_its_client_within_the_reuse_delay_and_none_is_withheld_after_it`, and `eviction_takes_idle_sessions_by_their_reply_count_and_then_by_their_latest_datagram`. `flood_evicts_only_new_clients` now advances its clock by 5 s for each datagram.
