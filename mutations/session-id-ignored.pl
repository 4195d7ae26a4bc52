# An endpoint matches a segment without SYN to a flow by its tuple alone.
s/fn handle_packet\(.*?\Kself\s*\.find_segment_flow\(&segment\)/self.flows.find_by_tuple(&segment.packet.tuple.reverse())/s;
