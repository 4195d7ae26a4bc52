# Late duplicates renewed a lease through a one-way partition

**Found by** the simulator (seed 20347319). From 0.45 s on, a gateway could hear two inside endpoints but not send to them. Two flows timed out (P1).

**Cause.** Under ECMP, a gateway relays only once the lease has lapsed. Any datagram from the gateway added to the [nonce credit](lease-proved-the-wrong-path.md), and duplicates from before the
partition kept arriving up to 8.8 s late. At 11.9 s the gateway still accepted a nonce from 0.41 s.

| option | verdict |
|---|---|
| Lower the 60 s limit of the credit | Not built. A saturated endpoint that loses every answer would lose its lease again. |
| Count only segments that advance a flow | Not built. In a storm, a holder may receive nothing but queries. |
| **Count other datagrams for one lease after the last answer or advancing segment** | Chosen. A copy of data that has arrived advances nothing, so such copies extend a lease by one lease at most. |

A late duplicate that passes for the answer to a keepalive still counts as progress. The cost is one more lookup of the lease for each datagram that advances a flow, and was not measured.
Test: the seed, in `regression_seeds.txt`.

## Delayed originals did the same

In seed 53441343, datagrams from before the partition arrived up to 6 s late and advanced flows. The lease outlived the seed's `user_timeout` of 9 s, and a flow timed out (P1). In 53073442, two connects did.
The 60 s limit of the credit is half of the *default* `user_timeout`, and nothing tied it to a shorter one. Now traffic extends a lease to half of the endpoint's own `user_timeout` at most.
With the defaults that is 57 s of credit instead of 60. Test: `delayed_segments_keep_no_lease_alive_until_flows_time_out`.
