# A manual that tests keep true

The hand-written tables of keys, options and metrics had drifted from the source, and no page showed a whole site.

## The reference

| option | result |
|---|---|
| A schema derived with `schemars` | Not built. It needs a derive and a dependency in the product's crates, and an implementation for every type that parses a string. |
| `syn` over the structs, in a test | Chosen. It adds only dev-dependencies, and the three pages are checked in 0.03 s. |
| Metrics from a running gateway's scrape | Not built. Many series exist only with XDP, a flow log or a failure. |
| One table of metrics that the scrape and the page both read | Chosen. A debug build asserts that each series is in the table with the same labels. Nothing detects a row whose metric was removed. |

Defaults come from parsing a minimal file and serializing it again. That was a wrong guess for two cases. An `Option` has no value to show, and 90 days prints as `2months 29days 2h 52m 48s`.
Those keys state their default in a `Default:` paragraph of the doc comment, which the test cannot check.

The aim was 6,000 words for the three pages. They have about 11,000 by `wc -w`, which counts the tables' bars. Printing shared groups of options once was the only large saving that lost no fact.

## The site guide

The test runs the guide's shell blocks on six hosts, each with its own network, mount and PID namespaces, so the guide uses real paths such as `/etc/pumice`. Ending a host's first process is its power loss.
No systemd runs in CI. A stand-in for `systemctl` applies each unit's user and capabilities, so the test depends on the guide's `chown` commands and drop-ins.

The test waits for conditions and never for a time. It reads the download from a FIFO, cuts the power after 4 MiB of 32, and reads on, so a slow machine cannot let the download finish first.
Both variants together took 9.1 to 12.3 s in 11 runs on a shared 32-core VM, with XDP, and none failed.
Five runs without XDP on two cores took 7.6 to 8.0 s. Ten more with XDP, on two cores beside six busy loops, took 10.6 to 13.0 s. All passed.
