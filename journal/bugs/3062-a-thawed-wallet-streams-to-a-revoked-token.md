# 3062. A wallet that thaws beside its successor streams new payments to a token that has been revoked

- State: fixed
- Class: C
- Takes: a wallet that freezes and is started elsewhere, with a stream open
- Found by: an independent trial
- Tests: `TestAThawedWalletStreamsNothingToATokenThatItsSuccessorRevoked`

**How it showed.** The successor had confirmed the revocation. The old process thawed, and sent that token events for 2 s, until it exited. Some were of changes 1.7 s after the revocation.

**Cause.** A stream checked its token in memory. A process asks about its term on each new link to its ledger, but the ledger's changes can come before that answer does.

**The fix.** Until that answer, events wait if their reader has a customer's token or a named one. Heartbeats go on. The provider's own token cannot be revoked in this way, and does not wait.

**Cost.** Just after a link to the ledger has been made again, such a reader's events wait for one read of the ledger.
