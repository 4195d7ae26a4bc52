# Directory lookups return an endpoint until it departs, even after its lease has ended.
s/fn get_leased\([^{]*\{\K/if true { return self.get(endpoint_id).filter(|entry| !entry.is_departed); }/;
