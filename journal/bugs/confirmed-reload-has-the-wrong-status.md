# `pumice reload` had the wrong status after a confirmed reload

**Found by** an independent model tester, who compared a fix with the release.

| symptom | cause | fix | test |
|---|---|---|---|
| It exited with 1 after it had reloaded a gateway of version 0.1.0. | The comparison with the file needs `/settings`, which that version lacks. | After a 404 it compares only the key numbers. | `reload_succeeds_at_a_gateway_that_reports_no_settings` |
| With an invalid `--config new.toml` it exited with 2, which says that nothing changed, although the gateway had reloaded its own file. | The file's error was the cause of the command's error. | It exits with 1, as for any other file that the gateway did not read. | `confirmed_reload_never_exits_with_2` |
