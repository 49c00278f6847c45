# 2577. A universal quote beyond a connector's cap is firm, and its payment is refused

- State: open
- Class: B
- Takes: a payment above `universal_percent` of an account
- Found by: an independent trial
- Tests: `TestAShareIsWithinTheUniversalCap`

**How it shows.** With a cap of 5%, a quote for 6% is firm, and its payment gets `over_limit`. This remains of bug 2161.

**Cause.** Wallets are told one share for both modes, which can exceed the cap.

**What was tried.** Limiting that share to the cap ended it. But atomic quotes beyond the cap are then not firm either, and wallets ask first more often, which failed the story `unasked`. It was undone. A share for each mode would change the protocol.
