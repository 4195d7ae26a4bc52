# `serve` missed its server's second address, and a header of its health check

**Found by** an independent model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| With a silent first address of `--to NAME`, every connection failed after 10 s. | That address used the whole timeout. | The next address is tried too after 250 ms, as in RFC 8305. | `silent_and_refusing_addresses_do_not_hide_an_accepting_one` |
| `--to localhost:8000 --health-address 127.0.0.1:8000` sent checks without the PROXY header. | The two options were compared as text. | Their ports are compared, as documented. | `check_of_the_same_port_under_another_name_sends_a_local_header` |

**Cost.** If a name's first address answers after more than 250 ms, a server may see a connection that is reset unused.
