# A segment with a payload goes to the likeliest candidate without a query.
s/fn try_guess\(.*?&& \Kallows_guess\(packet\)/(allows_guess(packet) || !packet.payload.is_empty())/s;
