# A UDP flow with affinity goes to the backend that would get a new flow, although another has confirmed its record.
s/fn handle_answer\(.*?if state == RecordState::Confirmed && \K\(is_target \|\| is_pending \|\| is_guess\)/is_target/s;
