# Routes kept the inner address of an earlier start

**Found by** an independent model tester. After a restart with another IPv6 address, or an IPv4 change and its rollback, 10 of 10 new connections were refused while the agent reported `ready`.

**Root cause.** The device outlives a killed agent, and so did its routes with the former address as their source. They preceded the new ones.

**Fix.** At its start the agent deletes those routes. The default route of the device's table now names its source too. The former addresses stay, since restored flows use them.

**Test.** `new_connections_use_the_inner_addresses_of_the_last_start`.
