# Conflict retries cycled through full addresses

**Found by** the simulator's first sweep, which never ended. With a limit on datagrams, 7 of 3,000 seeds
sent more than 100,000. Each had two public addresses, a few ports and a network that duplicated datagrams.

**Cause.** After a conflict without a free port, the gateway tried the next address unless that was the
same one. With two full addresses it went back and forth until the limit of 18 attempts. Each attempt is two
datagrams that no one deduplicates, so duplication with probability p multiplied one SYN by (1 + p)^36.

**Fix.** The first address is a function of the record, so any gateway can compute it, and the search ends when
it returns there. A full pool now costs one attempt for each address. Test: `full_pool_is_searched_once`.
