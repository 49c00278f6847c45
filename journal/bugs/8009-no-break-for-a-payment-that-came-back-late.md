# 8009. A sender is charged after a waiver, and no break says that its receiver is unpaid

- State: fixed
- Class: E
- Takes: a restore of both ledgers, a connector that never returns, and `--unknown-keys`
- Found by: an independent trial of the fix for 8006
- Tests: `TestASenderThatIsChargedAfterAWaiverHasItsPaymentListedAsUndelivered`

**How it shows.** The first hop is [put back](8006-a-hop-in-doubt-frees-a-key.md), but in 8 runs of 10 the receiver's ledger lists only `in_doubt`, and nothing as owed. Once that is dismissed there is no break anywhere.

**Cause.** The sender's wallet checked its payments again only when its count of unfinished things had changed. A break that came and went between two looks left that count as it was.

**The fix.** It also checks again whenever its stream shows that an escrow from before the restore has executed.

**Not chosen.** To read the history at every look would go on for as long as a connector stays away.
