# Rare fault schedules missed a bound of two seconds

**Found by** sweeps of millions of seeds. [simulation.md](../simulation.md#open) lists thirteen. None loses a flow.

Seven had begun to pass only because timers had moved, so all were traced at `e52f8e1`. Each cause has a scripted test, and those twelve seeds are regression seeds.

| seeds | cause |
|---|---|
| 4043076811, 170447719, 4050704163 | [Queries waited behind other flows' lost ones.](queries-wait-behind-lost-ones.md) |
| 110638603, 130476939 | That, and [each relay waited for a silence of its own](each-relay-waits-for-a-silence.md). |
| 131199635, 4050350879, 4013144603, 160599630 | [A guess at a silent gateway took a whole interval.](guess-takes-a-whole-backoff.md) |
| 111060094 | [Replays drew flows to a dead gateway.](replays-draw-flows-to-a-dead-gateway.md) |
| 71489139 | [A request joined the backoff of a keepalive.](request-joins-a-keepalives-backoff.md) |
| 160314951 | [A denial waited for the membership.](denial-waits-for-the-membership.md) |

## Outside the assumptions: 4030900621

A client aborts at 3.087 s, as the last gateway is replaced. Half of all control datagrams are lost and the rest are up to 0.72 s late. The new gateway first accepts the backend at 5.043 s, and the deadline is 5.087 s. The first acceptance reaches the client at 5.288 s, which resends at once, and the reset follows in 6 ms.

Only an RST in those 44 ms, to a gateway that had not yet accepted its sender as far as that knew, would have been in time. The bound assumes that the survivor hears the holder's heartbeats. The checker's rule for that covers only a first heartbeat, and I did not widen it.

The seed has since begun to pass, because other timers moved. That proves nothing, so it is no regression seed.
