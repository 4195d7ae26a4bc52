# `PUT /config` took the body `[[]]` for a configuration without services

**Found by** an independent model tester. Its dry run answered 200, and listed the removal of every service and public address.

**Cause.** Serde reads a struct from an array too, and gives the missing elements their defaults. The check for an empty body matched only `{}` and `[]`.

**Fix.** An array gets the same 422 as an empty object.

**Test.** `array_is_no_configuration`.
