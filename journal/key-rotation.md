# Key rotation and reload

## The problem

A flow may be silent for hours, and its backup is all there is of it. Removing a key that one backup still needs resets that flow much later, far from the cause.
There is no coordinator, and a gateway forgets everything when it restarts.

## Who distributes keys

| option | verdict |
|---|---|
| Gateways pass new keys to each other and write their key files | The peer key derives from the secret in the same file, so whoever stole the old file would read the new key. Gateways would need a writable disk. |
| Derive key N from the cluster secret | Nothing to distribute, and nothing gained after a leak. |
| **A command edits one file, and the operator copies it** | Chosen. The commands only decide whether the next phase is safe. |

The command asks one gateway, because admin APIs are on loopback. Each gateway sends a `KeyReport` to its peers once a period. It has fingerprints, since two operators
who each run `key add` get different keys with one id.

## When a key is unused

"Every count is 0" is not enough. Each case below defeats it. They were found by reasoning unless a test is named.

| case | rule |
|---|---|
| One gateway still seals with the old key, and endpoints reseal as fast as it seals, so the counts touch 0. | Every member reports the new sealing key. |
| A `Syn` under the old key is in flight when the acceptor reports 0. | A report counts only if its lease nonce was issued one lease after the last disagreement. The nonce dates a heartbeat on the gateway's own clock. A paused endpoint reads that nonce after the `Syn`, from the same socket. |
| An outside acceptor holds an old backup in a half-open flow, and returns it to an inside opener that has reported 0. | The gateway reseals the backup in an `Accept`. |
| An endpoint is paused or cut off, and its last report was 0 or under the old key. | An entry without a dated report blocks, until it reports, departs or is revoked. |
| That endpoint fell silent before every current gateway started, so nobody knows it. | See below. |
| A gateway was down during the rotation, and returns sealing with the retired key. | It is not ready while most peers lack that key. The report goes with every `PeerStatus`: sent only once a period, as at first, it left such a gateway ready for up to a second. With "any peer", one wrong key file would take the whole cluster out of service. |
| A deployment tool puts back an old key file. | A reload refuses to drop or change a key that is in use. |

The rule assumes that no datagram is delayed by more than a lease. A later `Syn` costs at most a connection that is not established yet, or one that is resealed a heartbeat later.

### Cold gateways

| option | verdict |
|---|---|
| Pass lapsed entries on in the directory transfer | It survives rolling restarts, but not a restart of all gateways. It also makes every crashed endpoint immortal. |
| Keep a roster on each gateway's disk | Against the invariant that safety needs no gateway disk. |
| Require a list of all credentials | Exact, but nothing else needs such a list, and a stale one fails silently. |
| **Require one gateway older than keepalive + `user_timeout`, or a stated endpoint count** | Chosen. After that much silence the flows have timed out at their peers. In a cluster that has run for two hours it needs no input. |

A gap remains: an endpoint that only ever reached gateways that have since died. `--endpoint-count` closes it. The process test pauses a backend with 20 idle flows, restarts all three gateways,
and sees both refusals. It then resumes the backend, retires the key and uses the flows.

## What it costs

A phase waits for one report period, and `retire` for about one lease and two heartbeats more. Outside endpoints are never resealed: they are untrusted and uncounted, and there are
millions. Their copies become useless at retirement, which loses only the repair of a damaged inside copy and some precision in resets.

The simulator rotates keys in one seed of five, and retires by this same rule: 30,000 seeds retired about 3,500 keys, and no flow broke.

## Reload

A file may mix reloadable keys with ones that need a restart. Refusing it whole was the first plan, but then a pending change of `workers` would block an urgent revocation. The reload applies
the reloadable keys and names the others. The code lists the reloadable keys, so a new key needs a restart until someone decides otherwise.

## Which key seals

Whether a gateway may seal or reseal had become three flags (*conflict*, *unshared*, *unconfirmed*), two timers and [a rule for each failing seed](bugs/gateway-with-wrong-key-file.md). They all answered one question with "stop":
what if the activated key is not known to be the cluster's? Stopping has a price. In seeds 20018864, 20020115 and 4000005011 the last report of a *dead* peer lacked the new key, so its only survivor
neither reset nor migrated flows for a lease, and missed P4 or P5.

