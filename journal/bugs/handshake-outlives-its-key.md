# A handshake with an outside acceptor outlived its key

**Found by** seed 867 of the simulator: a key rotation during 20% loss. One `connect` was never answered, and
another flow was reset (P1) 3 ms after it was established.

**Cause.** Only inside endpoints report their keys. An outside server held two half-open flows whose backups
were under the old key, so no report blocked its retirement. A repeated SYN has the same session id under any key,
and the server answered it with the backup that it had stored first. A gateway that had retired the key dropped that
`Accept` for ever. One that had not yet retired it passed the old backup on to the client, the flow's only holder.

**Fix.** An acceptor replaces its backup when a repeated SYN brings a newer key, and a gateway reseals an older backup
before it forwards an `Accept`. Test: `handshake_with_an_outside_acceptor_outlives_its_key`.
