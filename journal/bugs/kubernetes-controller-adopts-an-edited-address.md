# The controller adopted an edited address

**Found by** an independent model tester, who applied an outdated `config show` file. It had `blog` at the address that `payments` had got since. The controller moved `blog` there and `payments` elsewhere, and 10 of 10 clients of `payments` reached `blog`'s pod for good.

**Cause.** The gateways' entry took precedence over the Service's status, and any address in an entry counted as that Service's.

**Fix.** Addresses are claimed in three ranks: status and entry agree, the status alone, the entry alone. The last serves a Service whose status is still to write.

Reversing the precedence was not enough, since three more paths copied an entry's address into the status:

- A Service with a refused spec kept its entries as they were. They now move to its own addresses.
- A refused batch is bisected, and gateways accept an exchange of two addresses only as a whole. So the moved entries are restored by a change of their own.
- If gateways refuse even that, the status stays.

**A wrong first version** restored every entry that differed from the status. A newly requested address is in force before the status has it, so each pass would have moved it back and forth. I found that by reading, and `requested_address_stays_in_force_while_the_status_has_the_former_one` covers it.

**What remains.** The operator's edit is in force until the controller's next pass, for up to 10 s. The edited ports or source ranges of a Service whose spec is refused stay until the spec is corrected, since the controller keeps no copy of them.

**Tests.** `no_edit_of_the_entries_changes_the_address_of_a_service` tries all 125 assignments for three Services. `check_edited_addresses`, in the cluster test, exchanges two addresses and fails with the former program.
