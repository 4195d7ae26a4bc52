# The sealing key derives from the cluster secret

## Problem

Until 0.3.1 a key file had a cluster secret and independent, numbered sealing keys. A gateway could therefore authenticate an endpoint and still seal its backups with a key that no other gateway had.
Votes of peers and endpoints guessed whose file was right ([the first](bugs/gateway-with-wrong-key-file.md), [the last](bugs/stale-gateways-outvote-a-retirement.md)). Each fix left a narrower case, and four stayed open: three lost flows, and one delayed a reset until `user_timeout`.
A gateway that has met nobody has the same inputs whether its file is right or wrong, so no vote could close them.

The separate keys protected nothing. They were in the same file as the secret, and every gateway also opened backups under a fallback key that derives from the secret.

## Options

| option | verdict |
|---|---|
| More witnesses | Not built. The open cases have none. |
| Derive the key, and number it by the secret's generation | Not built. Endpoints of 0.3.1 would keep their order of keys, but its gateways could not open such a key, and a file that 0.3.1 left in the middle of a rotation has no generations. |
| **Always seal with the fallback key of the holder's secret** | Chosen. A gateway that can authenticate a holder can open its backups, and a wrong file registers nobody. 0.3.1 already opens that key. |

The price is that every rotation renews the credentials. `credential renew` now loads the keys once and checks every file before it writes one; a test renews 3,000.

## What follows from it

**Keys need no order.** An endpoint used to refuse a `Repair` under a lower key id, with three exceptions. Now the key of a backup and the key that signs its frame derive from one secret, so after a renewal a delayed frame fails its tag.
To keep that true, a gateway seals for the receiver: an `Accept` is resealed if the opener's secret is not the acceptor's.

**Heartbeats count backups by key check,** in extension 8. The first plan was for the endpoint to report one count of outdated backups. Raw counts also tell a reload whether a dropped key is in use, and the metrics whether a key is missing.
The extension took the longest heartbeat over 1,232 bytes. It fits because the key summary is no longer sent, and only three key ids are reported instead of eight.
An endpoint of 0.3.1 sends no such counts, so all its backups count as outdated and block `retire`. `ResealRequest` could have had them resealed, but nothing would have shown that it worked, so that frame is deleted.

**Only a known retired key is evidence.** `retire` leaves the derived key in the file, so a gateway that started later can still read whom a device's old backup names. Any other unknown key makes the gateway wait.
The first version took a backup for retired only if such a key opened it. In one sweep 10 seeds then missed P5: an outside copy was both corrupted and older than the retirement. A matching key check or tag now suffices, and `key add` draws a secret whose check differs from all in the file.

**One inference remains.** A retired key is no evidence while a peer still has it and counts old backups, so that one forced file does not reset flows that its peers can serve.

**A gateway that missed `activate` and `retire`** still authenticates every endpoint, with its next secret. The vote used to make it unready. It now does not count such endpoints as proof that its own secret is in use, so its peers' rejections make it unready.

**The XDP map is indexed by key id and key check,** so the keys of both secrets and the numbered ones stay in the kernel during a rotation.

## Beside 0.3.1

| risk | answer |
|---|---|
| Its endpoints move backups from key 0 to the numbered key, and new gateways move them back | Numbered keys become outdated only when `activate` removes `sealing_key_id`, and `activate` refuses while a gateway of 0.3.1 is a member. |
| Its gateways take a new one's report for a vote, and withdraw | Reports say that the keys are unconfirmed, and answers announce key 0, as a starting gateway of 0.3.1 does. |
| A new cluster cannot go back | `pumice init` still writes key 1, which the first rotation retires. |

## Measured

| trial | result |
|---|---|
| Three gateways of 0.3.1 are killed and upgraded one by one, rolled back and upgraded again, with a TUN agent of 0.3.1 and a new proxy as backends. The secret then rotates, and all gateways restart at once. | All 400 idle flows and 38,550 exchanges of 30 busy ones succeed. Every gateway is ready after each step, and the count of reseals stands still. `retire` refuses until the old agent is upgraded. |
| 60,000 seeds, whose rotation now replaces the secret and renews every credential | 7,481 retirements and 2,192 wrong key files. Three seeds miss a deadline: 5556 (P4, a resend after routers withdraw), 11580 and 40998 (P5, after a backend moves). None of them has a rotation or a wrong key file. |