| option | verdict |
|---|---|
| One enum for the three flags | Not built. The same rules under one name, and the same stop. |
| Trust failures and migrate under the keys that nobody disputes | Not built. It fixes those seeds, and adds a fourth rule. |
| **Keep sealing with the newest key that the peers have** | Chosen. An unconfirmed key is simply not used yet, so the only states are *conflict* and *shared, with this key*. Resealing needs no guard of its own. |

`KeyArbiter` has two further rules. It remembers one peer from the winning side of its last vote, for 120 s after a start or a lost vote. That replaces four special cases about verdicts that outlast their witnesses.
And it returns to an older key only after losing a vote, since that key may be about to retire.

| 60,000 seeds with a stale node, three eighths of them a wrong key file | failures from keys |
|---|---|
| first version | 1: a reload cleared the conflict *before* the vote, so the wrong gateway had a vote again, and won the tie as the older one (32242289) |

A gateway that has retired a key also waited for any peer that still had it, even a dead one (30008920). A peer's old key now counts only while its report shows backups under it, or cannot tell yet.

## A dead backend

A backend that was killed blocked `retire` until it was revoked on every gateway, which an autoscaled fleet cannot do. It now counts as dead after `--max-silence`, or when *exactly* the stated number of
endpoints are in lease. "At least" would let a lazy `--endpoint-count 1` write off a paused backend. A reload must then drop a key that the dead backend's last heartbeat still names, and a
gateway cannot tell that file from a forced one. So `retire` writes the silence that it accepted into the file.

Seed 52221798 lost a flow through `--endpoint-count`. A client was paused, and a backend had died 50 ms before the count. Its lease still ran, so the number in lease was right, and the client was taken for dead.
No gateway can tell that from its heartbeats. So when the count is what declares an endpoint dead, the command now checks again after one and a half leases: whoever is in lease then was alive after the count.
It has since [done so for every count](simulation.md#a-dead-endpoint-was-counted-for-an-unknown-one). For the same reason, an endpoint that has reported and then lost its lease no longer counts toward the minimum.

## The cluster secret

It rotates in the same three phases, since a leak is of the whole file. Gateways accept two secrets and sign with one.

| what derives from it | in a rotation |
|---|---|
| the peer key, cookies | They follow the secret. A cookie that crosses the change costs one more round trip. |
| credentials | The operator renews each file. Sending new keys over the old ones would give them to the thief too. An endpoint polls its file, because a restart would end a proxy's flows, and first tries the new keys from another socket, so a wrong file harms nothing. |
| session ids, placement, the cluster's identifier | They stay with the first secret. A flow keeps its id for months, so rotating would mean a list of check keys that never shrinks and a hash for each on every miss. An id remains unguessable, since it hashes the opener's random nonce. The thief keeps only the ability to pass the cheap check, which any client has with ended sessions. |

### Why `hash_secret` stays

The thief of the first key file keeps two abilities. Neither could be removed at a price worth paying.

| ability | what a client has without the secret | what rotating would cost |
|---|---|---|
| Predict placement | The same. The backend depends on the inner address and port, which a device chooses, and the SYN-ACK names the backend. One connection shows where a tuple goes for good. Public ports also hash the opener's nonce, so they stay unpredictable. | Every source with affinity changes its backend, and every host its public address. The holders of plain flows, which are found by that hash, are lost. |
| Make ids that pass the check | One valid id for each SYN to a public service, and they never expire. The thief saves the time to collect them. In a cluster without a public service a stranger needs 65,536 datagrams for each. | see below |

An id is in every segment of its flow, and a device's copy cannot be changed. So the old check must be accepted until the last old flow has ended.

| design | why not |
|---|---|
| Drop the old check at `retire` | It breaks every older flow at its next recovery (P1). |
| Drop it once no old flow is left | Endpoints would have to count flows by a check that they cannot compute. One device that stays connected keeps the old key for ever. |
| Accept it, but queue those recoveries last | Just after a rotation every real flow is in that class, with the flood. Later the thief opens connections like anyone else. |

Such ids authenticate nothing. Each costs one query, and [the same bounds](hostile-input.md) hold as for ended sessions.
