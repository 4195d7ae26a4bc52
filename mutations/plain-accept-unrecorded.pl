# A silent backend's bound omits the flows that it has accepted since its last report.
s/\.record_draw\(\Kdraw\)/draw & 0)/;
