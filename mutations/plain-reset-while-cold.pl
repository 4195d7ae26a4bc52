# A gateway that has just started resets a plain flow whose backend it has not heard yet.
s/index\.has_full_history =\s+\Know >= self\.full_history_at/true/;
