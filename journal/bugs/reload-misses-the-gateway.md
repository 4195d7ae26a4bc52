# `pumice reload` missed the gateway, or reported a file that was not read

**Found by** independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| After a typing mistake, `pumice_config_reload_failed` stayed 0. | The command refused the file itself. | It takes the admin keys from their own lines, and asks the gateway. | `reload_reaches_the_gateway_despite_an_invalid_file` |
| After a new token, it got 401, and a revocation was not applied. | The gateway keeps its token until a restart. | The command cannot know the old token. Its error names SIGHUP. | `reload_with_a_replaced_token_names_sighup` |
| `--config new.toml` printed "Reloaded." without applying that file. | The option only locates the gateway. | It compares the result with the file. Paths would differ between mount namespaces. | `reload_with_another_file_says_that_it_was_not_applied` |
