# A gateway on the fallback key was misreported, and could not complete a rotation

**Found by** an independent model tester, at a gateway whose `peers` did not run. Its 5 flows counted as `key_backups{key_id="unknown"}`, while `key status` and `sealing_key_id` named key 1.
With the phases of a rotation applied by restarts, `key retire` answered "Wait longer" for good.

**Cause.** An [unverified](unverified-key-loses-flows.md) gateway seals with key 0 and reseals nothing, which the tools did not know. Only a reload of changed keys ended that state.

**Fix.** Key 0 has its own series, and the gauge and `key status` name the key that seals. When old backups at such a gateway block `key retire`, the command confirms its file's sealing key through the admin API.
The gateway takes that on the conditions of the reload that would follow: it hears no peer, has no conflict, and has finished its catch-up.

`reload` and `status` still named the file's key. They, and the gauge, now use the field `active_key`, which also covers a retired key, a conflict, and a key that a peer lacks. The gauge keeps the file's key in a conflict.

**Not taken.** If any reload confirmed the file, the SIGHUP of a log rotation would make a gateway with a retired key seal with it.

Test: `gateway_without_running_peers_reports_the_fallback_key_and_completes_a_rotation`.
