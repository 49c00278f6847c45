# 2320. A return pays the next holder of the sender's closed account

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAReturnPassesOnlyBetweenTheHoldersOfItsOriginal`

**How it showed.** This is finding F20. A sender's account was closed and given to another customer. A return of her payment then paid that stranger. Likewise the stranger could return what she had received.

**Cause.** A return was checked by its accounts' names alone.

**The fix.** A payment's nonce has a mark of its sender's holder. A return quotes the original's details, so the first sender's wallet sees whose it was, and declines another's as `unknown_account`. A payment that was received before the reopening is `no_original`. See [the design](../account-holders.md).

**Cost.** A payment from a reopened account has eight more bytes in its note and its stubs. No format changes. A refused return is locked, and then refunded.
