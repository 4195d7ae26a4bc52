# A gateway that has just started resets a plain flow whose backend it has not heard yet.
s/settled_times\.fold\(\Kself\.full_history_at/Instant::ZERO/;
