# A busy service hid the refusals of another

**Found by** an independent model tester, on real processes, as a regression of [the fix for a stopped server](stopped-server-refuses-the-clients-of-a-busy-one.md).
TUN agents offered two services. One had a full accept queue, and the other no listener. All 20 clients of the second waited until their timeout of 30 s, in three runs. Before that fix they were refused at once.

**Cause.** A gateway recorded dropped SYNs for each backend, and took them for a listener of each of its services.

**Fix.** It records them for a service when the backend rejects one of its SYNs as overloaded. Only such a rejection lets a search pass a busy backend: one that holds the SYN ends the search.

**Cost.** A directory entry has 16 more bytes, and an allocation of 8 for each service of its credential.

**Test.** `full_accept_queue_of_another_service_delays_no_refusal`.
