# A dead backend raised the missing key alert after a rotation

**Found by** an independent model tester. A backend with 10 flows was killed, and the key was retired with `--endpoint-count`. 65 s later `key_backups{key_id="unknown"}` was still 10, which is the condition of a critical alert.

**Cause.** The gauge summed the last heartbeat of every directory entry, and a lapsed entry stays until the directory is full.

**Fix.** Only endpoints in lease count as `unknown`. A reload drops the key of a silent endpoint only if the retirement has found it dead, and if it returns, its next heartbeat counts again.
The series of the gateway's own keys still include silent endpoints, since those block a retirement.

**Not taken.** Omitting the endpoints that are silent for `dead_endpoint_silence` would raise the alert again at the next `key add`, which clears that value.

Test: `retired_key_of_a_dead_backend_is_not_missing`.
