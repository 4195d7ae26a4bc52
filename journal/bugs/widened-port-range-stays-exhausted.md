# A widened port range stayed exhausted

**Found by** an independent model tester. After a reload from 64 to 128 ports, about half of 32 new connections were refused.

**Cause.** The acceptor cached a failed search under the range's lowest port alone, until one of its flows ended.

**Fix.** The key includes the highest port.

Test: `widened_port_range_ends_the_refusals`.
