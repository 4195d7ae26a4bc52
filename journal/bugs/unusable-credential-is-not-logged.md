# An unusable renewed credential was ignored silently

**Found by** an independent model tester: the new file had mode 0644, so `key retire` kept advising the renewal that had been made.

**Cause.** The endpoint's poll of the file discarded its errors.

**Fix.** It logs each new error once.

**Test:** `unusable_credential_file_is_logged`.
