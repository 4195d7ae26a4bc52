# A restarted device left no list watch

**Found by** an independent model tester. A TUN agent behind a filtering NAT restarted, two gateways joined 10 s later, and the old ones died 4 s after that. All its idle flows stalled, in seven of seven runs. With 35 s in place of 10 they continued.

**Cause.** A restarted agent sends a keepalive at once, and the reply arrived before the runtime had reported the host's address. The NAT stayed undetected until the next keepalive, and only a device with a known NAT sent a [`ListWatch`](idle-device-loses-replaced-cluster.md).

**Fix.** A device whose keepalives run also sends one while it does not know whether it has a NAT.

**Cost.** One datagram.

**Test.** `restarted_device_watches_the_list_before_its_second_keepalive`.
