# After a pause of a month, a cache entry looked new

**Found by** the simulator's leak check, in seeds 347346 and 546076. Both skip more than 26 days with a flow still cached.

**Root cause.** Since the XDP program shares the table, it may stamp an entry later than the worker's `now`. The age became a signed difference of 32-bit milliseconds, with a
negative one taken as 0. An age above 24.8 days is negative too, so such an entry stayed for up to 25 more days. It cost only memory.

**Fix.** Only a stamp up to 10 s ahead counts as new. Evicting is always safe, so a wrong guess in that direction costs one query.

Test: `entry_expires_after_a_pause_of_a_month`.
