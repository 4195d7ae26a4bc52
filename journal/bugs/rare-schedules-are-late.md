# Rare fault schedules miss a bound of two seconds

**Open. Found by** sweeps of millions of seeds. [simulation.md](../simulation.md#open) lists thirteen, with most causes. None loses a flow.

After the changes to failover, six of the thirteen still fail. The others pass by chance, since no fix was aimed at them. Traces of the six show:

| seed | cause |
|---|---|
| 160314951 | Behind routers, a gateway with a cached session cannot send to the holder. It takes each denial at once, and the reset is 3.2 s late. |
| 130476939 | Behind routers, a request waits 2 s at a gateway that cannot reach the holder, and the answer waits 1 s there again. |
| 4030900621 | An aborting client's RSTs go to a dead gateway until it learns of the new one, with half of the control traffic lost. |
| 71489139 | A request joins the backoff of an unanswered keepalive. |
| 4050350879, 111060094 | Not traced to the end. The second, in which every datagram is replayed, is now 2.5 s late instead of 0.8 s. |

No fix has been tried. Test: `known_issue_rare_fault_schedules_miss_a_bound_of_two_seconds`.

Seed 770017403 fails in another way, and has not been traced: under ECMP, with a fifth of all datagrams lost, the only running gateway has a wrong key file for 4 s, and one connect is never answered.
