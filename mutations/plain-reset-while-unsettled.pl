# A gateway that has lost a peer resets a plain flow whose backend started behind the partition.
s/index\.is_warm = .*?\Know >= self\.settled_at/true/;
