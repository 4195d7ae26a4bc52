# Pushes waited for a keepalive after an outage had changed the port

**Found by** an independent model tester, as a regression of the [fix for broken NAT entries](retries-keep-a-broken-nat-entry.md).

**How it showed.** After an outage of 25 or 55 s, a device's active flow continued at once, but pushes on its 9 idle flows took 14 to 15 s.
An outage of 114 s, at whose start the server pushed, reset 10 of 10 flows of an idle TUN agent. The previous release had neither the delay nor the resets.

**Cause.** The device had taken another port during the outage, so its peers' resends no longer reached it. Idle flows migrate only after a keepalive's reply, and the keepalives had backed off.

**Fix.** After a move, the first frame from a gateway makes a backed-off keepalive due, once. The first 16 keepalives after a move wait at most a seventh of `nat_keepalive_interval`.
The flows then survived outages of 114, 116 and 118 s.

**Cost.** A device that has moved sends a keepalive and a search every 4 s for a minute, and throughout an outage if it keeps changing its port.
A device with only idle flows is still reachable up to 4 s later than in the previous release (3.45 s measured), which can matter for an outage that ends in the last 4 s of `user_timeout`.

**Tests.** `idle_flows_migrate_once_a_device_that_moved_in_an_outage_hears_a_gateway` and `idle_device_that_moved_in_an_outage_is_reachable_soon_after_it`.
