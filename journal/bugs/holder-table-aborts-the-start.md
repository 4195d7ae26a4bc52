# A large cache aborted a gateway with plain peers

**Found by** an independent model tester. With `cache.capacity = 1000000000` and `[plain]`, under an address-space limit of 3 GB, the gateway died with SIGABRT.

**Root cause.** The table of holders is allocated whole, by a call that aborts on failure.

**Fix.** The allocation is fallible, and the error names `cache.capacity`.

**Cost.** None.

Test: `holder_table_that_cannot_be_allocated_is_an_error`.
