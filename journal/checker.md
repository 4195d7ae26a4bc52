# The checker

## The problem

One checker has to judge the lab on one machine, the lab on a hundred, and the simulator. The full-size
scenario has 97 million flows. At the measured 170 bytes of records a flow, that is about 16 GB, and hosts
may exchange only a few hundred kB each. Some writers are killed with SIGKILL in the middle of a record.
P3 and the byte checks may not be sampled.

## Where a flow is judged

| option | cost | decision |
|---|---|---|
| Collect all records and join the two ends | 16 GB to one machine | Rejected for size. |
| Shuffle records between hosts by flow | the same 16 GB, and a protocol between lab hosts | Rejected. |
| Join on one host, and a weaker check on many | two checkers, and the larger run gets the weaker one | Rejected. |
| Judge each end alone | 8 bytes in-band in each direction | Chosen. |

Only the last was built; the costs of the others are arithmetic.

An end can be judged alone because the question is always "did a fault permit this?", and the schedule
and the fault log are the same everywhere. The opener names the flow in its first bytes, and the acceptor names
itself and its generation. With that, either end knows whether its peer was stopped. P3 is local
for the reason that the product's arbitration is: flows that could collide end at one acceptor.

The first plan also sent the acceptor's view of the tuple to the opener. It is not needed, since the
acceptor checks its own tuple.

One thing is not local: a second acceptor that takes a flow and then stays silent looks healthy to
itself. So each host adds a hash of (flow, session, acceptor) to one sum for openers and another for
acceptors, and the merge compares them. This costs 32 bytes in a summary, and also catches a host that lost
records. Its gap is that a killed process loses its last records, so the sums leave out flows of endpoints that
any fault names. Where both ends are on one host they are compared directly, with no such gap.

Most promise tests run their history twice, whole and with openers and acceptors on different hosts,
and require the same verdict.

