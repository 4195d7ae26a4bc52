# Waking a device from its dead gateway's address

## Problem

An idle device keeps one NAT mapping open, to one gateway. After that gateway died, a push waited for the next keepalive: up to 36 s, at every kill, for exactly the control channels that stay idle for hours.
[The first analysis](bugs/push-waits-after-a-gateways-death.md) showed that a filtering NAT admits no other source, and concluded that only `anycast` helps. But one datagram *from* the dead address is enough, and nothing must be routed *to* it.

## Design

A holder already sent `PathFailure` when the device's gateway seemed to have failed, and that gateway, if alive, sent the device `Unreachable`. With `wake_from_peer_address`, the receiver of the report sends the same datagram in that gateway's name. Devices needed no change.

| question | choice | alternative |
|---|---|---|
| The default | Off. It needs `CAP_NET_RAW`, and clouds and filtering routers drop or report such packets. | |
| The socket | A raw one | A UDP socket with `IP_TRANSPARENT` must bind the dead gateway's address and port, which on a shared host keeps it from restarting. |
| The source behind a one-to-one NAT | The `listen` address, which that NAT translates as it did for the dead gateway. This is untested. | The advertised address would have to be remembered too, and would reach the NAT from the wrong side. |
| Which sources | Members, and the last 56 former ones, which each status report carries | Trusting the holder would let any backend send from any address. Without the report, a gateway that started after the death woke nobody, and the simulated push took 22 s. |
| The holder's memory | The addresses of the last 64 gateways that it has forgotten | It forgot an address after ten heartbeat periods, and a push 22 s after the death then took 8.5 s. |

## Results

| test | without | with |
|---|---|---|
| simulator, round trip of 40 ms; port-restricted and symmetric NATs, both IP versions, 0 to 40 s after the kill | over 20 s, for a push at once | 0.18 to 0.32 s |
| simulator; pushes on 2,000 flows of 200 devices, 970 of them through the dead gateway | | 0.32 s, with 1,453 wakes |
| TUN agents and three gateways in their own namespaces, behind nftables with random ports; 200 flows; one run each | 34 s | 0.05 s, at once and 12 s after the kill |

Each flow is woken by itself, once for each resend until it answers. So the holder's resend budget paces a storm, and the gateway has no limit of its own.

## What remains

The list of former gateways is only in memory, so a restart of all gateways loses it. A restarted holder does not know the device's gateway, and so names none. Both wait for the keepalive as before.
