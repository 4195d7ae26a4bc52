# A gateway that has lost a peer resets a plain flow whose backend started behind the partition.
s/index\.has_full_history =\s+.*?\Know >= self\.settled_at/true/;
