# A gateway that has just started resets a plain flow whose backend it has not heard yet.
s/index\.is_warm = \Know >= self\.warm_at/true/;
