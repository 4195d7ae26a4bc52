# The program forwarded by a removed cache entry

**Found by** running the program while another thread changed its table: one packet in 17 million used an entry that had been removed before the packet arrived.

**Root cause.** A removal moves the region's last entry into the gap. The old last slot was left intact on purpose, for a reader that had already loaded its link. But its `next` link stayed too,
and could lead to another vacated slot with an entry of any age. That was harmless only while sessions never changed.

**Fix.** A slot is cleared when its entry leaves it. A reader that loses the race passes its packet to the worker.

Test: `removed_entry_is_in_no_slot`. It checks the invariant after each of 10,000 changes, since the race itself is too rare for a quick test.
