# The recent draws of a service's peers do not raise its backends' thresholds.
s/bound\.merge\(\Kservice\.recent_bound/bound/;
