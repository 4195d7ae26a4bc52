# Two denials doubled the queries in each round trip

**Found by** the `outsider` fuzz target, whose 300th input or so did not end. In 20 ms of virtual time, one query had become thousands.

**Root cause.** An aborted flow answers a query with its backup and then denies the session, so that its RST can pass. If that backup is damaged, the answer is two denials: *damaged* and *unknown*.
A gateway advances a recovery only when an answer changes it, so that duplicates cause nothing. But these two replaced each other, and each change sent a query to the segment's source. In that input the source was the holder's own address.

**Fix.** *Unknown* is final for an incarnation, and *damaged* no longer replaces it.

A review then found a second pair: an intact record and *unknown*, for a packet with a forged address counter. The record did not match the packet, yet each copy advanced the recovery. An outdated record now leaves that to the timer.
