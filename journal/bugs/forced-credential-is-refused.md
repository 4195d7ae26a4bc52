# `credential issue --force` refused outputs that the release wrote

**Found by** an independent model tester, who compared a fix with the release.

| symptom | cause | fix | test |
|---|---|---|---|
| A credential for the service `cluster_secret_store` was refused as a key file. | The check searches for the text `cluster_secret`. | A file that loads as a credential is no key file. | `credential_is_not_mistaken_for_a_key_file` |
| A symbolic link to a missing file gave "No such file or directory". | `canonicalize` needs the target. | The links are followed one by one, and the target is created. | `forced_credential_creates_the_target_of_a_dangling_link` |
