# A lab on many machines, with no commands between them

## The problem

One scenario must run on hundreds of machines with no remote shell, with exact checks, and with summaries small enough to collect. Placement and the
schedule were already pure functions, so each host can work out its own share. Three things cannot be derived.

| question | chosen | rejected, and why |
|---|---|---|
| When does the run end? | Each host reports "settled" every 50 ms after the sweep. The first to see all settled says "finished". | Always waiting for the time limit needs no messages and adds 123 s to each run, a third of a full-size one. Reporting only "unsettled" would end a run early on a partition. |
| How is the `count` of a `via` burst divided? | Each host sends its number of matches, about five times in the 300 ms before the burst | Equal quotas fail when backends are skewed. Taking every match needs no exchange but is another scenario. |
| When was a remote successor ready? | Its host says so, three times | Assuming one lease would widen P4's and P5's exemptions by 3 s at each of 181 restarts. |

These are observations in authenticated UDP datagrams, sent to all. A coordinator would have been one more host that must not fail.

The fault log keeps the observed times. The checker widens each fault by `clock_tolerance`, since the ends that judge it have other clocks. I did not measure the skew. The machines' provider states
tens of milliseconds, and the default is 50.

## External gateways

A supervisor dies with its machine, so a host that is to lose power has none: `lab configure` writes the files and the operator starts `pumice gateway`. I considered a
supervisor that rejoins a run after its start time, for the sake of the CPU figures. It would have needed the lost part of its fault log.

## What went wrong in use

- **Consecutive servers shared a process.** With `skew = 1`, the first 25 of 200 servers get 65% of the load. That one machine saturated and took two full-size runs down with it, and I blamed the gateways' machines after the
  first. Servers are now dealt across processes. Backends are not: their services already rotate.
- **The sweep's default rate is sized for processors.** It overloaded the network of a rehearsal, hence `sweep_rate`.
- **Copying files to 230 machines took 20 to 30 s**, so one run missed its start time. Hosts refuse a start time that has passed, which at least makes that quick to see.
