# 894. If a restore has taken an account, its keys' changes are not written again when it is reopened, and an old disk brings back a withdrawn key

- State: open
- Class: A
- Takes: an operator's act, and later an old disk
- Found by: a tester of the clients
- Tests: `TestAWithdrawalIsWrittenAgainOnceItsAccountIsReopened`

**How it shows.** An account is opened after the ledger's backup. Its holder withdraws one key and publishes another. The ledger is restored as the guide says, the account is opened again, and the wallet serves the right key.
Then the wallet comes back with an old disk: it serves the withdrawn key, and the good one is gone. If it has been restarted once since the reopening, all is right. The last release served the withdrawn key too.

**Promise broken.** No key comes back that was withdrawn, and confirmed data is not lost (P14).

**Cause.** `mendKeys` runs once at a start, when the account is unknown, and `inscribe` takes that for success. `recallReopened` comes back only for grants ([bug 555](555-unopened-account-stops-mending.md)). By reading, the same goes for bills that were completed by hand.

**A way to fix it.** Not tried. `mendKeys` and `mendBills` could note such accounts for `recallReopened`.
