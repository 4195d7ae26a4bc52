# The BIRD announcer could not be used with an admin token

**Found by** an independent model tester, in the code. A gateway has one `admin` address, and a remote Prometheus needs a TCP address and a token. `announce-when-ready` supported neither, so it never announced such a gateway.

**Fix.** It takes an `http://` address in place of the socket, and the token file as a third argument.

**Test.** `announcer_presents_the_admin_token_at_a_tcp_address`.
