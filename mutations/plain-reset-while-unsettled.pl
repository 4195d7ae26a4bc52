# A gateway that has lost a peer resets a plain flow whose backend started behind the partition.
s/let settled_times = self\.losses\.iter\(\)\K/.take(0)/;
