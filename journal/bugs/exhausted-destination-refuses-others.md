# One destination's full port range made a host refuse all others

**Found by** an independent model tester. With 1,024 ports and 1,000 connections a second to one server, 855 to 901 of 2,000 connections to another were refused.

**Cause.** Port conflicts lengthened the busy server's handshakes, and the one limit of the host then applied to every destination. A minimum for each destination does not change that.

**Fix.** The limit applies only to destinations whose own recent handshakes were late. A queue in the host's socket or link makes all of them late, so real overload sheds as before. None of 2,000 fails.

Test: `late_destination_causes_no_refusal_of_another`.
