# A restart reset the clients that had a SYN cookie

**Found by** an independent model tester, who killed a TUN agent between its cookies and their final ACKs. The clients' `connect` had succeeded, and the new process knew none of them.

**Cause.** The cookies' key, and the offer that they stand for, were only in memory.

**Fix.** Both are written to the state file before a cookie is sent. So is each spent cookie, before its flow takes data: with the key alone, a replayed ACK and request would open a second connection after a restart.
If a spent cookie cannot be written, or a slot is damaged, the key is discarded, and waiting clients are reset as before.

| option | verdict |
|---|---|
| Keep the slot of a cookie's flow until the cookie expires | 512 bytes for each connection of the last two minutes. A record of spent cookies takes 48 in a slot. |
| Accept only the cookies of the last seconds before the kill | A cookie has no bits for a finer time, and each further epoch to try makes a forgery likelier. |

**Cost.** One more write for each connection by cookie, and one every 10 s of a flood. The slots have their own magic number, so an earlier release frees them, and counts them as lost.

**Test.** `cookies_outlive_a_restart_and_stay_spent`.
