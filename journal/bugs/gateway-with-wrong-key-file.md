# A gateway with the wrong key file

**Found by** starting gateways from old and wrong disks, on real processes.

| the gateway returns with | what happened | root cause |
|---|---|---|
| another key under the current id, from an abandoned `key add` | It was ready, and reset up to half of the flows that reached it. | A seal that fails was taken as evidence about the backup. Its peers' fingerprints arrived, and only `pumice key` read them. |
| a retired key | It was unready, but sealed whatever reached it, and became ready 3 s after its peer went down. Those flows were reset later. | Readiness was only a steering hint, and the verdict expired with the peer's report. |
| the keys of a fresh `pumice init` | It was ready as a cluster of one, and a client seeded with it gave up three working gateways. | Peers drop what they cannot authenticate, so another cluster looked like no cluster. A list did not say whose it was. |

**Fix.** A gateway compares its keys with witnesses, and on a conflict seals nothing and takes no failed seal as evidence. The hard part is who the witnesses are.

| witnesses | verdict |
|---|---|
| Any peer that differs | One wrong file stops the whole cluster. |
| Most peers, as before | With two gateways both stop. Two gateways restored from one image outvote a healthy one. |
| **Most of the peers that have finished starting without a conflict** | Chosen. A newcomer cannot outvote anyone. When a partition between two ready sides heals, the larger side wins, and then the one with the oldest gateway. |
| **Without such a peer, most endpoints in lease** | Chosen too. Each inside endpoint remembers 12 bytes of the last ready gateway's keys. Every flow has an inside end, so no flow opens before a witness has spoken, even if every peer is down. Only remembering a past verdict would not cover that. |

The price: after a deliberate return of *all* gateways to an older key file, the inside endpoints must restart.

A gateway also asks each configured peer that is not a member whether its tag verifies. Counting unauthenticated gossip instead would need no new frame, but anyone can spoof that, and peers
that have never known the address send none. An endpoint in lease overrules a rejection, or a rebuilt gateway that came up first would keep the real one out.

**What the tests then found.** A wrong gateway behind routers relayed the SYN and dropped the SYN-ACK, which routers also sent to it; it now relays that too. And a gateway that had dropped
a key too early reset flows that a peer could open, so a key id that any peer still has is no longer *retired*.

At first every verdict outlasted its witnesses. Seeds 4347 and 11891 showed the deadlock: gateways that start sealing a moment before their peers have the key each become unready, and none is left to be a witness.
The verdict "the others lack my key" now ends with its witnesses.

The seeded wrong key files then found a worse one, in 24 of 4,000 seeds. A wrong gateway that was the only one reachable taught the endpoints its key, and they kept every *right* gateway unready for good. Endpoints
now prove a retirement at any time, but a different key only for two minutes after a start or a conflict with peers, and never against an agreeing peer or a reload.
Flows that such a gateway opened with no witness at all were still lost, until it [used the fallback key for them](unverified-key-loses-flows.md).

**Endpoints.** The upper half of a list's version names its cluster. An outside host ignores another cluster until its seeds have answered for that one three times, with no answer of its own in between, over
`user_timeout` if it has flows. Never changing would strand every device after a deliberate rebuild.

Tests: the module `failure_cases::wrong_keys`, and `gateway_with_another_cluster_secret_is_not_a_member` on real processes.

The rules that follow have since been [replaced by one mechanism](../key-rotation.md#which-key-seals). Their seeds remain in the tests.

Seed 7152380 found a feedback loop in a cluster split between two key files. A gateway in conflict is no witness, so its report ended the other side's conflict, whose report began a new one,
and duplicated datagrams multiplied the exchange: 98,904 reports in 4 s. A report now only begins a conflict, and the timer ends it: 539 in the whole run.

Seeds 55395, 132011 and 221315 lost flows when a running gateway got a wrong new key during a rotation, while no peer was a witness. It resealed backups under that key.
A gateway now reseals only while every peer that it hears reports its sealing key.
Seed 132011 then still lost one flow, which that gateway opened while all its peers were in conflict and so no witnesses. After a reload changes the sealing key, a gateway
that hears any peer now seals nothing until one of them has reported that key. Requiring this at all times would let one wrong peer stop the other gateway of a pair.

Six seeds above 20,000,000 showed five more causes.

| seeds | root cause | fix |
|---|---|---|
| 20016433, 20848961 | An unready gateway of another cluster could not verify the session id of a genuine outside `Accept`, and reset the handshake as forged. | A starting gateway resets no handshake as forged. |
| 20282446 | Any change of the key file ended a conflict, even if the file still sealed with the disputed key. No peer was a witness then. | Such a reload keeps the conflict and the endpoints' veto. |
| 20170694 | The wrong key was the new one of a rotation. The only witness became unready, because a stopped peer's last report lacked that key. The endpoints remembered the previous key, agreed, and ended the conflict. | During the veto, an endpoint that remembers only an older key has no vote on the disputed one. |
| 20870425 | As in 20170694, but the witness still lacked the new key, and the verdict "the others lack my key" ended with its witnesses. | After that verdict, as after a reload, a gateway that hears any peer seals nothing until one reports its key. |
| 20414572 | While its only peer was paused, a gateway in conflict reloaded a file with the right old key and a wrong new one, and sealed with the new one. | If a reload during a conflict over a different key moves to another key id, and no endpoint remembers that key, the gateway seals nothing until a peer reports it. With no peer heard, that ends after two minutes. |

Delaying only the resealing was tried first for 20414572. It saved the established flows and lost one that opened under the wrong key.
The price of the full fix: the *right* file looks the same there, so a last gateway forwards established flows but opens none for those two minutes, or until it restarts.
At first that wait followed every kind of conflict and outlasted the peer's confirmation, which blocked new flows after a correct rotation in seed 20009956.

**The last gateway has only a retired key.** Sealing nothing lost no flow, but connections that were made while its peer was down timed out.
The reproduction showed refusals instead, which were long blamed on the keys. They had another cause: its configuration for the restarted gateway lacked `access = "public"`.

| option | verdict |
|---|---|
| Drop the SYNs, so that openers retry | It helps only if the peer returns within their timeout. |
| Peers send it the current key | Whoever has an old file could then fetch every later key, and peers may all be down. |
| **Seal under a key that derives from the cluster secret** | Chosen. Every flow has an inside end, whose credential proves that this secret is in use. Its id is 0, so the resealing of a rotation moves those backups to the current key, and `retire` waits for them. |

A file from the first phase of a secret's rotation has two secrets, and the endpoints may prove the other one. Such a gateway still opens nothing.
The price: retiring a sealing key alone does not stop the thief of a key file from forging backups. That thief could already issue credentials, and rotating the secret ends both.
