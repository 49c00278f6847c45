# 5020. With a slow log, notaries drop timely acceptances beyond 32,768, and those payments are refunded

- State: fixed
- Class: B
- Takes: a slow committee, with tens of thousands of offers open at one wallet
- Found by: an independent trial (G2)
- Tests: `TestTimelyAcceptancesAreKeptWhileTheLogIsSlow`, `TestAllThatAWalletMayAcceptIsKept`, `TestTimelyAcceptancesAreKeptThoughTheyWaitToBeChecked`, `TestAStormOfDeadlinesTakesNoRoomFromAcceptances`, `TestQuestionsCannotSpendTheRationThatAWalletWasToldOf`, `TestAWalletThatIsFullOfOffersRefusesInvitations`, `TestAWalletThatIsNearlyFullAsksToBeInvited`, `TestAWalletThatSaysItIsNearlyFullIsInvited`, `TestAWalletConfirmsNoAcceptanceThatNotariesWouldDrop`, `TestAnAutomaticAcceptanceWaitsForRoom`, `TestAnAcceptanceIsConfirmedOnlyIfItHasItsRation`, `TestEachLimitOnAcceptancesHoldsWhatTheOneBeforeAdmits`

**How it showed.** 50,000 atomic offers were open at one wallet, and the four notaries were cut two from two. Every receiver accepted at least 6 s before its deadline, and was told that it had. Exactly 32,768 were paid, and 17,232 were refunded, against promise 4. With the fix all 50,000 are paid.

**Cause.** A member's limits were set against attackers, and nothing tied them to what a wallet would confirm. Whatever was beyond one was ignored, to be sent again, but a repeat after the deadline is worth nothing. The same mistake was in five places. These are its tests, without the fix:

| The limit | The case | Executed |
|---|---|---|
| Half of a shared room for undecided payments | 50,000 acceptances, and a stalled log | 32,768 |
| The same room, which ledgers' questions share | 40 ledgers each ask about 4,096 overdue payments, and then 5,000 acceptances come | 1,598 |
| The signatures that wait to be checked | 40,000 acceptances at once, and a sound log | 32,768 |
| A member's ration at the disk's floor, which questions share | Three ledgers ask, and then the wallet uses the 512 that were its share | 64 |
| The wallet's own division of that ration, made after it had confirmed | 40 acceptances are confirmed | 8 are sent |

**The fix.** One number, `protocol.MaxAccepted`, bounds the acceptances that a wallet has unsettled, and [the other limits](../../docs/notary.md#room-for-acceptances) are derived from it.

- Each wallet has a room of its own at each seat, for acceptances alone. Only the log frees a place, whereas a fast seal already lets the wallet accept another. So the room is larger by what may be sealed, and a member stops voting when that is used.
- A first and timely acceptance may wait to be checked beyond the usual bound, if it fits that room and its ledger has counted it.
- A wallet takes the room and the ration before it confirms, and otherwise says `unavailable`. Before that, it refuses the invitations of those who have their share of open offers.
- A sender whose connectors are sure sends no invitation, so a wallet that is nearly full tells it to. Our first fix lacked that: of 100,000 orders under a cut, 3,588 were locked beyond the limit, and were refunded. With it, 17,960 were refused as `busy` with nothing locked, and all the other 82,040 were paid.
- Members keep a second ration for acceptances, since the first may be spent between their word and the wallet's answers.
- What is still ignored is counted, and answers are logged.

**Other ways.** A larger shared room only moves the number, and others can still fill it. A room as large as a ledger's own, over a million escrows, needs no limit at the wallet, but one lying firm could then fill a notary's memory.
Turning surplus escrows away as they arrive would have a restarted wallet turn away some that it had accepted.

**Cost.** A hostile wallet can hold 196,608 payments at a seat, where it could hold 32,768, and each further one can hold as many. We reckon a place at 3.4 KB at most, since longer consents take more places, and under 1 KB as a rule. A committee at its floor may decide twice its ration.
A wallet with over 32,768 undecided acceptances goes without the fast path. An `Answer` with no tag has gained a meaning, and no record changed.

**What is left.** Offers that are on their way when a wallet fills, or whose sender ignores its warning, are locked all the same. Up to 40,960 of those can be accepted at a time, and no more are confirmed.
A member that is far behind the others' log can still fill a wallet's room. On a disk so small that its ration is less than what wallets confirmed just before it began, the second ration can run out too. Those are [bug 5021](5021-a-lagging-or-full-notary-drops-acceptances.md).

**Why it was missed.** Tests of the room were of attackers, and one pinned 32,768. The simulator, `lab/life` and `lab/check` keep far fewer payments open. The audit does report a timely acceptance that is unpaid, but no workload had so many accepted at one wallet while the log stood still.
