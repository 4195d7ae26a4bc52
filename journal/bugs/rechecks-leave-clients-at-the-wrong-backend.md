# Rechecks left clients at the wrong backend

**Found by** an independent model tester, after [the fix of connection ids](connection-id-stays-at-the-wrong-backend.md). Thirty DTLS clients moved to another backend's ports while their own was paused, and then sent a record each second.

| how it showed | cause | fix | test, which failed before |
|---|---|---|---|
| They shared an IP address and sent together. One returned each second, and 18 were still wrong in the twelfth round | A recheck's lookup had the client's address and port 0 as its key, so all but the first were ignored | The address derives from the id | `connections_of_one_client_address_return_together_after_a_silence` |
| Their backend returned only to a peer of their gateway. All 300 records reached the wrong one | Each recheck went to the packet's gateway, which could not ask the owner | Each goes to a random gateway, which also passes those of version 0.4.0 | `connection_returns_to_a_backend_that_only_a_peer_reaches_after_its_silence` |

The first script now shows 0 of 300. In the second, where one of two gateways reaches the owner, 8 clients were wrong in the third round and none in the twelfth.

Relaying a recheck to a better peer would take one round, but needs a new frame, and was not built. The agent draws among the gateways of its zone, so by the code an owner that only another zone reaches is still not asked.

**What remained.** The packet that started a recheck still reached the wrong backend, however long ago the owner had returned. That was [fixed later](provisional-claim-outlives-its-owners-return.md).
