# After a power loss, `flow-log` could name an earlier flow as `held`

**Found by** an independent model tester, reading [the journal](../flow-log-proofs.md). Without `sync`, a lost opening record leaves its predecessor `held` if that one's end was not seen. Power loss itself was not reproduced.

**Cause.** Nothing in the directory showed that records might be missing.

| option | result |
|---|---|
| A synced mark every few seconds | Not built. A copy of a running gateway's directory, and a killed gateway's, look like one that lost power, so nearly every answer would be uncertain. |
| A marker file while the gateway runs | Not built. It must be created again in a moved directory, and needs an inode on a full disk. |
| At the start, compare the newest file with the host's boot time (chosen) | A kill loses nothing and leaves no marker. |

**Fix.** A clean exit syncs the recent files and leaves `synced-until-TIME`. A gateway that starts without `sync`, and finds its newest file older than the boot and not covered by that marker, writes `lost-TIME-TIME`: from 5 minutes before that file's last write until the boot. A flow whose successor could have opened in that period is `possibly held`, and the command warns.
Both markers are empty, so 0.4.0 ignores them.

A UDP record does not wait for `sync`, but a UDP flow is now `held` only [at and between its own records](flow-log-holds-ended-flows.md), so a lost one makes no other flow certain.

**Cost.** The exit waits for the sync, within the 10 s that a slow log already has. After one power loss, every idle flow that is older stays `possibly held`. A reboot after a kill, or after an exit of 0.4.0, counts as a power loss.

**The two cases that this left.** A start with `sync` marked no loss, because it went by its own setting. And a query before the next start saw no marker.
Each start now leaves `writer-BOOT-sync` or `writer-BOOT-nosync`, with the host's boot id. The next start goes by that setting. A query that finds `nosync` with another boot id than its own, and no later clean exit, assumes a loss from 5 minutes before the last write.
The objection to a marker was that every copy looks like a power loss. With the boot id, a running or killed gateway's own directory does not, and a copy is uncertain only from those 5 minutes on.
A directory of 0.4.0 has no such marker. If its host has booted since the last write, the first start marks a loss even if 0.4.0 had `sync`.

**A file that is lost entirely.** If it was the writer's only one, the directory showed nothing, or the former process's clean exit covered the other files. The marker's modification time now counts as a write.
Names have whole seconds, so after a quick restart that time is set past the former exit. Deleting the marker at a clean exit was not built, since a collector would keep its copy.

**What remains.** A directory of 0.4.0 shows no loss before that first start. `sync = true` prevents that.

**Tests.** `flow_is_only_possibly_held_after_a_boot_that_follows_no_clean_exit`, `flow_is_only_possibly_held_before_the_gateway_that_lost_power_starts`, `power_loss_is_marked_although_sync_is_set_after_it`, `loss_of_a_writers_only_file_is_noticed` and `start_marks_a_loss_by_the_former_writers_setting`.
