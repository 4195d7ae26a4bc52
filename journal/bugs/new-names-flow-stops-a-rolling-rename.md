# A flow of the new name stopped a rolling rename

**Found by** an independent model tester, on real processes. One backend served two services, and a reload gave an unused address from the first to the second. A client connected through the first gateway, and the second then refused the same reload for as long as the address had a flow. Version 0.3.0 applied it.

**Cause.** The backend reported its addresses without their services, so a flow of the new name counted as one of the former name.

**Fix.** The second address filter has each address with its service. A backend with flows of two names always sends it.

**Cost.** None on the wire.

**Tests.** `flow_of_the_new_name_does_not_stop_a_rolling_rename`, and `flow_of_the_former_name_stops_a_rename_at_a_shared_backend` for the refusal that must remain.
