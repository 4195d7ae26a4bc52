# A slow reader behind a proxy looked stalled

**Found by** an independent model tester. A client of `connect` that read a steady 64 kbit/s got 1,013,574 of 10,000,000 bytes, and a reset after 128 s.

**Cause.** The send buffer of the proxy's local socket grows to 4 MB, and Linux reports it writable only when a third is free.
The proxy's window therefore stayed closed while the program read 1.3 MB, and the backend's closed stream gave up after `user_timeout` without progress.

**Fix.** `TCP_NOTSENT_LOWAT` of 64 KiB on the local sockets of both proxies, so the stream's window follows the program's reads.

The first version of this fix lost data at a drain's timeout: the rest of a closed connection now waited in the proxy, where it had been in the kernel.
The limit is therefore lifted once both directions have closed (`closed_connection_leaves_its_data_to_the_kernel_at_the_drain_timeout`).

**Cost.** A stalled connection holds up to 4 MB less in the kernel, so its writer blocks that much earlier.

**Test.** `stream_progresses_whenever_the_program_has_read_512_kibibytes`. It waits for progress after each read, so it depends on no rate.
