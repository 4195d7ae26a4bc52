# Connections on a retired egress address lost the server's FIN

**Found by** an independent model tester. After `helm upgrade` had changed a rule's `public`, 8 to 12 of 12 pods' sockets saw no end within 60 s of the server's close.

**Cause.** The gateway's table exempted only the addresses of the present settings from connection tracking. A FIN without an entry is invalid, and the node's firewall dropped it.

**Fix.** The table also exempts each packet that the gateway's own routes lead to its device, with `fib daddr oifname`. Those routes cover retired entries and the operator's own, and need no process to follow them. The lookup finds only TCP and ICMP, so the listed prefixes stay for UDP, which is never invalid for lack of an entry.

**Cost.** One more route lookup for each packet that enters a gateway's node. It is not measured.

**Test.** `connections_on_a_retired_address_get_the_servers_fin`, which fails with the former program.
