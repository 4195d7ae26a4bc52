# A DNS answer reaches another socket

**Found by** independent model testers, with a block of 16 ports:

| trigger | 0.4.0 | now |
|---|---|---|
| The agent restarts while sockets have two unanswered queries each. | 16 of 16 second answers reach later sockets | 0 |
| One socket has 300 queries outstanding. | 20 of 20 late answers reach a later socket | 0 |

**Cause.** A mapping ended 1 s after its count of unanswered queries had reached 0. A restored mapping started at 1, the count saturated at 255, and a duplicated answer lowered it.

**Fix.** Every query keeps its port for 5 s. The count, now of 32 bits, only lets a new query reclaim the port when 16 random ports are all taken or the table is full, and it takes the oldest among those. A restored mapping has no count and is never reclaimed.
Reclaiming nothing would limit a block of 1,024 ports to 200 queries a second for each server, instead of 1,000.

**Cost.** Up to five times as many query mappings.

**Duplicates.** With a nearly full block, a duplicated answer still freed a port whose other answer was over 1 s late. A mapping now has a mask of 64 bits, and an answer counts only if its DNS id or NTP origin timestamp sets a new one.
A hash of the payload was not enough, since a duplicated query draws two different answers. Two queries with one id, or one pair in 64, now keep their port for the whole 5 s. `duplicated_answer_frees_no_port_of_a_full_block` was an expected failure, and `answers_with_one_id_count_once` is new.

**Tests.** `second_answer_reaches_its_socket_after_a_restart`, `exhausted_block_reclaims_a_query_only_one_second_after_its_last_answer` and `full_table_reclaims_an_answered_query`. With `query_ends_five_seconds_after_its_last_datagram_however_many_answers_it_has`, they replace `query_ends_one_second_after_its_last_answer`, which asserted the early end.
