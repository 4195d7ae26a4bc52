# With XDP, one packet caused queries without end

**Found by** an independent model tester, from the code and then on a real gateway with a scripted backend. Version 0.4.0 has it too.

**How it showed.** A miss had a valid session id, but another tuple than the record, or a later address counter than the holder's backup. Each of 100 answers drew the next query at once, and the test stopped there. The packet thus kept a slot of the scheduler, and cost the gateway and the backend a query in each round trip.

**Cause.** The program opens the answer, cannot forward the parked packet, and passes it to the worker. The worker never sees the answer, so it took the packet for a new miss and parked it again, with a new timer. On sockets, the answer ends such a recovery, or leaves it to its timer.

**Fix.** The worker adopts the program's entry before it handles the returned packet. So a miss whose session id is cached now gets a recovery and is not parked, and the worker judges its answer. A mark on the returned datagram would also work, but needs a change of the program and a field in the queue.

**Cost.** One more lookup for each admitted miss, in buckets that the worker has just read. It was not timed.

**Test.** `packet_that_its_backup_does_not_let_pass_is_parked_once`.
