# A slow flow log withdrew every gateway

**Found by** an independent model tester, on real processes with BIRD. With writes of 1.5 s at all gateways, the anycast address lost every route.

**Cause.** `/ready` failed once a worker was 1 s late, but a worker waits for writes of up to 1.75 s.

**Fix.** That 503 asks for the last resort, so routers keep such gateways when they have no other. It comes after 0.8 s, so that it reaches a probe that waits for 1 s.

**Not taken.** Writing in the background from a shorter duration on would let a kill lose records on more disks.

**Cost.** A gateway with a hung worker keeps a route of the lowest preference. Established flows still wait for each such write.

**Test.** `gateway_is_unready_while_a_worker_hangs`.
