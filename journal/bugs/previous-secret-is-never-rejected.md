# A gateway that missed a new cluster secret became ready

**Found by** an independent model tester, on real processes. A gateway returned with its old file between `key activate` and `key retire`. It was ready with an empty directory, refused connections, and reset plain flows.
Another was cut off during a whole rotation, and then refused the current key file.

**Root cause.** Its peers still accepted its secret as their previous one, so its `SecretCheck` drew no rejection, but it could verify nothing that they sent. In the second case it
[still listed them as members](dead-gateway-stays-a-member.md), and sent members no check.

**Fix.** A gateway checks every configured peer that does not report. A peer answers a check under its previous secret with a `SecretMismatch` that is signed with that secret.
An endpoint in lease overrules an unsigned rejection but not a signed one, since only some credentials may have been renewed. Signed rejections count only from a majority and for one lease:
otherwise one gateway with a prematurely activated file would remove all the others, or a dead peer would remove the last gateway.

Test: `gateway_that_missed_the_activation_of_a_cluster_secret_is_unready`.
