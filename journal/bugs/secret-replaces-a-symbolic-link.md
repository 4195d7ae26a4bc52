# Key commands replaced a symbolic link

**Found by** an independent model tester: after `key add` or `credential renew`, the link was a regular file and its target still had the old keys.

**Cause.** `write_atomically` renamed over the path as given.

**Fix.** It resolves a link first, so it needs write access to the target's directory. It creates the target of a dangling link.

**Test:** `key_file_is_rewritten_through_its_symbolic_link`.
