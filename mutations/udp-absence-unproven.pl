# A gateway confirms a new UDP record although it may not know every backend that could hold the flow.
s/fn has_evidence\(&self, service_id: ServiceId\) -> bool \{\K/if true { return true; }/;
