# A gateway drops a cache miss instead of querying a holder.
s/fn start_recovery\([^{]*\{\K/if true { return Err(crate::DropReason::RecoveryFull); }/;
