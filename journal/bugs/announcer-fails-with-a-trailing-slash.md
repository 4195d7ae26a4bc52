# The announcer failed with a trailing slash in its URL

**Found by** an independent model tester, in the code, and then shown with a real gateway and a stand-in for `birdc`. `announce-when-ready http://127.0.0.1:7402/` never announced a ready gateway, and printed no error.

**Cause.** It requested `//ready`.

**Fix.** It removes the slash.

**Test.** `announcer_ignores_a_trailing_slash_of_the_admin_url`.
