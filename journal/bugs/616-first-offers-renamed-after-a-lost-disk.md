# 616. A ledger's first offers change their webhook IDs after a lost disk

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk`

**How it showed.** A ledger was begun under 7ff0a5e and upgraded, and its wallet lost its disk. The first 10 of 20 open offers were posted again with no time in their IDs.

**Cause.** The fix of [bug 610](610-upgrade-renames-offers-webhook.md) took every offer from before the first record for one of a release that kept none. But an escrow precedes its own record, and 7ff0a5e wrote none at its start.

**The fix.** That fix is undone, since the ledger does not tell the two apart.

**What it costs.** Bug 610 is open again. It takes an upgrade from the release before 7ff0a5e.

**The tests.** The test stands in for 7ff0a5e with a wallet that writes no record before its first offer. It fails without the undoing. On real processes no ID then changed with the lost disk.
