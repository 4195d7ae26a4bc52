# A restart with an old key file revived a retired secret

**Found by** an independent model tester. A reload refused a key file from before a finished rotation. After a restart of every gateway with that file, the retired credentials were valid again.

**Cause.** The reload compares the file with the keys in memory, and nothing on the disk named the retired secrets.

| option | result |
|---|---|
| A list in `last-run.bin` | Not built. An operator whose current key file is lost must be able to go back, and would have to delete the members too. |
| An empty marker for each retired secret (chosen) | It has no format, no later file can shorten the list, and a backup of the directory has it. |

**Fix.** The state directory gets `retired-secret-ID`, where the id is a fingerprint of that secret's backup key. A gateway whose cluster secret has a marker does not start, and names the marker.

**Cost.** Such a gateway used to start and wait for a reload if a peer ran. It now exits with 2. A gateway that has missed the retirement, or has lost its disk, has no marker and behaves as before.

**Test.** `restart_refuses_a_key_file_whose_secret_is_retired`.
