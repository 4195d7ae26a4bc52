# A silent backend's bound omits the flows that it has accepted since its last report.
s/draws\.fold\(\Kself\.accepted_draws\.get_max_draw\(\)/0/;
