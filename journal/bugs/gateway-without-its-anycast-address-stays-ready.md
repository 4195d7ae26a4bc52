# A gateway without its anycast address stayed ready

**Found by** an independent model tester. The address was deleted from one gateway's loopback device. `/ready` stayed 200, so routers kept sending it flows that it could not receive.

**Cause.** Only the bind at the start checked the address, and a bound socket outlasts it.

**Fix.** `/ready` binds another socket to that IP address, and is 503 if the kernel lacks it. With `ip_nonlocal_bind`, that shows nothing.

Test: `gateway_is_unready_while_its_host_lacks_the_anycast_address`.
