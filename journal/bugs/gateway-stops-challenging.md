# A backend and a partitioned gateway forgot each other

**Found by** an independent model tester, on real processes. One of two gateways was cut off for 25 s, and the other, the backend's only seed, died meanwhile. The survivor listed the backend as lapsed for good, and 20 of 20 flows timed out.

**Root cause.** Each side waited for the other. The backend dropped an unlisted gateway after ten silent periods, and the gateway stopped after eight challenges.

**Fix.** A gateway challenges each lapsed endpoint once in each lease, for as long as it is in the directory. That also recovers endpoints of earlier releases. A NAT in front of the backend blocks those challenges, so the endpoint must probe its former gateways too.

**Cost.** At most about 100 datagrams a second from each gateway to the addresses of crashed endpoints.

Tests: `lapsed_endpoint_gets_one_challenge_in_each_lease` and `backend_returns_to_a_gateway_that_it_lost_before_its_seed_died`.
