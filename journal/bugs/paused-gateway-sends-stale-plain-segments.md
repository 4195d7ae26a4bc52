# A paused gateway sent stale plain segments

**Found by** an independent model tester. A plain client without timestamps read up to 1,001,190 wrong bytes, when a paused gateway resumed just as the stream had advanced by 4 GiB.
The documented discard after a pause of 2 s should have prevented it.

**Root cause.** The discard had four holes.

1. A pause during the send step was detected after the turn had been judged continuous and its queues empty. That same step then ended the discard, and the next turn forwarded the whole queue.
2. Segments toward the holder were checked when they were read, and sent later from the UDP batch with no check.
3. The discard ended after 500 ms whatever was queued, and did not cover `PlainReturn` and `PlainRelay`, which start lookups.
4. With `raw_send`, a batch that took the UDP socket left earlier frames in the transmit queue until a later turn.

**Fix.** Each worker of a gateway with `[plain]` renews a timer of 2 s in every turn (`SendDeadline`). After a pause the timer's signal is handled before the thread's next instruction.
The handler sets a flag that fails all further sends, and clears a pointer in the arguments of a system call that is about to start, so no gap remains between the check and the send.
The next turn reads its sockets, rings and device empty, handling nothing. The control thread likewise passes no old flow datagram to a worker.

**Not taken.** A time stamp in the `Plain` frame would let the holder check an upload, but a full-size segment leaves no room for it, old holders would ignore it, and nothing checks a download after the gateway.
A clock check before each send still leaves one packet or batch.

**Cost.** One `timer_settime` every 125 ms for each worker, and two thread-local stores for each send call; not measured. After such a pause, queued datagrams of agents are dropped too, and resent by their ends.
A virtual machine whose clock stands still during a pause cannot notice it.

Tests: `paused_gateway_sends_no_segment_that_it_held`, which saw 109 to 344 old packets in each of three runs without the fix, and `pause_between_the_check_and_the_system_call_sends_nothing`.