The tests passed on their first run, which proves little. So ten faults were planted in the checker, one at a time
(among them: mismatches ignored, any earlier generation excuses a reset, the digest's hash zeroed, another
session's drop exempts, the round trip subtracted twice). The tests caught all ten.

## Decisions in the rules

- **A fault is an interval.** It may permit a reset from its start, and it starts a deadline only at its finish. A
  flow that opened inside the interval may be reset but need not be.
- **Generations, not names.** "Its backend was restarted" would excuse any reset on about a third of the backends in `churn`,
  where 51 faults hit 120 of them. The excuse holds only for the life that the flow reached.
- **The P5 bound depends on the holder's state at the next packet.** `restart` followed by `replace` has the long bound,
  since nobody is left to deny. `kill` followed by `restart` has the short one, from the first packet after the restart.
- **The next packet is bounded, not recorded.** An end keeps only its first and last unanswered transmission. If the
  successor started between them, the doubling timeout bounds the next one. This is lenient by at most one
  timeout, and only for a flow that was already retransmitting.
- **A stall is an exchange, not a flow.** If bystanders were flows that never lost a gateway, `smoke` would
  have almost none, because every original gateway leaves. A recovered flow's later exchanges are bystanders again.
- **Validity counts exchanges too.** A generator that opened every flow and then skipped the periodic load would
  otherwise pass. So would a lab that skipped a scheduled kill, so the fault log is compared with the schedule.
- **The schedule has random access.** Summing exponential gaps would make each shard generate every arrival. Instead a
  class is cut into windows of 65,536 flows with independent uniform times, which is a Poisson process conditioned on
  its count. The total is exact, so "99% offered" has an exact denominator.

## Connections that stay anonymous

An overloaded run on 140 machines counted 18 connections under P2, as accepted but used by no opener, beside a million flows that timed out. Had an application seen a connection that no opener established?

- **Reading the agent says no.** An acceptor is established only by a segment that has the session id and acknowledges the SYN-ACK. An opener learns that id in the step that establishes it, and denies any other SYN-ACK.
- **So do 100,000 seeds.** They had 272 anonymous connections. For 200 an opener with that session had been established earlier, and 19 of those timed out. The other 72 were all in seeds with a superseded process, which keeps running but records nothing.
- **The execution.** The opener's first ACK carries the flow's name and is lost. A second SYN-ACK, the answer to a repeated SYN, gets an ACK without payload, which arrives. Every retransmission of the name is lost, or the run ends first.
  `accepted_connection_stays_empty_if_only_the_final_ack_arrives` scripts it.

On one host the checker joined the two records by session, and counted P1 alone. On several hosts the acceptor's host could not, and counted P2 as well. So the verdict depended on the placement.

| option | decision |
|---|---|
| Drop the rule if any flow broke P1 | Rejected: it hides a real second session in just the runs that could produce one. |
| Add anonymous connections to the digests | Rejected: a broken flow may lack an end, so the sums are no evidence in such a run. |
| Each host lists its anonymous connections, and its established openers that broke P1 before reading a byte. The merge pairs them by session and acceptor. | Chosen. A connection is excused only by a flow that already fails the run. The lists are empty in a run that passes. |

The 18 themselves stay unproved, because that run kept only summaries.

## The stream format

The plan was fixed-size records, so that a torn tail is found by division. `postcard` gives the same property, since a
torn record fails with "unexpected end", and needs no hand-written codec. Records average 45 bytes. A trailer
with the record count separates a finished stream from a cut one, and the orchestrator lists which
writers it killed. Any other cut or missing stream makes the run invalid. There is no checksum: a flipped bit
on disk that still decodes is not detected as such.

## Speed

`cargo test --release -p pumice-check -- --ignored --nocapture` builds a faultless history of the size of `storm`
(1.58 million flows, 3.16 million ends, 2.84 million exchanges, 268 MB) in scrambled order. One thread of the 32-core VM:

| run | decode | check | total |
|---|---|---|---|
| 1 | 4.0 s | 2.3 s | 6.3 s |
| 2 | 3.4 s | 3.2 s | 6.6 s |
| 3 | 3.2 s | 2.9 s | 6.2 s |

The summary is 13 kB; real latencies fill more histogram buckets. The test process peaks at 2 GB.

The guess was that decoding varints dominated. `perf` shows otherwise: deserialization is 3% of the process, and
the kernel's zeroing of fresh pages is 24%, with system time near half of the total. So fixed-size
records would not be faster; smaller records in memory, or huge pages, would. Neither was tried, since the
check is a quarter of the run that it judges. Memory grows with a host's records, so a long run at a high rate needs
either more hosts or a checker that retires closed flows as it reads.

## Five gaps, found by reading the rules

| gap | why it could not fail | now |
|---|---|---|
| P6's stable identifier | Each record was copied from the plan. | It is read from the trailers that the endpoint sends, and openers report an acceptor whose identifier differs. |
| P4 for a response | Only a request's first byte was timed. A response that follows a think time, or needs several segments, travels on its own. | Every wait above 2 s for bytes or a FIN leaves a record. Shorter ones leave none, so histories do not grow. |
| A late drop | Any drop until the acknowledgement excused the flow. The longer a flow hung, the likelier its excuse. | Only a drop before the deadline counts. |
| A segment at the wrong backend | The backend denied it, and the flow's retransmission hid that. | Each segment of an unknown session leaves a record. It counts under P2 if that session's ends are two other endpoints. |
| A window update or an RST | Neither expects an answer, so no timer of the checker ran. | The simulator records when windows reopen at both ends. The action `abort` sends RSTs, at a gateway fault in 3 of 47 seeds. |

The first 60,000 seeds under the new rules had ten failures of P4 or P5.

| seeds | cause |
|---|---|
| 2021, 18829, 32593 | The workload's error: it timed a keepalive after the FIN's acknowledgement as if it were the FIN. |
| 4137 | The checker's: it charged a flow to an `abort` that came before its establishment. |
| 11491, 56329 | The rule's: the only inside backup was damaged, so no gateway could know where the RST should go. |
| 15858, 55779 | The product's: a backend took 2 s to move an RST or a window update off a dead gateway. |
| 16745, 41813 | Behind routers, a live gateway forwarded none of one direction's packets for over 2 s. |

In those seeds, 206,134 requests were recovered and 6,625 waits above 2 s were excused: 5,658 by a lost packet, 519 by an unavailable end, 229 by an unheard holder, 172 by having no gateway,
42 by a full recovery table, 4 by a lost probe and 1 by routers.
