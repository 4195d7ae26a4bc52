# A slow search when most gateways are dead

**Found by** the [independent check](../independent-check.md): one stall of 2.2 s with five of six listed gateways dead.

**Root cause.** Below 16 gateways a flow first probed at its third resend, and then only at every fourth. A move on a verdict or on `Unreachable` counts as a resend, and could step over the one that probes.
The scripted cluster reproduces 0.9 s with the check's two waves of kills, and 2.6 s with duplicates. It did not reproduce exactly 2.2 s, so the cause of that one run is not proved.

**Fix.** One rule for every size. 250 ms after its first move, a flow probes its gateway and one other, then 2, 4 and up to 32 more, a round trip apart, until a ready one answers. Searches are limited by time, not by the resend's number.
A stranded flow goes to a gateway that answered. Stalls in virtual time, at a round trip of 20 ms:

| case | before | after |
|---|---|---|
| five of six dead, device or backend first | 693 to 801 ms | 443 to 451 ms |
| the same, if the first move finds the survivor | 93 to 101 ms | the same |
| three and then two of six killed, worst flow | 892 ms | 554 ms |

**Wrong first version.** It moved a flow as soon as its gateway was condemned, to the best gateway not yet suspected, which was dead and unprobed: 942 ms in the last case. A flow now waits for a running search.
The new test of that case was drafted with a limit of 500 ms, and has 600 ms.

**Seed 22178** then missed P4 by 105 ms. A backend's silence timeout had grown to 0.94 s under delays, and its second resend was left to TCP, whose timeout was longer still. So one lost ACK cost 1.9 s.
A flow whose silence timeout is over 450 ms now sends every resend itself.

**Seed 97835** missed it by 1.1 s. Delays had raised a host's probe interval to 0.8 s, and that slow series of probes kept the search from setting its own verdict. Now the earlier verdict counts.
The only live gateway was also starting, so the search stayed unanswered and held the flows back; it now does so only for 100 ms after its last round.

**Cost.** A device whose first move takes more than 250 ms probes 0.4 s earlier than it did in a small cluster. If every gateway is that slow, no answer stops the search. So a slow answer moves no flow and fetches no list, and
the next search waits 1.7 s. Within the 250 ms the agent sends nothing, though TCP's own timeout may repeat the segment once.

Tests: `either_end_finds_the_last_survivor_of_six`, `backend_finds_the_last_survivor_after_two_waves_of_kills`, `device_whose_first_move_is_slow_sends_no_probe`.
