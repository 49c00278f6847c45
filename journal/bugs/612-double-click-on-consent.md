# 612. A double click on the consent page loses the redirect

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestADoubleClickOnTheConsentPageStillRedirects`

**How it showed.** It was found by reading. A browser that sends a form twice heeds only the second answer. That was a 404, so the application never got its `interact_ref`.

**Cause.** The reference was random, and only its digest was kept, so it could be given just once.

**The fix.** The reference is derived from the wallet's secret and the grant. The same answer, with the holder's token, gets the same redirect until the grant is issued or lapses.

**What it costs.** Nothing.

**The tests.** The test fails without the fix. It sends the form twice; no browser was run. `TestConsent` expected a 404 for such a repeat, and now expects it for the opposite answer, and once the grant is issued.
