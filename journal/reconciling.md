# Reconciling: a restored ledger gets its payments back from their other hops

**The problem.** A ledger that was restored from a backup had lost hops of payments whose other hops stood. Connectors kept money or lost it, and a repeated key paid twice.
Some 1,350 lines guessed at what had happened: the connector's takings, payouts and write-offs, and the wallet's recall of lost terms. Each fix moved the fault (bugs 780, 792, 830, 838, 844, 845, 847, 908 and 921).

**The decision.** Nobody remembers anything. Each hop keeps a little sealed evidence. The restored ledger holds new payments back, and asks every connector to read its hops until it says that it has finished.
Payers fill their own slots again, from the first hop onward. What is left is a list of breaks, and the suspense account pays only on the operator's command.
[The protocol](../docs/protocol.md#reconciling) has the rules, and [the guide](../docs/guides/reconciling.md) the operator's side.

The model, `lab/models/reconcile.pml`, decided which parts there are. It holds with all of them, and each row is a search with one taken out.

| Without | What goes wrong | Flag |
|---|---|---|
| A connector paying again once it is paid | It keeps the payment. | `NO_FORWARD` |
| The stub that goes back to the origin | The sender is not charged. | `NO_STUB` |
| The gate, or a gate for every connector in the directory | A repeat takes the slot, and pays twice. | `NO_GATE`, `OWN_CONNECTORS_ONLY` |
| Stubs from hops that are still held, and from incoming ones | The same, for a payment in flight. | `PAID_ONLY`, `OUTGOING_ONLY` |
| Looking again at what is in flight | It settles after the report, and nobody acts. | `LOOK_ONCE` |
| Recalling a payee when its hop is reinstated, or filled anew | It has already looked, and never pays the next hop. | `NO_RECALL`, `TRUST_THE_STREAM` |
| Recalling everybody when a connector is unpaid | One that locked early keeps a payment whose incoming hop came late. | `RECALL_PAYEE_ONLY` |
| Freezing universal escrows, and reinstating those that lapse | A declined payout is claimed, or a paid one is refunded for good. | `NO_FREEZE`, `LAPSE_IS_FINAL` |
| Breaks; those for an outage; and taking one back | The list differs from what connectors lack. | `NO_CLAIM`, `NO_OUTAGE_CLAIM`, `NO_TAKING_BACK` |
| A proof with each reinstatement | A cheat charges a sender for nothing. | `NO_PROOF` |

It holds for three ledgers and three restores (4.7 million states in atomic mode, and 7.0 in universal), for two restores with either connector cheating, and for four ledgers and one restore.
Four ledgers and two restores ran out of memory in atomic mode. In universal mode that search found a payment, never confirmed, whose hops expire during the gate while its receiver is paid. The suspense account pays for it, and a repeat pays again.
The model now excepts that case, and [the search holds](in-flight-at-a-restore.md).
One part is not needed for any promise: a connector thawing its frozen payout (`NO_THAW` holds). It is kept because the command exists anyway, and without it every universal offer in a backup would be refunded.

## Choices

**The ledger drives, and the connector is stateless.** The first sketch had connectors react to a new era in their streams. A connector that is down at that moment, or has no account on the ledger, never hears of it.
So the ledger keeps each connector's progress in its book, and asks until it is told to stop. That one loop covers restarts, lost disks, waivers and late returns, and it is the connector's only timer.

**The stub is in each connector's letter.** A field in the route would be carried once a hop. But it would change every stored escrow and the route's digest, and one cheat could spoil it for all who follow. In the letter it changes no stored format.
To send it back hop by hop, with only the first connector holding it, fails when the first two ledgers are lost together. The price is bytes, which grow with the square of the route's length.
These are for one atomic payment with a UUID for its key, over one replica of each ledger, before compression:

| Ledgers | Stub | Routes that are now kept | Connectors' notes | Kept in all | Sent in addition |
|---|---|---|---|---|---|
| 2 | 195 | 413 | 306 | 719 | 504 |
| 3 | 212 | 1,182 | 649 | 1,831 | 1,294 |
| 4 | 229 | 2,351 | 1,026 | 3,377 | 2,418 |

A universal note has since gained some 10 bytes for an expiry. Streams and reads show none of this, and pruning drops it all. The cost in CPU is one more sealing at the origin and at each connector, which was not measured.
By sums, one stub a hop in a new record format would keep 2.2 KB for four ledgers. To keep only each hop's own letter, and have the origin write the rest again, would keep 1.5 KB, but a payout would then wait for another firm's wallet.
Evidence is needed only for as long as a backup is, so it belongs in a segment of its own that is soon dropped.

**An executed incoming escrow does not prove that we agreed to its letter.** Anyone can pay a connector 1 with a letter that asks for a million, and sign for it as its receiver. After a restore the connector's refusal is gone.
So it pays what the incoming amount bought at its prices of the time, and the rest is a break. A tolerance for prices that have moved would be a gift to whoever plants escrows during an outage.

**No automatic suspense.** The plan had shortfalls come from the suspense account by themselves. A connector and a receiver can make up a payment with a true signature, so that would let any member empty it.
A reinstatement that lacks its money waits in the book, and goes through when the account is credited. That also orders a customer's lost receipts before its lost payments, with no sorting.

**A lapsed slot is written over.** A later attempt number would have kept every record final. But an escrow's ID names the next hop's slot and seals its letter, so the ID must stay.

**A held hop that is missing is left to ordinary forwarding.** To reinstate it would pass by the connector's limits, for escrows that anyone can park during the outage.

**Earnings start again** at a new era. Following each payment through restores took over 700 lines, and was still wrong.

## Wrong guesses, and what found them

- The model found five holes in the first design: stubs from incoming hops, both further kinds of recall, a stranded break that a later restore mends, and, once the simulator had shown it too, a break whose payout is lost later.
- The simulator's first 3,000 seeds had 13 failures. Three were that last case. In the others a sender was charged by the restore while a hop on a sound ledger was handed back, so that an honest connector kept the money in silence.
  The origin now claims the hops that are still held, and what is left is listed as `surplus`. With that, 3,400 seeds passed. They had 4,541 restores and some 18,500 reinstated hops, and left 126 breaks. A fifth of the seeds waive a connector.
- Neither has amounts that cheat, poor customers, or an old disk that runs for a moment. An independent tester found bugs 1240 to 1243 there.
  The check on real processes found bugs 1220 and 1221. The audit had taken the first for a fair break, and had not listened to receivers.
- After those fixes, 2,000 new seeds passed, and the test on real processes passed again.
- Five of six planted bugs are caught within 400 seeds. The sixth, no freezing, only turns into breaks that the audit accepts, and two scripted tests catch it.
- Each recall first made a connector read everything again, and each reinstatement of a hop that stood was logged. On real processes, finishing then took up to 28 s under load. It now reads only what is new.

`TestLedgersReconcileUnderLoad` has 32 senders, three ledgers of three replicas and all else on four cores. Each loss is of 500 payments or more, with a connector's disk. In one run:

| Lost, in this order | A | B | C | A and B | B and C | A and C |
|---|---|---|---|---|---|---|
| Open after | 0.7 s | 1.8 s | 1.8 s | 4.3 s | 3.4 s | 6.6 s |
| Finished after | 1.8 s | 2.7 s | 2.3 s | 5.5 s | 4.6 s | 7.8 s |

All 5,017 orders were paid once on every hop, with no break. The later rounds are slower because a pass reads a minute back from the backup, which there is the whole run.

## What is weak

- A pass looks into each hop with a read or two, and was not tried on more than some 17,000 payments. A day's loss at a national rate needs reads by the batch, and more than the 131,072 breaks that one member may have listed at once.
- The pass goes back a minute before the backup, for clocks. A ledger whose time lags by more could hide a hop.
- A dead ledger on which a connector has ever had a pair keeps it from reporting to any other, until that ledger is expelled or the connector is waived.
- A connector with no disk does not look at ledgers on which it no longer has a pair, and knows only its present prices.
- A first hop that is still in flight, and whose sender's deposit is lost, is not held again. A repeat may then be refused, and turn into paid.
- A receipt after a restore is for the same payment, but its certificate may be another ledger's copy of the verdict.
- A replica that replays its log after an unfinished copy does not see the first record of a slot that is written over later. A repeated command for that slot, in between, could then be applied differently there. This was by reading, and [does not happen](bugs/2414-replay-after-an-unfinished-copy.md).
- A frozen escrow that lapses, and is put back more than 10 s after its ledger has opened, is told as `refunded` and then as `paid`. That wait is a timer, where the true condition is that no payer is still waiting to be paid.
- The Python connector does not answer `Reconcile`, and must be waived.

## Tests that were replaced

They pinned the guesses. Those that tell a connector of a restore and check its claims are kept, in `era_test.go`.

| Old | New | Why |
|---|---|---|
| `TestARestartedConnectorReportsTheLossOfWhatABackupHadBroughtBack`, `TestAPayoutThatComesBackWithoutItsIncomingEscrowIsALoss`, `TestWhatABackupBringsBackIsOnOnePage`, `TestAPaymentCountsIfLaterBackupsBringItBackAfterItsSlotWasUsedAgain`, `TestALossIsTakenOffTheBooksIfALaterBackupHasItsIncomingEscrow`, `TestALossCountsWheneverItsIncomingEscrowIsGone` | `TestABackupOfAnAbandonedEraIsRefused`, `TestAConnectorsEarningsStartAgainInANewEra`, `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` | a later backup of an abandoned era is refused; at any new era the earnings start again and the hops are audited from the ledgers, so no memory of an earlier restore is left to go wrong |
| `TestAPayoutThatARestoreHasLostIsMadeAgainIfWeArePaidForIt` | `TestAnEscrowThatIsHeldInOneBackupOnlyIsPassedOn` | the same case on real cores, and it wants every hop paid |
| `TestAPayoutIsMadeAgainThoughOnlyItsOwnLedgerIsRestored`, `TestALostPayoutIsReportedOnceWhenItCanNoLongerBeMade`, `TestAPayoutThatIsForwardedAgainIsNeverReported`, `TestAPayoutThatIsHeldAgainAndExpiresIsReported`, `TestAPayoutThatStandsOrThatNobodyHasPaidForIsLeftBe`, `TestALostPayoutIsReportedThoughItsLedgerNeverAnswered`, `TestAnUnansweredPayoutThatIsMadeAfterAllIsNotReported` | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds` | they wanted a log line for a payout that was lost; now it must be paid again, once, and the audit fails if a connector keeps a payment or pays for nothing without a break |
| `TestASetbackOfTheIncomingLedgerIsNoReasonToPayAgain` | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`, `TestAnEscrowThatAsksForAFortuneIsNotPassedOnAfterARestore` | paying again is now intended, and the harm was a loss when the incoming ledger is restored later: the seeds restore two ledgers in turn, and want each connector whole |
| `TestOnlyTheLatestPayoutsAreRememberedAndThoseInDoubt`, `TestUnansweredPayoutsLeaveRoomForThoseThatWereMade`, `TestDeclinedPayoutsHideNoneThatIsLost`, `TestTheLatestPayoutsAreRememberedThoughUnanswered`, `TestTakingsStayWithinTheirBoundOnDisk`, `TestUnpaidPayoutsAreBoundedAndAskedAboutOneAtATime` | `TestLedgersReconcileUnderLoad`, `TestAStrangersLedgerCannotFillOurMemory` | they bounded tables that are gone; nothing is remembered, hundreds of lost payments are all put back, and what an audit holds is bounded |
| `TestARefundedPayoutThatARestoreHasPaidIsALoss`, `TestARefundedPayoutIsNoLossUnlessItIsPaidForNothing`, `TestARefundedPayoutThatIsPaidAndClaimedCountsOnce`, `TestARefundedPayoutThatARestoreHasPaidCostsNothing` | `TestARefundedPayoutThatARestoreHoldsAgainCostsNothing` | a genuine claim of the escrow that the backup holds is refused, so there is no loss to report |
| `TestAnAtomicEscrowThatIsGoneIsALossAndNotAwaited`, `TestALossThatARestoreBringsIsFoundWithNoSecondSearch`, `TestARepeatedOrderDoesNotHideALoss`, `TestAnEscrowThatHadExecutedIsALossIfItIsGoneWhenWePayOut`, `TestALossThatARestoreBringsIsPutDownToIt`, `TestACompletedPaymentThatARestoreTakesBackIsALoss`, `TestAnEscrowThatIsHeldAgainAndExpiresIsTakenOffTheEarnings`, `TestAConnectorWithoutItsDiskReportsWhatARestoreTakesBack`, `TestARestartedConnectorReportsWhatARestoreTakesBack`, `TestARestoreOfThousandsOfPaymentsHasEachWrittenOffOnce`, `TestACheckThatACrashCutsShortIsMadeAgain` | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad` | the incoming escrow must now be put back, or be exactly one break of the right amount and a logged loss, with connectors killed meanwhile; the audit also wants nothing left under way |
| `TestAnEscrowThatSettlesWhileItsLedgerIsReadAgainIsNoLoss`, `TestAPaymentThatBothLedgersHaveLostIsNoLoss`, `TestAClaimThatFindsNoEscrowIsALossOnlyIfThePayoutStands`, `TestAPaymentOfAnEarlierRunThatBothLedgersHaveLostIsNoLoss` | `TestRestoreSeeds`, `TestARepeatIsANewPaymentIfEveryHopIsLost` | the audit fails on a break whose payee lacks nothing, and on a reported loss that no ledger has listed |
| `TestASecondRestoreIsNoticedHoweverSoon`, `TestRestartsDoNotUseUpTheReadingsThatARestoreNeeds`, `TestALedgerThatKeepsGoingBackIsReadAgainOnlyNowAndThen` | `TestAClaimThatARestoreHasLostIsMadeAgain`, `TestALedgerThatKeepsNamingErasIsAuditedOnlyNowAndThen`, `TestANewOrderAsksNothingMoreAfterManyRestores` | a restore is told and not guessed from cursors: a restart causes no reading, seven restores in a row all reconcile, and new eras are rate-limited |
| `TestALossIsTakenOffTheBooksIfItsPayoutIsLostLater`, `TestALossCountsWheneverItsLedgerHasThePayout`, `TestALossWhosePayoutIsHeldAgainCountsUnlessThatIsRefunded`, `TestAPayoutThatIsLostWhileItsClaimIsRefusedDoesNotCount`, `TestALossThatIsForwardedAgainCountsOnce`, `TestALostPayoutCountsOnlyWhileItsLedgerHasIt`, `TestALostPayoutIsTakenOffOnceThoughItsIncomingEscrowIsLostToo`, `TestALostPayoutIsTakenOffOnceThoughItsTakingIsReadFromDisk`, `TestAPaymentThatIsForwardedAgainCountsOnce` | `TestAConnectorsEarningsStartAgainInANewEra`, `TestRestoreSeeds` | **not as strict** about the earnings, which now start again in a new era and are no longer corrected payment by payment; as strict about money, since a break for a payout that is lost later must be taken back |
| `TestARepeatHasALostPaymentsTermsOnlyIfTheReceiversLedgerHasIt`, `TestARepeatFindsALostPaymentThatWasMadeSoonAfterAnEarlierSkip`, `TestAnOrderWithADeadlineOfItsOwnWaitsToHearOfSkips`, `TestARepeatFindsALostPaymentThatWasMadeInAnotherWay`, `TestAnAnswerAboutALostPaymentCountsHoweverLateItComes`, `TestARepeatWaitsForTheReceiversLedgerUntilItsDeadline`, `TestARepeatFindsALostPaymentThoughNothingRemembersItsSkip` | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported` | a repeat must get the first payment whenever a hop survives, on any route or attempt, and a new one otherwise; it waits for as long as that is unknown |
| `TestAGuessCostsFarLessThanAnAttempt`, `TestALedgerCannotMakeTheWalletSendLettersThatAreTooLong`, `TestANewOrderAsksNoMoreAfterManySkipsThanAfterOne` | `TestANewOrderAsksNothingMoreAfterManyRestores` | there are no guesses, and no ledger's answer makes a letter; an order after seven restores probes no more than with none |
| `TestARepeatFindsALostPaymentThoughTheSkipBeforeItIsLostToo` | `TestARepeatFindsALostPaymentThoughItsEraIsLostToo` | the same steps and assertion, with declared restores |
| `TestARepeatIsANewPaymentIfBothLedgersGoBackSoonAfterASkip` | `TestARepeatIsANewPaymentIfBothLedgersGoBackUnderARunningWallet` | the same assertion; the skip beforehand no longer matters |

## The hard cases

Numbers marked † are our nodes' policy. An escrow *stands* if it has executed, or is held and not frozen.

**The ledger** is *shut* from the start of the era. It answers `busy` to a `Prepare` or `Void` of an empty slot. The universal escrows that the backup holds are *frozen*: they do not expire, a `Claim` is `busy`, and their payees' streams do not show them.
The leader sends `Reconcile` to every connector in the directory, several times a second, until that has finished. When each has reported or is waived, and the leader has every firm that its wallet knows, the ledger opens. It stays shut while an open break may hide a customer's key: an `unpaid` one that names a customer as its payer and whose slot is empty, or an `untraced` one with a payee. `awaited` then has the name `(unknown keys)`, which the operator can waive. It refunds the escrows that are still frozen 10 s† later, or once every connector has finished.
A connector's `round` grows when an escrow that pays it is reinstated, or anybody lists an `unpaid` break. It must then look again.

| A connector finds | And |
|---|---|
| an escrow that stands, whose origin is the restored ledger's wallet | sends that wallet a `Replay`, and waits for `Replayed`. |
| an executed incoming escrow, whose outgoing one has not executed | sends `Reinstate` with the proof. Anyone can pay it with a letter that asks for more, so `short` is whatever the incoming amount did not buy at its prices. |
| the same, but the outgoing one's refund is final | lists a `surplus` break, if it was paid through the restore: on that ledger, or by a universal escrow that was held anywhere when the era began. |
| both executed, and one of them since the era began | sends `Reinstate` all the same. The ledger then has the next connector look again, and mends a `stranded` break. |
| an incoming escrow that is held, stands and is as its note says, and a frozen outgoing one | sends `Reinstate` with no proof. |
| an executed outgoing escrow, whose incoming one is lost, or is put back for less | lists an `unpaid` break. In universal mode it first sends the origin a `Replay`, so that the earlier hops are claimed, and waits up to 6 s† for that. |
| an executed outgoing escrow on the restored ledger, whose incoming one expired in the outage | lists a `stranded` break. |
| an outgoing escrow that stands or is frozen, has no stub that its origin reads, may be from the restored ledger, and has no incoming one that stands, is frozen or is on that ledger | lists an `untraced` break, wherever it trades, and takes that back if the escrow is refunded. One that is frozen on another ledger does not count if the origin said `unread`. It watches a held or frozen one until the ledger opens. |
| that the payout behind one of its `unpaid` breaks is itself lost, or that an `untraced` payout has been paid for | takes that break back. |
| an escrow that is held | looks at it again until it settles. |

It then sends `Reconciled`, with `finished` once nothing is left to look at. The report is `provisional`, and keeps the ledger shut, if it has passed over an escrow with no stub because the hop before stands on another ledger. It then reads all its hops again once `heard` is set.
A closed slot does not have it hand back an incoming escrow that is older than the outgoing ledger's era, since a lost hop may have been passed on. It sends the origin `Stuck` at each look, and hands the escrow back after `Disclaim`.
The origin first probes every hop in order. None may have executed, and none beyond the closed slot may be held. If the last is among those, it must be refunded, barred or past its expiry. Without a stub or an answer, the escrow waits for its origin's claim or its expiry.

**`Reinstate`** is for a deadline between the `since` of the ledger's first restore and an hour after the era began, and is otherwise `expired`. The ledger checks the proof as it would a claim or a verdict.
With a proof the escrow executes at once, if its slot is empty, is frozen, or has been voided or has lapsed since the era began. So it does over the refund of a connector's universal escrow that was prepared in this era. The slot's record is then replaced, and history has both. No other attempt under its key may have executed, or be held.
Earlier attempts that are missing are voided. If the money or an account is lacking, the command is kept as a `blocked` break, and is carried out when it can be. Meanwhile an empty slot under its key is `unavailable`.
A wallet marks it `unvouched` if the stub is under a revoked key. Unless the slot still holds that escrow, it is then refused as `revoked`, and with a proof it is a `blocked` break that only the operator ends.
So is a wallet's universal one whose proof first comes after the ledger has opened and the last slot under its key has been refunded or voided, with the cause `expired`, since an acceptance has no date.
For the same reason a wallet first probes the later hops of a universal payment. It marks the command `unconfirmed` unless one of them is held or executed before its expiry, and none is refunded, altered or missing.
A hop that is `in_doubt`, because its own ledger may have lost it, counts neither way. An unconfirmed command fills no empty or frozen slot, and becomes the same kind of break.
If a connector repeats its `Replay` before the ledgers have answered, the wallet sends an unconfirmed command at once, and a confirmed one when it can, which mends the break.
With no proof, an empty or frozen slot gets a held escrow, even past an atomic deadline. If a wallet's cannot be held, it is a `blocked` break with the cause `busy`, until it is held or proven, or every connector has finished. A reinstated escrow counts as prepared at the start of the lost window.
