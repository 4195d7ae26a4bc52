# A TUN agent could not resend what its peer lacked

**Found by** an independent model tester, as the rest of [a regression on lossy links](slow-path-crawls-after-a-lost-flight.md): after an outage of 10 s, some exchanges took over 30 s.

**Cause.** A round-trip sample across the outage raises the kernel's timeout to over 10 s, so the agent's resends must repair each loss. It kept only two segments, and repeated one that the peer had, or an empty probe.

**Fix.** It keeps the segments within 32 KiB of the peer's last ACK, at most 32. It repeats the kernel's last one until the peer has all of it, and then the one with the peer's next byte. The ACK of a filled gap draws the next at once.

Forty flows echoed 20 kB on a link with a round trip of 100 ms that loses a tenth, through three outages in each run:

| build | slowest exchange of each run, after the outage |
|---|---|
| `e52f8e1` | 4 to 21 s in 25 runs |
| before | 12 s in three runs, and 33 s in one |
| keep the segments, and prefer the gap | 16 to 35 s in 14 runs |
| prefer the last segment until the peer has all of it | 10 to 18 s in six |
| also fill the next gap at each ACK | 5 to 13 s in 24, and 21, 24, 30 and 33 s |
| **also resend a lost tail when no gap is reported** | 5 to 10 s in 12 |

**The failed attempt** is the third row, which was worse than no fix. The kernel ignores the SACK of a loss probe's single byte, and each filled gap restarted its timer. So it slept while the agent moved one segment a second.
The trace of the 33 s in the fifth row showed the last cause: the kernel's last segment was a retransmission, whose ACK left nothing to resend.

**Cost.** Up to 32 segments or packets of memory for each flow with data in flight, and a copy of each packet of several segments that starts within those 32 KiB. With 2,000 flows that each wrote in an outage, the agent had 32 MiB resident instead of 7 MiB.

**Tests.** `resend_fills_a_gap_between_the_kernels_first_and_last_segments`, `resend_repeats_the_last_segment_until_the_peer_has_all_of_it`, `each_ack_of_a_filled_gap_makes_the_next_part_of_a_packet_due` and `resend_repeats_a_lost_tail_after_the_ack_of_a_retransmission`.

**Later.** Resending first transmissions [raised the kernel's timeout further](outage-strands-the-end-of-a-response.md), so only an aborted socket still uses them.
