# Only the backend that would get a new flow is asked for an old one.
s/\(_, draw\)\| draw <= max_draw\K/ && draw == 0/;
