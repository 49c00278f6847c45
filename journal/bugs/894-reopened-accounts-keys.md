# 894. If a restore has taken an account, its keys' changes are not written again when it is reopened, and an old disk brings back a withdrawn key

- State: fixed
- Class: A
- Takes: an operator's act, and later an old disk
- Found by: a tester of the clients
- Tests: `TestARestoreRevivesNothing`

**How it showed.** An account is opened after the ledger's backup. Its holder withdraws one key and publishes another. The ledger is restored as the guide says, the account is opened again, and the wallet serves the right key.
Then the wallet comes back with an old disk: it serves the withdrawn key, and the good one is gone. If it has been restarted once since the reopening, all is right. The last release served the withdrawn key too.

**Promise broken.** No key comes back that was withdrawn, and confirmed data is not lost (P14).

**Cause.** `mendKeys` ran once at a start, when the account was unknown, and `inscribe` takes that for success. `recallReopened` comes back only for grants ([bug 555](555-unopened-account-stops-mending.md)). By reading, the same goes for bills that were completed by hand.

**The fix.** Before it writes a key's change or a bill's completion again, the wallet asks whether the ledger has the account. If not, it looks again every 10 s, and mends the account once it is there (`openpayments/reopened.go`).

**What it costs.** A read for each thing that is written again, and one every 10 s for each such account that is never reopened. No format changes.

**What it does not cover.** A disk that goes back before the account is mended is [bug 642](642-ledger-and-disk-back-together.md): nothing has a trace of the withdrawal then.
By reading, the copy of a key that an earlier release published ([bug 890](890-rollback-drops-every-key.md)) is written again only at the next start.

**The tests.** The first fails without the fix, and the second calls code that the fix added. On real processes the old disk served the withdrawn key, and now serves the good one.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
