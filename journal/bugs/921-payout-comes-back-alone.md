# 921. A connector logs no loss when a later backup brings back a payout that both ledgers had lost

- State: fixed
- Class: B
- Takes: an operator's act, three times on two ledgers
- Found by: a tester of the fix of bug 906
- Tests: `TestABackupOfAnAbandonedEraIsRefused`, `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`

**The fix.** A backup of an abandoned era is refused, so the third restore cannot be made by the guide. After any restore that is made, the connector reads its hops from the ledgers and remembers nothing of earlier ones. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** The outgoing ledger is restored from before six payments, and then the incoming one. The outgoing one is then restored from after them.
On real processes the connector's accounts were 60 down, with a margin of 0 and no loss logged, in each mode. The last release does the same. With the incoming ledger's restore alone it logs six.

**Promise broken.** P49.

**Cause.** `writeOff` in `connector/restored.go` forgets a payment that both ledgers have lost. The page of [bug 906](906-loss-outlives-a-later-backup.md) names that as a limit of the earnings, but a real loss goes unlogged too.

**What was tried.** Two changes were built and run on real processes, in the notation of [bug 908](908-brought-back-after-its-slot-was-reused.md). K restarts the connector. Neither was kept.
One is that page's second version, which keeps such a payment among the unpaid payouts, uncounted. The third version also reports it if its payout stands again.

| Version | Steps | Accounts | Margin | Losses logged |
|---|---|---|---|---|
| Second | B0, A0, B1 (atomic) | -60 | -60 | 0 |
| Third | B0, A0, B1 (atomic) | -60 | -60 | 6 |
| Third | B0, A0, K, B1 (atomic) | -60 | 0 | 0 |
| Third | A0, B0, R, B1 (universal) | 6 | -54 | 6, at A0 |

**Why it is open.** The third version mends the plain case, but not across a restart, since the payment has been struck from the takings. It also brings bug 908's new fault: in the last row twelve payments count as executed, where the margin is now right.
Following only one payout for each slot, as now, was not built. By reading, a repeat's payout could then be taken for the lost one, and be reported as a loss while it is being paid for.
