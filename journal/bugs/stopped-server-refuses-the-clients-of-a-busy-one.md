# A stopped server got the clients of a busy one refused

**Found by** an independent model tester. A service had two `serve` backends without health checks. One server was stopped, and the other accepted nothing for 35 s. Of 30 plain clients, 16 and 12 were refused after 10 s in two runs, and 27 with the previous release.

**Cause.** The gateway [sends no refusal for a full accept queue](serve-refuses-for-a-full-accept-queue.md), but considered only the last rejection of a search. That could come from the backend without a listener.

**Fix.** A search that ends at such a backend causes no refusal while any backend of the service is dropping SYNs. That alone left 6 of 30 clients refused with `anycast` and four backends, because routers took each rejection to another gateway. A plain SYN's rejection now returns to the gateway that delivered it.

**Cost.** Each such search ends with a pass over the service's backends. With `anycast`, each plain SYN takes one more allocation, and a rejection for a gateway that has died meanwhile waits for the client's next SYN.

**Test.** `backend_without_a_listener_causes_no_refusal_while_another_has_a_full_accept_queue`.
