# A backend without a lease does not prevent an RST.
s/merged\.map_or\(\Kmember\.reported_at/now/;
