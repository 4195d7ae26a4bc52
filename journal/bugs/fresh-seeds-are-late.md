# Fresh seeds are late, and one times out

**Found by** a sweep of fresh simulator seeds on the final code: 400,000 from 810000000, 200,000 each from 1820000000 and from 4830000000 (NATs), 197,000 from 9000000000840000000 (plain peers) and 3,000 from 2850000000 (bursts).
17 of that million fail. One breaks flows, and none gives a wrong byte. All 17 fail at `cecdd6e` too. Only 1820017473 fails at `e52f8e1`.
A seed that passes there may only have had other timing. `pumice sim --seed N --trace` replays one.

| seed | violation | cause |
|---|---|---|
| 4830073906 | **P1**: two flows time out at 13.7 s | [Ignored challenges](#ignored-challenges) |
| 810000027 | P4: 2.63 s | [Resends to failed gateways](#resends-to-failed-gateways). Gateways 1 and 2 are paused. The resend at 4.240 s goes to 1, and the next is at 6.049 s. |
| 810264347 | P4: 2.65 s | The same. Gateways 0, 1 and 2 are dead. The resends at 4.251 and 4.848 s go to 1 and 0, and the next is at 6.171 s. |
| 1820084000 | P4: 2.15 s | The same. Gateway 1 is dead. The resend at 4.338 s goes to it, and the next is at 5.173 s. |
| 4830160967 | P4: 2.08 s | The same. Gateways 0 and 2 are dead. The resend at 2.869 s goes to 0, and the next is at 4.295 s. |
| 810354887 | P4: 2.13 s | A request is lost while the only gateway is isolated, during 3 s with delays of up to 4.6 s. Both faults end at 4.822 s. The next request draws one duplicate ACK at 5.2 s, but the gap is resent only at 7.027 s. Those delays have probably inflated the timeout. |
| 1820017473 | P4: 2.10 s | One gateway has exited and another is paused. The third drains from 1 µs after its start, and exchanges no datagram with any backend. The backend tries only the first two, until the pause ends. |
| 810006579, 810046801, 810048649, 810380685, 810393545, 1820019568, 1820153625, 1820184248, 4830117376 | P5: 2.6 to 20.3 s late | [A known issue](wall-clocks-misorder-processes.md#what-remains): the holder restarted with its wall clock set back, and the flow was idle for 3 to 30 days. The sender answers `IdleTimeQuery`, but the allowance for drift exceeds the seconds between its last segment and the restart. |
| 810264687 | P5: 7.1 s late | The other case of that issue: the same restart, and a new gateway has an unset clock. No `IdleTimeQuery` is sent. |

## Ignored challenges

A device is behind a symmetric NAT. From 1.4 s, all its datagrams to its flows' gateway are lost, but it still hears that gateway. Two flows only receive, so the device sends only ACKs.
From 4.8 s it copies them to the other gateway, which sees another port and sends `AddressChallenge`. The device ignores every one, because a flow that awaits no answer ignores a challenge from another gateway than its own.
No ACK reaches the backend, which times out at its `user_timeout` of 10.9 s. A third flow, on which the device sends data, migrates at 3.0 s.

This is a regression. That rule is part of [the fix for slow links](migration-livelock-on-a-slow-link.md), and `e52f8e1` answers the same challenges at 4.8 s.

**Fixed.** The device answers another gateway's challenge once it has counted six duplicates, which is the condition under which it copies its ACKs to that gateway. The slow link's livelock has no duplicates, so its rule stays.
Two scripted tests passed without the fix: a download makes the device probe, and with one short push or a round trip of 40 ms the challenge arrives before the next duplicate takes the flow back. `receiving_device_migrates_if_it_hears_its_gateway_but_cannot_reach_it` fails without it at 20 pushes and a round trip of 600 ms.

## Resends to failed gateways

The sender's anycast gateway works, but routers still send the peer's ACKs to a failed one, for 0.7 to 1 s. The sender cannot tell which direction fails, so it leaves the anycast address and tries gateways directly.
When the routers have converged, its next resend goes to a failed gateway, and it waits another interval of its backoff before it returns to the anycast address.

**Fixed.** A detour now skips a gateway whose answer to a heartbeat is overdue, unless all are. The four seeds pass, and so do 5556 and 610011731, which had the same cause.
**Open:** a gateway that has died since its last answer can still get the resend, as in seed 91531 (2.8 s), where three gateways fail within 3.5 s. A shorter wait after the first detour was not tried, since it adds resends to an overload.

## Status

No fix was tried for the other seeds: the sweep ran after the last change to the product. The `known_issue_` test in the module `seeds` replays seed 810354887, so a change of a timer or of the generator can make it pass without a fix.
The P5 seeds are covered by the two `known_issue_process_whose_clock_was_set_back_` tests.
