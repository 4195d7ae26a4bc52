# The default PROXY header had an address that an outside client chose

**Problem.** `serve --proxy-protocol` reported the opener's inner address. An outside opener sets that freely, so a server's allow-list or audit log could get any source. The manual said so in one table cell, which is no fix.

| option | result |
|---|---|
| Default to `underlay` | Safe, but an inside client would appear as its UDP socket, in place of the address that its credential grants. Allow-lists of inner addresses would break for no gain. |
| Have gateways replace the inner address | It changes the library and the TUN agent too, and a trusted `connect` could no longer name its local clients. |
| A new default, `verified` (chosen) | The inner address if the SYN's session option names an inside endpoint, which only a gateway can write, and otherwise the underlay address. Only outside openers with agents see a change. |

**Tests.** `proxy_header_names_the_client_and_the_service_address` and `default_proxy_header_has_the_inner_address_of_an_inside_client`.
