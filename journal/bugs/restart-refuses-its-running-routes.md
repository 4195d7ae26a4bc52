# A TUN agent refused to restart with the arguments that it was running with

**Found by** an independent model tester. A gateway was added within a `--route` prefix and to the seed's DNS name, or the host gained a subnet that contains the route. The agent ran on, but its successor exited with 1, and 20 of 20 flows stalled.

**Cause.** The checks that protect a first start also applied to a restart.

**Fix.** A restart accepts a seed within a route, and a route within a subnet if the device has most of it already. A new or wider route is still refused.

The test showed a second fault: an inside agent never registered with a new gateway within its route. It left out only the gateways that had answered, and the device took its heartbeats to the others. The routes now also leave out the seeds and the last fetched list.

**Cost.** A restart reads the host's routes once more. The address of a former gateway in the state file stays outside the routes until the seeds change or the agent restarts again.

**Tests.** `restart_keeps_a_route_that_has_come_to_contain_a_seed_and_to_lie_in_a_subnet` and `restart_refuses_a_wider_route_within_a_subnet`.
