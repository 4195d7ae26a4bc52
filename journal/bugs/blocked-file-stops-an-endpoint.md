# A file that could not be read stopped every connection

**Found by** an independent model tester. While another process held a lease on `--weight-file`, a connection through `serve` paused for 44 s.

**Cause.** The file was read on the thread that carries the connections. The poll of the credential file had the same mistake.

**Fix.** Both polls run on tokio's blocking threads, and health changes do not wait for the weight.

The same runs showed that a restarted TUN agent with a weight file refused connections: it offered the weight 0 until its first poll. It now reads the file before it starts.

**Tests.** `connections_continue_while_the_weight_file_or_the_credential_cannot_be_read`, with FIFOs, and `first_offer_has_the_weight_of_the_file`.
