# A slow reader behind a proxy looked stalled

**Found by** an independent model tester. A client of `connect` that read a steady 64 kbit/s got 1,013,574 of 10,000,000 bytes, and a reset after 128 s.

**Cause.** The send buffer of the proxy's local socket grows to 4 MB, and Linux reports it writable only when a third is free.
The proxy's window therefore stayed closed while the program read 1.3 MB, and the backend's closed stream gave up after `user_timeout` without progress.

**Fix.** `TCP_NOTSENT_LOWAT` of 64 KiB on the local sockets of both proxies, so the stream's window follows the program's reads.

**Cost.** A stalled connection holds up to 4 MB less in the kernel, so its writer blocks that much earlier.

**Test.** `stream_progresses_whenever_the_program_has_read_512_kibibytes`. It waits for progress after each read, so it depends on no rate.
