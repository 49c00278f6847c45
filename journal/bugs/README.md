# The bugs

Each bug has a page: how it showed, what caused it, how it was fixed or what was tried, and which test shows it.
Those up to 116 were found by a review of ccfae1d. Later ones are numbered from 201.

Class A loses, steals or strands money or confirmed data; B is a wrong answer; C a security hole; D a crash or a hang; E another broken promise.

A bug is *open*, *fixed* or a *limit*. A limit is a loss that no system could avoid, or that the brief excepts. Its page has the argument, which somebody else has checked,
and its test shows that the loss is listed and that nothing is paid twice.

The test of an open bug begins with a call of [`bugs.Open`](../../lab/bugs/bugs.go), and is skipped. To see it fail:

    RELAY_SLOW=1 RELAY_TIMED=1 RELAY_OPEN_BUGS=1 go test ./its/package -run TheTest

After changing the head of a page, run `lab/bugs/list write`, which writes this table and the known issues.

<!-- lab/bugs/list writes what follows. -->

| Bug | Class | What goes wrong | Found by | State | Test |
|---|---|---|---|---|---|
| [1](001-dial-passed-on.md) | A | Any member can cut two others' link by passing on a dial, and so rob an honest connector | the opening review | fixed | `TestAMemberCannotRobAConnectorByPassingOnDials` |
| [2](002-woken-connector-hands-back.md) | A | A paused connector that wakes hands back an escrow that its replacement has forwarded, and loses it | the opening review | fixed | `TestAConnectorThatWakesHandsBackNothingThatItsSuccessorHasForwarded` |
| [3](003-escrow-shown-twice.md) | A | An escrow that a resumed stream shows again is both handed back and forwarded, at the connector's cost | the opening review | fixed | `TestAnEscrowThatIsShownTwiceIsNotBothHandedBackAndForwarded` |
| [4](004-idle-connector-cut.md) | A | One cut link between an idle connector and a ledger's leader costs the connector a universal payment | the opening review | fixed | `TestOneCutLinkDoesNotRobAnIdleConnector` |
| [5](005-strained-node-ignores-cut.md) | A | On a busy machine a node does not go round a cut that its kernel has proved, and a connector loses money | the opening review | fixed | `TestAStrainedLeaderAndOneCutLinkDoNotRobAConnector` |
| [6](006-replayed-entries.md) | A | A member that replays a ledger's old directory entries cuts a connector off from it, and robs it | the opening review | fixed | `TestAFirmsOldEntriesHoldUpNoneOfItsNewOnes` |
| [7](007-borrowed-url.md) | A | A wallet that lists another wallet's URL receives the Open Payments meant for that wallet's merchants | the opening review | fixed | `TestAWalletThatBorrowsAnothersURLGetsNoneOfItsMoney` |
| [8](008-standby-misses-power-cut.md) | A | A standby does not notice that a ledger lost power, and misses the claim that it exists to make | the opening review | fixed | `TestAStandbyClaimsAfterItsLedgerLostPower` |
| [9](009-gap-counts-one-message.md) | A | The gap between timeouts omits the messages of a failover or restart, so a connector loses within all bounds | the opening review | fixed | `TestTheGapCoversDelaysThatAreWithinTheBounds` |
| [10](010-generated-failover-too-short.md) | A | On slow ledgers `relay init` publishes a failover that none can keep, and a connector can lose money | the opening review | fixed | `TestGeneratedBoundsCoverAFailoverOfASlowLedger` |
| [11](011-stale-gap.md) | A | A connector forwards under a gap that it knows is too short, if it was proposed before a bound grew | the opening review | fixed | `TestAConnectorLocksNothingUnderAGapThatItKnowsToBeTooShort` |
| [12](012-no-start-after-lost-disk.md) | A | A connector that trades on a ledger it only heard of cannot start without its disk, and misses its claims | the opening review | fixed | `TestAConnectorComesBackWithoutItsDiskAfterItHeardOfALedger` |
| [13](013-replaced-machine-loses-commit.md) | A | A replaced replica's old machine answers a restart survey, and the ledger loses a confirmed transfer | the opening review | fixed | `TestAReplacedMachineThatStillRunsDoesNotHelpToLoseACommit` |
| [14](014-lone-store-rolls-back.md) | A | A lone replica whose store's manifest is damaged starts without a word, and confirmed transfers are gone | the opening review | fixed | `TestALoneReplicaWithARottenStoreRefusesToStartOrHasEverything` |
| [15](015-damaged-log.md) | A | One flipped bit in the middle of a replica's log silently drops the confirmed transfers after it | the opening review | fixed | `TestABitFlippedInTheLogLosesNothingInSilence` |
| [16](016-rot-cascade.md) | A | One bad bit in old history on each replica makes all three discard their disks and serve from genesis | the opening review | fixed | `TestOneBadBitOnEachReplicaDoesNotStartTheLedgerAgainFromGenesis` |
| [17](017-later-store-format.md) | A | A store in a later Pebble format is taken for corrupt, so going back a release restarts a ledger from genesis | the opening review | fixed | `TestAStoreOfALaterFormatIsNotTakenForCorrupt` |
| [18](018-vouch-half-copied.md) | A | `--vouch` takes a new disk that has copied only part of the log, and the ledger loses confirmed transfers | the opening review | fixed | `TestAVouchDoesNotPassAHalfCopiedDisk` |
| [19](019-backup-of-an-earlier-life.md) | A | One replica restored from a backup of its ledger's trial run erases confirmed transfers and mints money | the opening review | fixed | `TestABackupOfAnEarlierLifeDoesNotReplaceTheLedger` |
| [20](020-stale-clock-report.md) | A | A clock mended long ago helps another bad clock move a ledger's time a day ahead, robbing a connector | the opening review | fixed | `TestAClockThatWasMendedLongAgoDoesNotHelpAnotherToMoveTime` |
| [21](021-hung-leader-disk.md) | D | If the leader's disk hangs, the ledger commits nothing and never fails over, and still reports ready | the opening review | fixed | `TestOneHungDiskDoesNotStopTheLedger` |
| [22](022-failover-while-copying.md) | E | A follower that is copying from the leader doubles the time of a failover, beyond the published bound | the opening review | fixed | `TestAFollowerThatIsCopyingDoesNotPutOffAFailover` |
| [23](023-third-ledgers-bounds.md) | A | A third ledger that publishes long bounds makes a restarted connector or standby late with other claims | the opening review | fixed | `TestAThirdLedgersBoundsDelayNoClaimAfterAStart` |
| [24](024-skipped-escrow-never-claimed.md) | A | A connector that restarts behind parked dust never claims a payment, though it has minutes left to do so | the opening review | fixed | `TestAConnectorThatIsBackInTimeClaimsBehindParkedDust` |
| [25](025-lone-replica-late-claim.md) | A | Hundreds of hostile members make a connector's claim late at a ledger of one replica, and take its money | the opening review | fixed | `TestManyMembersKeepAClaimFromALoneReplica` |
| [26](026-one-ledger-stops-detours.md) | E | One hostile ledger can use up a connector's allowance for detours, so its claims to another ledger stop | the opening review | fixed | `TestOneLedgerCannotStopTheDetoursToAnother` |
| [27](027-wiped-notary-ready-at-once.md) | A | A wiped notary says at once that it is ready, so replacing disks by the guide can turn execute into abort | the opening review | fixed | `TestAWipedNotaryIsNotReadyBeforeItHasCaughtUp` |
| [28](028-ready-on-lapsed-charter.md) | E | A notary on a disk that is over two hours old says that it is ready before it has caught up | the opening review | fixed | `TestANotaryOnYesterdaysDiskIsNotReadyBeforeItHasCaughtUp` |
| [29](029-lost-disk-after-member-left.md) | A | A notary that loses its disk never regains a seat whose committee has lost a member, so money stays locked | the opening review | fixed | `TestALostDiskIsMadeGoodAfterAnotherMemberHasLeftTheDirectory` |
| [30](030-hidden-locks.md) | A | One faulty notary of four keeps every honest entry out of the log for good, so no verdict comes | the opening review | fixed | `TestOneFaultyMemberCannotKeepEveryHonestEntryOutOfTheLog` |
| [31](031-deaf-member.md) | A | After one lost packet or a restart, a faulty notary that lies for two seconds stops the committee for good | the opening review | fixed | `TestAMemberThatMissedOneVoteRejoinsItsHeight` |
| [32](032-stolen-fetch.md) | A | One faulty notary keeps a busy log to itself for good, by keeping a member from fetching a decided block | the opening review | fixed | `TestOneFaultyMemberCannotKeepABusyLogToItselfByWithholdingBlocks` |
| [33](033-framed-proposers.md) | E | One faulty notary has honest proposers suspected, and then holds up every verdict for 31 s | the opening review | fixed | `TestAFaultyMemberCannotHaveHonestProposersHurried` |
| [34](034-late-lock.md) | E | Two faulty notaries of seven spoil every honest round with one late lock, and verdicts miss the 2 s bound | the opening review | fixed | `TestALateLockDoesNotSpoilEveryHonestRound` |
| [35](035-kept-from-catching-up.md) | A | Faulty notaries keep a restarted member from ever catching up, so no payment gets a certificate | the opening review | fixed | `TestFaultyMembersCannotKeepARestartedOneFromCatchingUp` |
| [36](036-second-name-ends-committee.md) | D | One notary stops its committee's atomic payments by having a second name admitted under its identity | the opening review | fixed | `TestANotarysSecondNameStopsNoAtomicPayment` |
| [37](037-listing-hides-cheapest-route.md) | A | A connector's decoy prices hide the cheapest route, so a sender pays it 1,002 for what costs 104 | the opening review | fixed | `TestAListingCannotHideTheCheapestRoute` |
| [38](038-max-lock-after-a-turn.md) | A | An order that waited its turn can have its money locked for 23 hours, though max_lock_ms says 10 s | the opening review | fixed | `TestMaxLockHoldsForAnOrderThatWaitedItsTurn` |
| [39](039-clock-step-locks-money.md) | A | A wallet's clock that jumps ahead for one second locks a customer's money for the length of the jump | the opening review | fixed | `TestAWalletsClockThatIsAheadForASecondLocksNoMoneyForLong` |
| [40](040-progress-crashes-wallet.md) | D | A connector can crash a sender's wallet with one new listing and two Progress messages | the opening review | fixed | `TestAConnectorsProgressCannotCrashTheSendersWallet` |
| [41](041-console-token-to-keeper.md) | C | The console sends the provider's token, which spends all customers' money, to a URL of the keeper's choice | the opening review | fixed | `TestTheKeepersFileDoesNotGetAWalletsTokenFromItsConsole` |
| [42](042-keeper-wipes-memory.md) | C | One odd number in the keeper's file makes a node forget every identity and revocation that it knew | the opening review | fixed | `TestNoFileOfTheKeepersWipesWhatANodeKnows` |
| [43](043-thief-blocks-revocation.md) | C | A thief that lists a stolen key as its own keeps the victim from revoking it by the guide, and from starting | the opening review | fixed | `TestAThiefCannotKeepItsVictimFromRevoking` |
| [44](044-refused-then-paid.md) | B | An order that is refused because its account is not yet open is paid when it is sent again | the opening review | fixed | `TestARefusalIsFinalThoughTheAccountIsOpenedLater` |
| [45](045-pay-says-busy-after-paying.md) | B | `relay pay` can report `busy`, with no key and no warning, for a payment that was made | the opening review | fixed | `TestPayDoesNotReportAPaymentThatWasMadeAsRefused` |
| [46](046-keys-not-utf8.md) | B | The Go client merges different keys that are not UTF-8, so an order is called paid and no money moves | the opening review | fixed | `TestKeysThatAreNotUTF8AreRefusedOrKeptApart` |
| [47](047-false-key-reused.md) | B | The same `relay pay --key` command, run twice at once, is told that its key belongs to a different order | the opening review | fixed | `TestTheSameCommandIsNotCalledAnotherOrder` |
| [48](048-resumed-stream-skips-outcomes.md) | B | A stream of events that resumes while its wallet is catching up never tells of thousands of paid payments | the opening review | fixed | `TestAStreamThatResumesWhileItsWalletIsBehindMissesNoOutcome` |
| [49](049-paid-then-pending.md) | B | A wallet that is catching up says that a payment is paid, and then says that it is pending | the opening review | fixed | `TestAPaymentThatWasReadAsPaidIsNeverPendingAgain` |
| [50](050-open-stream-omits-transfers.md) | B | An open stream of events never tells of a plain transfer or an issue, though a resumed one does | the opening review | fixed | `TestAnOpenStreamTellsOfATransferAsAResumedOneDoes` |
| [51](051-abandoned-waits.md) | B | After 64 waits have timed out, every wait for a payment and every repeat of its order is told busy | the opening review | fixed | `TestWaitsThatHaveTimedOutDoNotLockAPayment` |
| [52](052-history-rewritten.md) | B | A receiver's statement loses its payers, memos and IDs when the sender's wallet drops an old key or leaves | the opening review | fixed | `TestAReceiversHistoryDoesNotChange` |
| [53](053-offer-lost-after-key-change.md) | B | A waiting offer is lost if its sender's wallet changes its key and the receiver's wallet then restarts | the opening review | fixed | `TestAnOfferOutlivesItsOriginsKeyChangeAndARestart` |
| [54](054-offer-lost-after-distrust.md) | B | A waiting offer is lost if its wallet stops trusting a notary and then restarts, and the money stays locked | the opening review | fixed | `TestAnOfferOutlastsAChangeOfTrustAndARestart` |
| [55](055-revoked-key-forges-letters.md) | C | With a wallet's revoked key, a thief can still pay that wallet's customers in any other sender's name | the opening review | fixed | `TestARevokedKeyCannotPayInAnothersName` |
| [56](056-auto-accept-lost-with-disk.md) | A | A customer's confirmed "auto-accept off" is lost with the wallet's disk, and the wallet signs for it again | the opening review | fixed | `TestAConfirmedRefusalOfAutomaticAcceptanceOutlivesTheWalletsDisk` |
| [57](057-restart-accepts-older-offer.md) | B | After a restart a wallet accepts an offer that its customer left unanswered before turning auto-accept on | the opening review | fixed | `TestARestartDoesNotAcceptAnOfferFromBeforeTheChoice` |
| [58](058-paid-bill-swept.md) | A | A wallet that goes back to an old disk deletes a paid bill instead of counting its payment | the opening review | fixed | `TestAPaidBillOnAnOldDiskIsRecountedAndNotSweptAway` |
| [59](059-old-disk-answers.md) | B | On an old disk, Open Payments says that a paid bill is unpaid, and a paid payment pending, until it catches up | the opening review | fixed | `TestOpenPaymentsOnAnOldDiskCatchesUpBeforeItAnswers` |
| [60](060-old-disk-hides-grant.md) | B | After a wallet goes back to a very recent disk, a grant that can spend is missing from its holder's list | the opening review | fixed | `TestAGrantThatCanSpendIsListedAfterAnOldDisk` |
| [61](061-bill-swept-by-clock.md) | A | A wallet's clock that is over a month ahead for some seconds deletes every open Open Payments bill | the opening review | fixed | `TestAnOpenBillOutlastsAClockThatIsAheadForAMoment` |
| [62](062-bad-bit-loses-webhooks.md) | A | One bad bit in webhooks.json makes a wallet silently skip the webhooks of later payments | the opening review | fixed | `TestAnUpgradeRepeatsNoWebhookAndLosesNone` |
| [63](063-rotation-loses-grant.md) | E | If the answer to a token's rotation is lost, as when the ledger pauses, the client loses its grant for good | the opening review | fixed | `TestAPausedLedgerDoesNotCostAClientItsGrant` |
| [64](064-accept-answered-before-sent.md) | B | A busy wallet answers an accept "signed and sent" in good time, sends it late, and the payment is refunded | the opening review | fixed | `TestAnAcceptanceThatIsAnsweredInGoodTimeIsPaid` |
| [65](065-notary-stamps-late.md) | B | Busy notaries abort a payment whose signature reached all of them 600 ms before the deadline | the opening review | fixed | `TestASignatureThatReachesBusyMembersInTimeExecutes` |
| [66](066-hub-streams-catch-up-one-by-one.md) | B | After a power cut a busy hub's wallet refuses every accept for a minute, and timely payments are refunded | the opening review | fixed | `TestStreamsShareAPageThoughTheLedgerHasACharter` |
| [67](067-event-stream-never-opens.md) | E | At a busy wallet the stream of events never opens, so receivers hear of offers late or not at all | the opening review | fixed | `TestAStreamOpensAtAWalletWhoseRoundsAreLong` |
| [68](068-offers-wait-for-history.md) | E | A resumed stream of events shows no offer, old or new, until the ledger has answered a page of history | the opening review | fixed | `TestAResumedStreamShowsOffersBeforeItsFirstPageHasCome` |
| [69](069-busy-leader-loses-ticks.md) | E | A busy leader with rounds of 130 ms misses its heartbeats, and is deposed again and again with no fault | the opening review | fixed | `TestALeaderWhoseRoundsAreShorterThanAHeartbeatIsNotDeposed` |
| [70](070-one-ledger-fills-the-room.md) | B | One hostile ledger fills a committee's room, and payments that were accepted in time are aborted | the opening review | fixed | `TestOneLedgersReplicasCannotHaveTimelySignaturesAborted` |
| [71](071-long-consents.md) | B | Dust with long consents makes a wallet deliver other customers' timely accepts too late, so they are refunded | the opening review | fixed | `TestDustWithLongConsentsCostsNobodyElseAPayment` |
| [72](072-held-signature-lost.md) | B | A timely acceptance is forgotten by notaries that restart before they have caught up, and the payment aborts | the opening review | fixed | `TestATimelySignatureOutlivesARestartOfMembersThatHaveNotCaughtUp` |
| [73](073-withdraw-while-catching-up.md) | E | A sender can take back a standing offer while the receiver's wallet is still reading its older escrows | the opening review | fixed | `TestASenderCannotWithdrawAnOfferFromAWalletThatIsCatchingUp` |
| [74](074-offer-before-consents-are-stored.md) | E | An offer that was shown is lost if the wallet crashes at once and a connector is then down | the opening review | fixed | `TestAnOfferThatWasShownStandsWithoutItsConnectors` |
| [75](075-clock-step-order-sleeps.md) | D | An order taken while the wallet's clock is ahead gets no answer, and is paid hours or a year later | the opening review | fixed | `TestAnOrderEndsThoughItsWalletsClockWasAheadForASecond` |
| [76](076-refund-never-ends.md) | D | A payment refunded while its wallet was down never ends, if 100,000 escrows came after it | the opening review | fixed | `TestARefundEndsHoweverManyEscrowsCameAfterIt` |
| [77](077-repeat-refused-over-limit.md) | B | A repeat of a committed transfer or escrow is refused as over_limit, though the money has moved | the opening review | fixed | `TestARepeatOfACommittedCommandIsNotRefusedAsOverLimit` |
| [78](078-reply-before-change.md) | E | A caller whose stream is behind gets the reply to a Prepare before it has been shown the escrow | the opening review | fixed | `TestAReplyFollowsItsChangeThoughTheEscrowSettlesWhileTheStreamIsBehind` |
| [79](079-one-id-refunded-and-paid.md) | B | A hostile wallet can have a merchant told that one incoming payment was both refunded and paid | the opening review | fixed | `TestAnIncomingPaymentHasOneFinalState` |
| [80](080-two-processes-say-refused.md) | B | If two processes of one wallet have both been alive, an order whose hops were locked can be called refused | the opening review | fixed | `TestAnOrderThatAnotherLivingProcessLockedIsNotRefused` |
| [81](081-charter-outlives-committee.md) | A | Two brief clock errors a day apart give a committee a year's charter, so money is locked after it has left | the opening review | fixed | `TestClocksThatWereMendedDoNotMakeACharterOutliveItsCommittee` |
| [82](082-verify-two-faced-receipt.md) | C | `relay verify` accepts a receipt that every other JSON reader reads as a different, far larger payment | the opening review | fixed | `TestVerifyRefusesAReceiptThatReadsAsAnotherPayment` |
| [83](083-entry-aims-fetch.md) | C | Another firm's directory entry makes a wallet send GET to any private URL of its provider | the opening review | fixed | `TestAnotherFirmsEntryCannotAimAWalletAtItsProvidersNetwork` |
| [84](084-key-steers-terminal.md) | C | A customer's key can hold terminal escapes, and so forge lines in `relay history` for its provider | the opening review | fixed | `TestACustomersKeyCannotSteerItsProvidersTerminal` |
| [85](085-two-faced-firms-delay-revocation.md) | C | A thousand two-faced firms delay a revocation by 2m25s on one honest link, where 20 s is promised | the opening review | fixed | `TestTwoFacedFirmsHoldUpNoRevocation` |
| [86](086-stolen-keeper-admits-for-good.md) | C | A firm that was admitted with a stolen keeper's key cannot be expelled, even by a new keeper | the opening review | fixed | `TestANewKeeperCanExpelWhomAThiefAdmitted` |
| [87](087-full-disk-kills-wallet.md) | D | A full disk ends a wallet that has Open Payments on, even if nobody uses Open Payments | the opening review | fixed | `TestAWalletWithAFullDiskGoesOnPaying` |
| [88](088-full-disk-at-start.md) | D | A notary that is started on a full disk spins for ever, reports no error, and does not stop when asked | the opening review | fixed | `TestANotaryThatStartsOnAFullDiskStops` |
| [89](089-committee-of-one-crashes.md) | D | A notary that is a committee of one crashes when it comes back from a power cut on a slow disk | the opening review | fixed | `TestACommitteeOfOneComesBackOnASlowDisk` |
| [90](090-clock-glitch-ledger-slow.md) | D | After its clock is briefly ahead, a connector or wallet refuses payments for as long as it was ahead by | the opening review | fixed | `TestAConnectorTradesAgainOnceItsClockIsRight` |
| [91](091-two-commands-at-once.md) | D | Two of an operator's commands at once cut each other off until both time out, though both have moved money | the opening review | fixed | `TestTwoOfAnOperatorsCommandsAtOnceAreBothAnswered` |
| [92](092-lone-clock-step.md) | D | One second of a clock far ahead makes a ledger of one replica refuse every escrow until that date | the opening review | fixed | `TestALedgerOutlivesOneSecondOfABadClock` |
| [93](093-copy-never-ends.md) | D | A distant replica that has lost its disk never catches up while one member keeps writing | the opening review | fixed | `TestAReplicaCatchesUpWhileOneMemberKeepsWriting` |
| [94](094-adoption-unbounded.md) | D | A lying ledger can exhaust a connector's memory, and close its pairs between other ledgers | the opening review | fixed | `TestALedgerThatSaysWeHaveForwardedCannotExhaustOurMemory` |
| [95](095-made-up-executions.md) | E | A ledger that makes up executions has a connector refuse payments between two other ledgers as ledger_slow | the opening review | fixed | `TestALedgersMadeUpExecutionsCloseNoOtherPair` |
| [96](096-adopted-amount.md) | E | With three cents, a wallet can make a connector that has just restarted refuse everybody's payments | the opening review | fixed | `TestThreeCentsCannotShutARestartedConnector` |
| [97](097-one-cent-blocks-draining.md) | D | One parked cent that names a silent ledger keeps a restarted connector from ever reporting that it has drained | the opening review | fixed | `TestACentThatNamesASilentLedgerDoesNotKeepUsFromDraining` |
| [98](098-keeper-stalls-nodes.md) | D | The keeper can make every payment take seconds, with idle ledgers that list their keys twice | the opening review | fixed | `TestTheKeepersEntriesCannotStallTheNodes` |
| [99](099-empty-executions.md) | E | Eight members that ask for their own empty list of executions make a ledger sixty times slower for all | the opening review | fixed | `TestEmptyReadsOfExecutionsSlowNobodyElse` |
| [100](100-key-change-locks-node-out.md) | E | `relay keys change`, run as root, leaves a key file that the node's own user cannot read | the opening review | fixed | `TestChangingAKeyLeavesItsFileReadableByTheNode` |
| [101](101-reload-keeps-old-url.md) | E | After a wallet's api URL is changed and reloaded, its Open Payments goes on using the old URL | the opening review | fixed | `TestAReloadGivesOpenPaymentsTheWalletsNewURL` |
| [102](102-hasty-key-changes.md) | E | A sixth change of key in quick succession cuts a wallet off from its own ledger for up to 10 s | the opening review | fixed | `TestHastyChangesOfKeyCutNoWalletOff` |
| [103](103-decline-names-one-ledger.md) | C | A hostile wallet keeps a quarter of a connector's money locked while locking almost none of its own | the opening review | fixed | `TestAWalletThatHasItsMoneyBackKeepsNoneOfAConnectorsLocked` |
| [104](104-escrow-after-abort-and-failover.md) | E | After a change of leader, a connector's escrow stays locked until the deadline though its payment is aborted | the opening review | fixed | `TestAnEscrowThatFollowsItsAbortIsRefundedThoughItsLedgerHasANewLeader` |
| [105](105-one-payment-closes-corridor.md) | E | One unanswered payment of 38% of a connector's account shuts its corridor to newcomers, even for a cent | the opening review | fixed | `TestOneUnansweredPaymentDoesNotCloseACorridor` |
| [106](106-one-lock-funds-a-route.md) | E | With no money of its own, a wallet locks two thirds of a connector's account, where the limit is a quarter | the opening review | fixed | `TestAWalletWithNoMoneyLocksNoMoreThanAQuarter` |
| [107](107-outage-spoils-standing-consent.md) | E | A three-hour outage of a committee costs an honest corridor its standing consent for days | the opening review | fixed | `TestAMerchantIsPayableInASiegeTwoDaysAfterAnOutage` |
| [108](108-pause-resets-overload-guard.md) | E | An overloaded wallet locks money for a payment that is already too late, if that payment has paused | the opening review | fixed | `TestOverloadLocksNothingLateEvenAfterAPause` |
| [109](109-stampede-after-restart.md) | E | Wallets that restart together on a starved machine let in three times what can arrive by its deadline | the opening review | fixed | `TestWalletsThatComeBackTogetherLetInOnlyWhatCanArrive` |
| [110](110-four-accounts-fill-window.md) | E | Four accounts whose payments stall make a restarted wallet's other customers wait over two seconds | the opening review | fixed | `TestAFewAccountsThatStallDelayNobodyElse` |
| [111](111-stranger-stalls-open-payments.md) | E | One stranger with no account makes every Open Payments payment at a wallet take over five seconds | the opening review | fixed | `TestAStrangersGrantsDoNotStopOthersPayments` |
| [112](112-strangers-spend-allowance.md) | E | Three strangers at one wallet use up its allowance at another, so honest Open Payments clients get 503 | the opening review | fixed | `TestStrangersCannotSpendAWalletsAllowanceAtAnother` |
| [113](113-two-wallets-take-every-seat.md) | E | Two hostile wallets take all of a notary's seats for good, with no faulty notary's help | the opening review | fixed | `TestTwoWalletsCannotTakeAllOfANotarysSeatsForGood` |
| [114](114-skipped-share.md) | E | Two faulty notaries of seven cut an honest member's share of the log to a seventh, by skipping proposers | the opening review | fixed | `TestSkippingCannotTakeAwayAnHonestMembersShareOfTheLog` |
| [115](115-guide-ledger-shares-no-room.md) | E | On a ledger set up by the guide, one customer's dust has all customers' universal payments refused | the opening review | fixed | `TestALedgerFromTheGuideSharesItsRoomAmongCustomers` |
| [116](116-members-fill-due-room.md) | E | Ten members that pay themselves dust have nearly all customers' universal payments refused | the opening review | fixed | `TestMembersCannotUseUpTheRoomForEverybodysUniversalPayments` |
| [201](201-no-successor-committee.md) | A | Wallets found no committee for a notary's new key, so after one notary is replaced the loss of another strands money | a tester of the core | fixed | `TestPaymentsMoveToACommitteeWithAReplacedNotarysNewKey` |
| [202](202-true-order-told-key-reused.md) | B | A paid order that is sent again is told `key_reused` while a different order with its key is in the wallet | a tester of the clients | fixed | `TestAPaidOrderIsNeverToldThatItsKeyIsAnothers` |
| [203](203-status-denies-waiting-order.md) | B | `relay status` says that there is no such payment of an order that is under way, and is then paid | a tester of the clients | fixed | `TestATraceDoesNotDenyAnOrderThatIsUnderWay` |
| [204](204-set-aside-log-outvoted.md) | A | With one replica restored from a backup and one bad bit on another, a ledger goes on without confirmed transfers that it has set aside | a tester of the fix of bug 16 | fixed | `TestAnOldDiskDoesNotOutvoteALogThatWasSetAside` |
| [205](205-lone-replica-doubts-a-pause.md) | D | A ledger of one replica stays down for a sixtieth of any long pause, though its clock is right | a tester of the promises | fixed | `TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineCounted` |
| [206](206-uncounted-pause.md) | D | A ledger of one replica stays down for a sixtieth of a pause that its machine did not count | a tester of the promises | fixed | `TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineMissed` |
| [207](207-second-batch-busy.md) | E | A customer's single order is told `busy` because another customer's batch is open under the provider's token | a tester of the promises | fixed | `TestOnlyALargeBatchIsRefusedUnread` |
| [208](208-dust-accepted-by-hand.md) | B | Dust with long consents that is accepted through the API makes a wallet deliver other customers' timely accepts too late | a tester of the fix of bug 71 | fixed | `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment` |
| [209](209-starved-wallet-sheds-quiet-customers.md) | E | A starved wallet tells quiet customers that it is `busy`, and not only those that send a lot | a tester of the promises | fixed | `TestAStarvedWalletNeverTellsAQuietCustomerThatItIsBusy` |
| [210](210-ledger-dropped-and-disk-lost.md) | A | A connector that loses its disk, and starts with a file that lacks one of its ledgers, misses a claim | a developer of the connector | fixed | `TestAForwardedEscrowIsClaimedThoughItsLedgerAndTheDiskAreGone` |
| [220](220-cheat-gets-no-turn.md) | E | A notary that misses one turn is skipped for a minute, so a test of a cheating one fails now and then | the opening review | fixed | `TestAMemberThatWasAwayOnceSoonHasTurnsAgain` |
| [221](221-backlog-stretches-faulty-turns.md) | E | In a flood, two faulty notaries of seven can hold up refunds for more than 2 s | a developer of the notaries' log | fixed | `TestTwoFaultyProposersCannotHoldUpABackloggedLog` |
| [222](222-slow-spell-kept.md) | E | Long after a slow spell, a faulty notary is still given seconds for its turn | a developer of the notaries' log | fixed | `TestASlowSpellIsForgottenByAnIdleLog` |
| [223](223-one-honest-proposer.md) | E | Two faulty notaries of seven can halve a very busy member's share of the log | a developer of the notaries' log | fixed | `TestSkippingAndCrowdingCannotTakeAwayAnHonestMembersShareOfTheLog` |
| [230](230-verify-ignores-revocations.md) | C | `relay verify` says nothing of a signer that its directory shows as revoked | the opening review | fixed | `TestVerifyWarnsOfARevokedSigner` |
| [231](231-large-two-faced-firms.md) | C | Thousands of large two-faced firms delay a revocation that was made while a link was down | a developer of the directory | fixed | `TestThousandsOfLargeTwoFacedFirmsHoldUpNoRevocation` |
| [235](235-thawed-replica.md) | A | A frozen replica that thaws after it was started elsewhere votes with its old log, and the ledger loses a confirmed transfer | a tester of the core | fixed | `TestAReplicaThatThawsAfterItsSuccessorStartedLosesNothing` |
| [236](236-lone-notary-sets-store-aside.md) | A | A notary that is a committee of one throws away a corrupt store, and leaves a payment half done | a tester of the core | fixed | `TestACommitteeOfOneKeepsItsCorruptStoreAndDoesNotStart` |
| [237](237-manifest-tail-panics.md) | D | One bad bit at the end of a replica's manifest makes it panic at every start | a tester of the core | fixed | `TestAReplicaComesBackFromOneBadBit` |
| [238](238-bad-filter-hangs.md) | D | One bad bit in a table's filter hangs a starting replica for minutes, and a kill starts it over | a tester of the core | fixed | `TestAReplicaComesBackFromOneBadBit` |
| [239](239-restored-ledger-ignored.md) | D | After a ledger is restored from a backup, its wallet and connectors ignore it, or fail atomic payments, until they are restarted | a tester of the core | fixed | `TestALowerTermIsFollowedOnlyOnceTheLeaderIsGone` |
| [240](240-check-passes-bad-replica.md) | E | `relay check` says "ok" for a replica that cannot start | a tester of the core | fixed | `TestCheckRefusesAReplicaThatCouldNotStart` |
| [241](241-wrong-settings-stick.md) | E | A new replica that is first started with the wrong `[ledger]` settings cannot start with the right ones | a tester of the core | fixed | `TestAnEmptyReplicaJoinsOnceItsSettingsAreCorrected` |
| [242](242-repeat-overtakes-change.md) | E | The reply to a repeated command can come before the change that the first caused | a developer of the ledger | fixed | `TestTheReplyToARepeatFollowsTheFirstCommandsChange` |
| [243](243-lone-start-ahead.md) | D | A ledger of one replica that starts with its clock far ahead refuses every escrow until that date | a developer of the ledger | fixed | `TestALoneReplicaOutlivesAStartWithItsClockAhead` |
| [245](245-grant-outlives-token.md) | A | After a wallet's leaked token is changed, the thief can still empty an account by an Open Payments grant that it gave itself | a tester of the clients | fixed | `TestAGrantDoesNotOutliveTheTokenThatAllowedIt` |
| [246](246-bill-overpaid-by-accept.md) | B | A completed Open Payments bill is paid again if the merchant accepts the offers that its stream shows | a tester of the clients | fixed | `TestAMerchantThatAcceptsEveryOfferIsNotPaidTwiceForABill` |
| [247](247-stranger-signs-for-customer.md) | C | With Open Payments on, a stranger can have a wallet sign for a payment to a customer who has turned auto-accept off | a tester of the clients | fixed | `TestAStrangersBillDoesNotSignForACustomerWhoChoseToBeAsked` |
| [248](248-read-all-without-consent.md) | C | Whoever has a bill's URL can read the merchant's metadata, with a grant that nobody consented to | a tester of the clients | fixed | `TestABillsMetadataIsOnlyForItsMakerAndThoseThatItsHolderAllows` |
| [253](253-choice-flips-at-restart.md) | B | A call to turn auto-accept on that is cut short is saved but not applied, so the setting changes at the next restart | a tester of the clients | fixed | `TestAChoiceThatIsCutShortIsTheSameAfterARestart` |
| [254](254-resumed-stream-goes-back.md) | B | A resumed stream of events says that a payment is paid, and then that it is offered or pending | a tester of the clients | fixed | `TestAResumedStreamTellsNoEarlierStateAfterAnOutcome` |
| [255](255-lost-disk-unheard-key.md) | B | A wallet that loses its disk drops the waiting offers whose sender's key it has yet to hear of | a tester of the clients | fixed | `TestAnOlderOfferWaitsForItsOriginsNewKey` |
| [256](256-restart-with-less-trust.md) | B | A waiting offer is lost if its wallet is restarted with less trust, and was not reloaded first | a developer of the wallet | fixed | `TestAnOfferOutlastsARestartWithLessTrust` |
| [260](260-standby-misses-added-pair.md) | A | A standby never claims on a pair that its connector added later, though it says that it is ready | a tester of the clients | fixed | `TestAStandbyClaimsOnAPairThatItsFileLacks` |
| [261](261-drained-before-paid.md) | A | A connector says that it has drained while it is still owed an atomic payment, and leaves that money behind | a tester of the core, and a tester of the clients | fixed | `TestAConnectorThatIsStillOwedHasNotDrained` |
| [262](262-stop-of-a-running-node.md) | B | `relay admin stop` says "stopped" of a node that still runs, once its admin port has been edited | a tester of the core | fixed | `TestANodeIsNotCalledStoppedBecauseItsAdminPortWasEdited` |
| [263](263-up-after-a-firm-left.md) | E | `relay up` cannot start a network once a firm has left it | a tester of the core | fixed | `TestANetworkStartsAfterAFirmHasLeft` |
| [264](264-readmission-does-not-spread.md) | E | A notary that rejoins by the guide is not heard, and the escrow that waits for it stays locked | a tester of the core | fixed | `TestAReadmissionSpreads` |
| [265](265-operators-on-two-machines.md) | D | An operator's commands from two machines at once cut each other off until both time out | a developer of the connector | fixed | `TestAnOperatorsCommandsFromTwoMachinesAreBothAnswered` |
| [266](266-paused-while-sought.md) | A | A connector that is paused while its link to a leader is cut is given up, and loses a payment | a tester of the fix | fixed | `TestAConnectorIsFoundThoughItWasPausedWhileItWasSought` |
| [267](267-claims-for-paid-dust.md) | A | A thief fills a connector's link with claims for escrows that have already paid it, and takes its money | a tester of the fix | fixed | `TestAnEscrowThatHasPaidUsIsNotClaimed` |
| [268](268-pressing-claims-fill-a-link.md) | A | Hundreds of hostile members and a lying ledger rob a connector, by filling its link with its own pressing claims | a tester of the fix | fixed | `TestALedgersLiesKeepAClaimFromALoneReplica` |
| [270](270-a-universal-acceptance-waits-for-a-long-round.md) | B | A universal acceptance waits for a starved wallet's round, and can miss its expiry | a developer of the wallet | fixed | `TestAUniversalAcceptanceThatIsGivenInGoodTimeIsPaid` |
| [275](275-choices-hold-up-prompt-payments.md) | E | A customer can hold up its prompt payments for seconds by repeating "auto-accept on" | a tester of the fix of bug 56 | fixed | `TestAChoiceThatIsBeingSavedDoesNotHoldUpAPromptPayment` |
| [276](276-no-webhooks-after-a-restore.md) | A | After a ledger is restored from a backup, the wallet silently posts no webhook for new payments | a tester of the fix of bug 62 | fixed | `TestWebhooksGoOnInANewEra` |
| [277](277-choice-from-before-an-upgrade.md) | A | A choice about auto-accept that was made before an upgrade is still lost with the wallet's disk | a tester of the fix of bug 56 | fixed | `TestEveryChoiceOutlivesAnUpgradeThatIsKilledAgainAndAgain` |
| [278](278-upgrade-repeats-webhooks.md) | B | An upgrade posts every old webhook again, some under new IDs, so the endpoint counts the money twice | a tester of the fix of bug 62 | fixed | `TestAnUpgradeRepeatsNoWebhookAndLosesNone` |
| [279](279-restart-after-a-stolen-key.md) | B | Waiting offers are lost at a restart if their sender's wallet has since reported its key stolen | a tester of the fix of bug 53 | fixed | `TestARestartDoesNotDecideAnOfferUnderAStolenKey` |
| [280](280-webhook-ids-after-a-restore.md) | A | After a ledger is restored from a backup, new outcomes come under the webhook IDs of lost ones | a tester of the fix of bug 62 | fixed | `TestWebhooksGoOnInANewEra` |
| [283](283-vouch-outlives-successor.md) | A | A replica that was waiting with `--vouch` when it was replaced takes its place back, and the ledger loses a confirmed transfer | a tester of the fix of bug 235 | fixed | `TestAVouchDoesNotOutlastASuccessor` |
| [284](284-starting-twin.md) | E | A machine that froze while its replica was starting deposes its successor when it thaws | a tester of the fix of bug 235 | fixed | `TestAReplicaThatFrozeWhileStartingDoesNotDeposeItsSuccessor` |
| [285](285-check-genesis-bit.md) | E | One bad bit in the file `genesis` has `relay check` refuse a sound replica, and blame its settings | a tester of the fix of bug 240 | fixed | `TestCheckDoesNotBlameTheSettingsForABadBit` |
| [286](286-two-frozen.md) | A | Two replicas that froze together and were both started elsewhere make a second ledger when they thaw | a tester of the fix of bug 235 | fixed | `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger` |
| [287](287-verify-newer-key.md) | E | `relay verify` calls an honest key revoked if it is newer than the directory's file | a tester of the fix of bug 230 | fixed | `TestAKeyNewerThanTheDirectoryIsNotCalledRevoked` |
| [289](289-slow-after-idle.md) | E | A committee with slow disks or links fails five to seven rounds after every idle half minute | a tester of the fix of bug 222 | fixed | `TestASlowCommitteeIsNoSlowerAfterAPause` |
| [290](290-crowded-proposer.md) | E | Two faulty notaries of seven can spend the last honest proposer's whole allowance | a tester of the fix of bug 114 | fixed | `TestFaultyAuthorsAloneCannotSpendAProposersAllowance` |
| [291](291-far-liars-get-turns.md) | E | With two lying notaries of seven on four continents, payments miss their mark for speed | a tester of the fix of bug 220 | fixed | `TestKnownSpoilersFarAwayDelayFewEntries` |
| [294](294-upgrade-keeps-thief.md) | A | A thief's Open Payments grant outlives the change of token if the store comes from an earlier release | a tester of the fix of bug 245 | fixed | `TestAnUpgradeSuspendsWhatItCannotVouchFor` |
| [295](295-stale-accept-blocks-bill.md) | E | An accept that is cut short leaves a half-paid bill open, and unpayable for good | a tester of the fix of bug 246 | fixed | `TestALateAcceptTakesNoRoomInABill` |
| [296](296-batch-of-bills.md) | E | A batch that accepts offers to bills is signed one offer at a time, so timely accepts are refunded | a tester of the fix of bug 246 | fixed | `TestABatchOfAcceptsSharesItsCommitsAndOneTurn` |
| [297](297-thiefs-bill.md) | C | After a leaked token is changed, the thief's bill still makes the wallet sign for a customer with auto-accept off | a tester of the fix of bug 247 | fixed | `TestABillDoesNotSignOnTheWordOfALeakedToken` |
| [298](298-grant-flood.md) | E | Grants that nobody allowed put another customer's lists out of service after each restart | a tester of the fix of bug 60 | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [299](299-dots-under-our-url.md) | C | Another firm's entry can aim a wallet at other paths of the wallet's own private host | a tester of the fix of bug 83 | fixed | `TestOnlyOurOwnBillsAreExemptFromTheGuardOnFetches` |
| [301](301-pair-put-back.md) | A | A connector whose missing pair is put back by a reload says that it has drained while it is still owed | a tester of the fix of bug 261 | fixed | `TestAConnectorCountsWhatItIsOwedOnAPairThatIsPutBack` |
| [302](302-burst-on-a-lacking-pair.md) | A | A standby or a restarted connector whose file lacks a pair loses part of a burst | a tester of the fix of bug 260 | fixed | `TestABurstIsClaimedAtOnceOnAPairThatTheFileLacks` |
| [303](303-ledger-heard-of-late.md) | A | A connector that hears late of an outgoing ledger misses a claim | a tester of the fix of bug 210 | fixed | `TestAConnectorClaimsForALedgerOfWhichItHearsLate` |
| [304](304-outgoing-ledger-put-back.md) | A | A connector whose outgoing ledger is put back by a reload says that it has drained while it is still owed | a developer of the connector | fixed | `TestAConnectorCountsWhatItPaidOnALedgerThatIsPutBack` |
| [305](305-up-after-a-ledger-left.md) | E | `relay up` cannot start a network once a ledger has left it | a tester of the fix of bug 263 | fixed | `TestANetworkStartsAfterALedgerHasLeft` |
| [306](306-burst-shown-late.md) | A | A standby whose file lacks a pair claims a burst slowly if the incoming ledger shows it late | a developer of the connector | fixed | `TestABurstIsClaimedAtOnceThoughTheIncomingLedgerShowsItLate` |
| [307](307-seats-two-at-once.md) | E | Three hostile wallets take all of a notary's seats for good, by asking for two committees at once | a tester of the fix of bug 113 | fixed | `TestWalletsThatFoundTwoAtOnceCannotTakeAllSeats` |
| [308](308-up-waits-for-orphan-wallet.md) | E | `relay up` never becomes ready, and does not say why, if a ledger was removed without its wallet | a tester of the fix of bug 305 | fixed | `TestANetworkStartsAfterALedgerHasLeftWithoutItsWallet` |
| [309](309-pause-logs-a-leap.md) | E | After a pause of over a minute, a lone replica logs a false error about its clock | a tester of the fix of bug 205 | fixed | `TestALoneReplicaDoesNotBlameItsClockForAPause` |
| [310](310-python-connector-deaf.md) | A | The connector in Python never hears a ledger whose leader has dialled it first, and misses its claims | the full CI | fixed | `lab/connector/test.py` |
| [311](311-majority-started-from-copies.md) | A | If a majority of replicas are started elsewhere from copies of their disks, while the old machines are only cut off, there are two ledgers | a developer of the ledger | fixed | `TestTwoReplicasThatAreCutOffAndStartedFromCopiesDoNotMakeASecondLedger` |
| [312](312-restart-while-one-is-down.md) | E | With one replica of three down, a restart of a second, or a pause of both others, stops the ledger until the first is back or an operator vouches | the opening review | fixed | `TestEachSurvivorOfThreeCanBeRestartedInTurn` |
| [313](313-cut-off-starting-twin.md) | E | A machine that was cut off while its replica was starting deposes its successor when it is back in touch | a developer of the ledger | **open** | `TestAReplicaThatWasCutOffWhileStartingDoesNotDeposeItsSuccessor` |
| [320](320-unfunded-lock-fills-a-smaller-connector.md) | E | With no money of its own, a wallet locks more than a quarter of a small connector's account, by way of a large one | a developer of the connector | fixed | `TestAWalletWithNoMoneyLocksNoMoreThanAQuarterOfASmallerConnectors` |
| [330](330-own-payment-lost-at-a-late-reload.md) | B | A payment between two customers of one wallet is never offered if that wallet drops its old key just then | a developer of the wallet | fixed | `TestAPaymentBetweenOurCustomersOutlastsOurKeysGrant` |
| [340](340-auto-forgets-atomic-route.md) | B | If every wallet restarts while a connector is down, a payment in `auto` mode goes universal | the threat model's list of what is not defended | fixed | `TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts` |
| [341](341-sent-on-a-dead-link.md) | B | A starved wallet says "signed and sent" of an acceptance that it wrote to links that had ended | a developer of the wallet | fixed | `TestAnAcceptanceIsNotCalledSentOnLinksThatHaveEnded` |
| [342](342-deadline-of-1970.md) | B | An order whose deadline is the first instant of 1970 is paid as if it had none | a developer of the wallet | fixed | `TestAHostileCustomer` |
| [350](350-full-disk-strands-money.md) | D | Any customer can fill a ledger's or a committee's disks, which stops them with their escrows held | the opening review | fixed | `TestALedgerShortOfSpaceRefusesNewWorkAndSettlesWhatItHolds` |
| [351](351-dust-uses-up-a-ration.md) | D | When a committee's disks are at their floor, dust on a ledger can keep that ledger's other verdicts waiting for the operators | a developer of the notary | fixed | `TestDustOnALedgerDoesNotUseUpItsRationAtTheFloor` |
| [352](352-members-crowd-out-hops.md) | E | Ten members that pay themselves dust have most of a connector's universal hops across a ledger refused | a developer of the ledger | **open** | `TestMembersCannotUseUpTheRoomForAConnectorsHops` |
| [353](353-full-disk-hangs-replica.md) | D | A replica whose disk fills during a large checkpoint hangs in silence, instead of stopping with the error | a developer of the ledger | fixed | `TestAStoreWhoseDiskFillsDuringALargeCheckpointCanBeClosed` |
| [360](360-offers-of-another-account.md) | B | `relay offers` says that nothing is waiting for an account that its token cannot see | a tester of the clients | fixed | `TestOffersDoesNotSayThatNothingWaitsForAnAccountThatItCannotSee` |
| [361](361-readmitted-ledger.md) | A | A ledger that is expelled and admitted again is never heard by its wallet or connectors, and a connector loses a payment | a tester of the operator's tools | fixed | `TestWhatWasSentToAPeerWithNoAddressIsReportedLostWhenItHasOne` |
| [362](362-choice-after-going-back.md) | A | A wallet that goes back a release ignores a confirmed "auto-accept off", and signs unasked | a tester of the operator's tools | fixed | `TestAFolderIsMarkedOrRefused` |
| [363](363-restart-storm.md) | A | Connectors that restart together lose money, and a large network does not come back from a power cut | a tester of the promises | fixed | `TestARestartedConnectorDialsOnlyItsOwnLedgersAndThoseThatGreetIt` |
| [364](364-second-restore.md) | A | Following the guide's restore a second time starts the ledger from genesis | a tester of the operator's tools | fixed | `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide` |
| [365](365-stolen-operators-key.md) | C | After the guide's steps for a stolen operator's key, the thief can still issue money | a tester of the operator's tools | fixed | `TestAThiefCannotIssueAfterTheGuidesStepsForAnOperatorsKey` |
| [366](366-accept-says-failed.md) | B | `relay accept` reports a plain failure for an offer that it has signed for, and that is then paid | a tester of the clients | fixed | `TestAcceptDoesNotReportAnOfferThatWasSignedForAsAFailure` |
| [367](367-last-voter-taken-for-dead.md) | E | A distant notary whose votes come last is taken for dead, so its turn fails and verdicts wait | a run of the tests | fixed | `TestAMemberWhoseVotesComeLastIsNotTakenForDead` |
| [368](368-undialable-peer.md) | A | A connector or wallet that cannot be dialled never gets back to its ledgers after a restart, and the connector loses money | a tester of the ledger | fixed | `TestAPeerThatCannotBeDialledIsAnsweredWhenItCalls` |
| [369](369-paid-receiver-said-not-to-have-signed.md) | B | A sender is told that the receiver never signed, though it signed and was paid | a tester of the clients | fixed | `TestStories` |
| [370](370-fifth-key.md) | A | After a notary's fourth key no committee is founded for its next, so replacing two notaries in turn strands money | a tester of the operator's tools | fixed | `TestANotarysFifthKeyGetsASeat` |
| [371](371-link-stays-with-a-hung-peer.md) | D | When a node hangs and is moved to a new address, the others go on writing to the old one | a tester of the operator's tools | fixed | `TestALinkFollowsAPeerThatHasMoved` |
| [372](372-dust-uses-up-a-wallets-ration.md) | E | When a committee's disks are at their floor, one customer's dust can have its wallet's other acceptances ignored | a developer of the notary | fixed | `TestDustDoesNotUseUpAWalletsRationAtTheFloor` |
| [380](380-repeated-order-after-restore.md) | A | An order that is repeated after a ledger's restore makes a connector miss the claims of other payments | a tester of the operator's tools | fixed | `TestAnOrderThatIsRepeatedAfterARestoreCostsNoOtherClaim` |
| [381](381-lost-payment-earned.md) | B | A connector counts a payment that it has lost as earned | a tester of the clients | fixed | `TestAPaymentIsEarnedOnlyOnceItIsClaimed` |
| [382](382-losses-not-logged.md) | E | A connector does not log all its losses | a tester of the clients | fixed | `TestEveryLossOfADowntimeIsReported` |
| [383](383-former-ledger-blocks-draining.md) | D | A connector never drains once a ledger on which it used to trade has left | a tester of the operator's tools | fixed | `TestAConnectorDrainsAfterAFormerLedgerHasLeft` |
| [384](384-loss-left-by-an-earlier-run.md) | E | A connector never logs a loss that an earlier run had no time to look into, if that run traded much afterwards | a developer of the connector | fixed | `TestALossThatAnEarlierRunLeftUnreportedIsReported` |
| [390](390-bill-uncounted-after-a-restore.md) | B | After its ledger is restored from a backup, a bill that is paid says for good that it has received nothing | a tester of the clients | fixed | `TestABillIsCountedAfterTheLedgerIsRestored` |
| [391](391-stream-skips-after-a-restore.md) | B | A stream that is resumed by a cursor from before a restore silently skips later outcomes | a tester of the clients | fixed | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| [392](392-gap-in-acts-after-a-restore.md) | C | A restore leaves a gap in a grant's acts, so that an old disk of the wallet brings a revoked token back | a tester of the clients | fixed | `TestARestoreRevivesNothing` |
| [393](393-restore-resets-choices.md) | B | A restore of the ledger undoes customers' later choices about automatic acceptance | a tester of the clients | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [394](394-batch-from-a-watched-account.md) | E | A batch takes an order from an account that the wallet only watches, and nothing more is ever heard of it | a tester of the clients | fixed | `TestABatchRefusesAnOrderFromAnAccountThatTheWalletOnlyWatches` |
| [395](395-default-accepts-older-offers.md) | B | Turning the wallet's default of `auto_accept` on accepts older offers at the next start | a tester of the clients | fixed | `TestARestartDoesNotAcceptAnOfferFromBeforeTheDefaultWasTurnedOn` |
| [396](396-refused-accept-keeps-its-room.md) | E | An accept that is refused keeps its room in a bill | a tester of the clients | fixed | `TestAnAcceptKeepsItsRoomInABillOnlyIfItMayHaveBeenSigned` |
| [397](397-repeat-with-other-limits.md) | E | `relay pay` takes a key with another `--mode` or a lower `--max-cost` for the same order, and says "Paid" | a tester of the clients | fixed | `TestCommandsForPeople` |
| [398](398-restore-with-no-witness.md) | B | If the wallet loses its disk when its ledger is restored, a stream resumed by an older cursor still skips outcomes | a tester of the clients | fixed | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| [400](400-two-changes-at-once.md) | C | Of two changes of key that overlap, one is lost, even if it is a revocation | a tester of the operator's tools | fixed | `TestTwoThievesKeysThatAreRevokedAtOnceBothStayRevoked` |
| [401](401-entry-from-an-old-copy.md) | C | An entry that is signed from a backup brings a stolen key back, or its own revocation is ignored | a tester of the operator's tools | fixed | `TestNoEntryFromAnOldCopyBringsARevokedKeyBack` |
| [402](402-forged-entry-signed.md) | C | Revoking a replica's key signs an entry that its thief has forged, and so can give the thief the mint | a developer of the directory | fixed | `TestRevokingAKeySignsNothingThatItsThiefWrote` |
| [403](403-edit-dropped.md) | E | An operator's edit of an entry is dropped without a word | a tester of the operator's tools | fixed | `TestAnEditIsSignedOrRefusedButNeverDropped` |
| [404](404-successor-with-a-used-serial.md) | E | A machine that is replaced from a backup gets a serial that is already used, and never joins | a tester of the operator's tools | fixed | `TestAMachineThatWasReplacedFromABackupJoinsByTheGuide` |
| [405](405-rival-entries.md) | C | A revocation does not spread to nodes that hold a rival entry with its serial | a developer of the directory | fixed | `TestARevocationSpreadsPastARivalWithItsSerial` |
| [406](406-second-outage-delays-revocation.md) | C | Thousands of large two-faced firms delay a revocation across a link that has ended twice in three minutes | a developer of the directory | fixed | `TestASecondNewLinkSoonAfterCarriesEveryEntryToo` |
| [407](407-limits-capped-at-one-payment.md) | E | On a ledger with many decimal places, one large payment fills a connector's limits | a developer of the connector | fixed | `TestSharesArePercentagesOfMoreThanOnePaymentCanMove` |
| [410](410-all-members-halted.md) | A | If a bug in the consensus engine halts all of a committee's members, it no longer certifies the verdicts that it has filed | a review of the known gaps | fixed | `TestACommitteeWhoseMembersHaveAllHaltedCanSettleItsPayments` |
| [411](411-bars-used-up.md) | E | Hostile wallets can use up a ledger's bars, so that others' stalled payments stay locked until their deadlines | a review of the known gaps | fixed | `TestWalletsShareTheLedgersBars` |
| [412](412-congestion-unnoticed.md) | E | Wallets go on admitting payments into a congested network, until most miss their deadlines | a review of the known gaps | fixed | `TestACongestedNetworkKeepsThoseLetInPrompt` |
| [413](413-connection-flood.md) | E | A stranger's tens of thousands of connections a second delay a wallet's other new connections by seconds | a review of the known gaps | **open** | `TestTensOfThousandsOfNewConnectionsDelayNobodyElses` |
| [414](414-flood-on-two-cores.md) | E | When notaries share too few cores, a flood of made-up payments makes refunds seconds late | a review of the known gaps | **open** | `TestMadeUpPaymentsDelayNobodyOnTwoCores` |
| [415](415-dust-delays-list-of-offers.md) | E | Dust from a dozen accounts at six wallets delays a merchant that lists its offers | a review of the known gaps | **open** | `TestDustFromSixWalletsDoesNotDelayAMerchantThatListsItsOffers` |
| [417](417-room-for-votes.md) | E | A dozen hostile wallets can keep a notary from voting for others' payments, which then take the slow path | a review of the known gaps | fixed | `TestWalletsThatTellOneMemberDoNotKeepItsVoteFromOthers` |
| [418](418-receiver-frames-connector.md) | E | A receiver's wallet that stalls has an honest connector charged for the delay, and passed over for other ledgers too | a review of the known gaps | fixed | `TestAReceiverThatStallsCostsAConnectorNoPaymentsElsewhere` |
| [419](419-later-connector-spoils-consent.md) | E | A connector that stalls one prompt payment costs two honest wallets their standing consent at the connector before it | a review of the known gaps | fixed | `TestALaterConnectorCannotSpoilACorridorsStandingConsent` |
| [420](420-endless-new-accounts.md) | E | A griefer with endless new accounts can shut a corridor to new customers' payments that wait for their receiver | a review of the known gaps | **open** | `TestAGriefersNewAccountsLeaveRoomForAPaymentThatWaitsForItsReceiver` |
| [430](430-lone-poll-too-short.md) | A | A lone replica believes its machine's wrong clock on its own wallet's word, before distant connectors can answer | a tester of the ledger | fixed | `TestALoneReplicaHearsItsConnectorBeforeItBelievesItsWallet` |
| [431](431-one-slow-caller.md) | D | One connector whose clock is two minutes slow keeps a lone replica from serving after a restart | a tester of the ledger | fixed | `TestALoneReplicaWaitsOnlyForThePartOfALeapThatItsCallersDispute` |
| [432](432-only-connector-far-behind.md) | D | If a lone replica's only connector has a clock that is hours behind, a restart after a long idle time waits a sixtieth of that | a tester of the ledger | fixed | `TestALoneReplicaIsNotHeldUpByItsOnlyConnectorsClock` |
| [433](433-frozen-pair-and-empty-third.md) | A | Two frozen replicas take the word of an empty third disk that they were not replaced, and serve without a confirmed transfer | a tester of the ledger | fixed | `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger` |
| [434](434-damaged-founders.md) | D | One bad bit in a replica's `founders`, with a power cut, stops all three replicas | a tester of the ledger | fixed | `TestDamageToOneReplicasFoundersDoesNotStopTheLedger` |
| [435](435-upgraded-without-founders.md) | A | After an upgrade, all but one replica lack founders until they restart again, so the ledger neither salvages a log nor notices a majority of new disks | a tester of the ledger | fixed | `TestMarkerFilesBecomeASuperblock` |
| [436](436-log-of-unknown-history.md) | D | If a replica's superblock is wholly destroyed in a power cut, and its log has no entry to compare, the ledger waits for an operator | a developer of the ledger | fixed | `TestALedgerOutlastsALogThatNothingTiesToItsHistory` |
| [437](437-distant-rivals.md) | E | Between replicas that are 400 ms apart, one election in thirty takes up to twice as long as the documents say | a run of the tests with more seeds | fixed | `TestDistantRivalsDoNotBothMakeWay` |
| [438](438-five-replicas-one-down.md) | E | With one replica of five down, restarts of two others stop the ledger, however far apart they are | a tester of the ledger | fixed | `TestFiveReplicasOutlastRestartsInTurnWhileOneIsDown` |
| [440](440-one-short-disk-stops-a-ledger.md) | D | One replica's short disk stops the whole ledger's payments | a tester of the promises | fixed | `TestALedgerTakesNewWorkWhileAMajorityIsUpAndHasSpace` |
| [441](441-short-disk-blames-connector.md) | B | When a ledger is short of space, senders blame the honest connector | a tester of the ledger | fixed | `TestAConnectorIsNotBlamedForALedgerThatHasNoSpace` |
| [442](442-error-for-space-uses-key.md) | E | An order that gets only the error `disk_full` can use up its key | a tester of the ledger | fixed | `TestAnOrderThatGetsAnErrorForSpaceDoesNotUseUpItsKey` |
| [443](443-floor-holds-up-held-payments.md) | E | A ledger that is short of space keeps a held payment from being offered, and a refunded order from ending | a review of the fix of bug 350 | fixed | `TestALedgerAtItsFloorTakesWhatAHeldPaymentNeeds` |
| [444](444-one-customer-uses-up-the-space.md) | D | One customer's dust can use up a ledger's disks, and everybody's new work is then refused | a review of the fix of bug 350 | fixed | `TestOneCustomersDustLeavesSpaceForTheOthers` |
| [445](445-rebuilds-starve-a-slow-node.md) | D | With a very large directory, a node that is short of CPU does little but rebuild it | a test that failed on a busy machine | fixed | `TestALargeDirectoryIsRebuiltAsideAndPaysForItsTime` |
| [450](450-cursor-passes-untold-outcomes.md) | B | A stream's cursor passes outcomes that it has not told, so a client that resumes never hears of them | a tester of the clients | fixed | `TestNoEventsCursorPassesAChangeThatIsYetToBeTold` |
| [451](451-thief-plants-a-record.md) | C | A thief that left a record before its key was revoked can pay in another's name afterwards | a tester of the clients | fixed | `TestARecordThatIsOlderThanItsEscrowProvesNothing` |
| [452](452-statement-after-time-set-back.md) | B | After a ledger's time is put back, a statement with an end date leaves out payments | a tester of the ledger | fixed | `TestAStatementIsWholeAfterTheLedgersTimeIsPutBack` |
| [453](453-starved-blackout.md) | B | On a machine far too small, escrows settle late after a power cut, and a receiver that answers at once can be too late | a tester of the promises | **open** | `TestEscrowsSettleSoonAfterAPowerCut` |
| [454](454-starved-automatic-receiver.md) | B | A starved wallet comes too late to some payments that it would accept automatically, and they are refunded | a tester of the promises | **open** | `TestAStarvedWalletPutsAutomaticAcceptancesAheadOfOrders` |
| [455](455-successor-unheard.md) | A | A hung node's successor on another machine gets no answers, and a connector loses money | a tester of the fix of bug 368 | fixed | `TestASuccessorsCallEndsTheLinkThatWeDialledToAHungProcess` |
| [456](456-operators-command-bears-out-a-clock.md) | A | An operator's command makes a lone replica believe its machine's wrong clock, and a connector loses money | a tester of the fix of bug 430 | fixed | `TestAnOperatorsCommandDoesNotBearOutALoneReplicasBadClock` |
| [457](457-lost-disk-and-a-pause.md) | D | If one replica has lost its disk and both others pause for 2 s, the ledger waits for an operator | a tester of the fix of bug 433 | fixed | `TestALedgerOutlivesALostDiskAndAPauseOfTheOthers` |
| [458](458-name-of-a-hung-peer-moves.md) | A | Callers stay linked to a hung node whose host name now leads to its successor, and a standby misses its claim | a tester of the fix of bug 455 | fixed | `TestALinkToASilentPeerEndsOnceItsNameLeadsElsewhere` |
| [459](459-name-moved-early.md) | A | A good link is ended for good if its peer's name is pointed at a machine where nothing runs yet | a tester of the fix of bug 458 | fixed | `TestALinkToASilentPeerEndsOnceItsNameLeadsElsewhere` |
| [460](460-upgrade-rewrites-history-after-a-theft.md) | B | The upgrade rewrites a receiver's history if a wallet's key was ever reported stolen | a tester of the clients | fixed | `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` |
| [461](461-own-payment-lost-for-named-accounts.md) | B | Bug 330 was fixed only for numbered accounts | a tester of the clients | fixed | `TestAPaymentBetweenOurCustomersOutlastsOurKeysGrant` |
| [462](462-saved-listing-under-an-old-key.md) | B | Bug 340 comes back if the connector changed its key just before the outage | a tester of the clients | fixed | `TestASavedListingOutlastsAChangeOfKey` |
| [463](463-dearer-connector-for-good.md) | E | A wallet pays a dearer connector for good, because a committee is already running for it | a tester of the promises | fixed | `TestStories` |
| [464](464-record-makes-offer-stale.md) | B | A busy wallet never shows an offer that was held up only by its own record | a tester of the clients | fixed | `TestTheWaitForItsRecordDoesNotMakeAnOfferStale` |
| [470](470-two-short-links-delay-revocation.md) | C | Thousands of large two-faced firms delay a revocation if two links in a row end while it is being offered | a developer of the directory | fixed | `TestALinkThatFollowsTwoShortOnesCarriesEveryChange` |
| [480](480-claim-for-a-lost-escrow.md) | A | A connector that runs on through a ledger's restore closes its pair, and misses other payments' claims | a tester of the fixes | fixed | `TestAForwardsClaimNamesItsPayment` |
| [481](481-lost-choice-waits-for-use.md) | B | A choice that a restore has lost is saved again only when its account is next used | a tester of the fixes | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [482](482-choice-after-two-restores.md) | B | Restoring an older backup and then a newer one undoes a customer's choice | a tester of the fixes | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [483](483-default-and-offers-with-no-record.md) | B | Turning the default of `auto_accept` on accepts older offers that have no record | a tester of the fixes | fixed | `TestTheDefaultDoesNotCoverAnOlderOfferThatHasNoRecord` |
| [484](484-light-room-grows.md) | E | The room for light payments takes a corridor past its limit, and further at each restart | a tester of the fixes | fixed | `TestARestartMakesNoMoreRoomForLightPayments` |
| [485](485-paid-receiver-and-a-silent-ledger.md) | B | A ledger's outage is blamed on a connector, or is told to the sender as if the receiver had not signed | a tester of the fixes | fixed | `TestStories` |
| [486](486-drain-with-a-pair-that-left.md) | D | A connector never drains while its file has a pair with a ledger that has left | a tester of the fixes | fixed | `TestADrainingConnectorIsReadyWithoutALedgerThatHasLeft` |
| [490](490-mended-fork-keeps-lost-key.md) | C | Mending a fork drops a machine's replacement, and leaves its thief's key good | a tester of the operator's tools | fixed | `TestMendingAForkKeepsTheSuccessorOfALostMachine` |
| [491](491-edit-from-an-older-backup.md) | E | An edit that is signed from a backup two entries old is ignored, and every command succeeds | a tester of the operator's tools | fixed | `TestAReloadFailsIfAnEditWasSignedFromAnOlderBackup` |
| [492](492-old-revocations-push-out-new.md) | E | Joining an old copy of an entry pushes out later revocations | a tester of the operator's tools | fixed | `TestJoiningAnOldCopyPushesOutNoLaterRevocation` |
| [493](493-ration-forgotten.md) | D | A pause of the notaries, or a new leader, lets dust use up a ledger's ration | a tester of the ledger | fixed | `TestARationOutlastsAPauseOfTheNotariesAndAChangeOfLeader` |
| [494](494-ration-unknown-after-a-restart.md) | D | A replica that leads before it has heard of a ration lets dust use that up | a developer of the ledger | fixed | `TestALoneReplicaKeepsToItsRationAfterARestart` |
| [500](500-standby-has-no-say.md) | A | A standby has no say on a lone replica's clock, so a connector that is down for a minute loses money | a tester of the fix of bug 456 | fixed | `TestALoneReplicaHearsAStandbyInPlaceOfItsConnector` |
| [501](501-third-lost-its-incarnations.md) | A | Two frozen replicas believe a third that has lost only its incarnations, and a confirmed transfer is lost | a tester of the fix of bug 433 | fixed | `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger` |
| [502](502-second-upgrade-stops.md) | D | An upgrade that is undone, and made again after a disk was replaced, stops the ledger | a tester of the ledger | fixed | `TestAFolderIsMarkedOrRefused` |
| [503](503-second-upgrade-without-founders.md) | A | After an upgrade that was undone and made again, a new disk lacks founders until it restarts | a tester of the ledger | fixed | `TestAFolderIsMarkedOrRefused` |
| [510](510-repeat-after-restore-blames-connector.md) | B | A universal order that is repeated after a restore, while its old offer is open, is blamed on the honest connector | a tester of the fixes | fixed | `TestAConnectorIsNotBlamedForAnOrderThatIsRepeatedAfterARestore` |
| [511](511-limit-after-restore-and-old-disk.md) | B | After a restore of the ledger and an old disk of the wallet, a grant can spend more than its limit | a tester of the fixes | fixed | `TestALimitOutlivesARestoreAndAnOldDisk` |
| [512](512-outage-until-the-expiry.md) | B | A connector that misses its claim because a ledger is down until about the expiry is blamed for it | a review of the known gaps | fixed | `TestAConnectorIsNotBlamedForAnOutageThatEndsAtTheExpiry` |
| [513](513-new-leader-forgets-refused-void.md) | B | If a ledger's shortage of space ends and its leader changes before the wallet looks, an honest connector is blamed | a review of the known gaps | fixed | `TestANewLeaderShowsThatItCannotKnowWhatAConnectorWasRefused` |
| [514](514-five-wallets-take-every-seat.md) | E | Five hostile wallets can take all of a notary's seats for good, so that it joins no new committee until its operator raises the limit | a review of the known gaps | fixed | `TestFiveWalletsCannotTakeAllOfANotarysSeatsForGood` |
| [515](515-never-paid-wallet-believes-forgery.md) | B | A wallet that has never been paid, and has lost its disk, lists a forgery made with its stolen key as a payment | a review of the known gaps | fixed | `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk` |
| [516](516-rollback-and-theft-rewrite-history.md) | B | Payments that were received during a rollback change in history at the next upgrade, if a theft of a key that covers them was reported | a review of the known gaps | fixed | `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` |
| [517](517-old-note-after-time-put-back.md) | B | An old disk of the wallet can undo a customer's choice about `auto-accept`, after a restore that also put the ledger's time back | a review of the known gaps | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [518](518-old-note-of-the-default.md) | B | With an old disk, turning the default of `auto_accept` back on accepts an older offer that has no record | a review of the known gaps | fixed | `TestAnOldDiskDoesNotHaveTheDefaultCoverAnOfferThatHasNoRecord` |
| [519](519-own-payment-with-lost-key.md) | B | A payment between one wallet's customers is missing from the receiver's history, if it has no record and its key has left the key file | a tester of the clients | fixed | `TestAnUnrecordedPaymentBetweenOurCustomersIsListedThoughItsKeyIsLost` |
| [520](520-paid-receivers-ledger-down.md) | B | If a paid receiver's ledger is down until after the refund, the sender gets `deadline_passed`, as if nobody had signed | a review of the known gaps | fixed | `TestAPaidReceiverWhoseLedgerIsDownIsNotSaidToHaveMissedTheDeadline` |
| [521](521-mark-older-than-escrow.md) | C | A thief that left a mark before its key was revoked can have an offer shown under a committee that the wallet does not trust | a review of the known gaps | fixed | `TestAMarkThatIsOlderThanItsEscrowProvesNothing` |
| [530](530-replaced-majority-reuses-cursors.md) | B | After a majority of replicas are replaced and changes are lost, a wallet that is not restarted on its own disk omits new outcomes | a tester of the fix of bug 398 | fixed | `TestOneBackupMayBeRestoredTwice` |
| [550](550-restart-refunds-automatic-payments.md) | E | A wallet's restart refunds payments to accounts that accept automatically | a tester of the fixes | fixed | `TestTheDefaultCoversAnOfferThatCameDuringARestart` |
| [551](551-default-off-and-nowhere-to-write.md) | B | An old disk has the default of `auto_accept` accept an unanswered offer, if the wallet could write nothing on its ledger while the default was off | a tester of the fixes | fixed | `TestAnOldDiskAcceptsNoUnansweredOfferThoughTheWalletCouldWriteNothing` |
| [552](552-restore-loses-choice-to-accept.md) | B | A plain restore loses a confirmed choice to accept automatically | a tester of the fixes | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [553](553-lost-choices-hold-up-the-start.md) | E | After a restore, one customer's lost choices keep the whole wallet from starting | a tester of the fixes | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [554](554-note-and-choice-never-seen-together.md) | B | After a restore that put the ledger's time back, an old disk of the wallet can still undo a choice about `auto-accept` that it cannot place | a tester of the fixes | fixed | `TestNoWithdrawnChoiceComesBackToLifeInANewEra` |
| [555](555-unopened-account-stops-mending.md) | B | After a restore, a grant on an account that the backup lacks stops the mending of all later grants | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [556](556-revoked-grants-quote-paid-twice.md) | B | After a restore and an old disk, a quote is paid twice if the grant that paid it was revoked | a tester of the fixes | fixed | `TestAQuoteIsPaidOnceThoughItsGrantWasRevokedBeforeARestore` |
| [557](557-rotated-token-after-two-restores.md) | B | After two restores, an old disk with many acts brings a rotated token back | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [558](558-upgrade-counts-shared-payment-twice.md) | B | The upgrade counts a payment twice against a grant that lost a race for its quote | a tester of the fixes | fixed | `TestWhatOnlyTheLedgerKnowsOfOpenPaymentsStands` |
| [559](559-late-payment-in-wrong-period.md) | B | A payment that is found after a restore is charged to the present period, though it was made in an earlier one | a tester of the fixes | fixed | `TestAPaymentThatIsFoundLateCountsInItsOwnPeriod` |
| [560](560-restore-after-time-set-back.md) | B | A second restore gives the same cursors out again, if the time in the backup is ahead | a developer of the ledger | fixed | `TestASecondRestoreSkipsFurtherThoughTheLogsTimeIsAhead` |
| [561](561-restore-by-a-wrong-clock.md) | B | After a restore by a clock that was ahead, a restore of an older backup does not skip the lost cursors | a developer of the ledger | fixed | `TestARestoreSkipsWhatFollowedARestoreByAWrongClock` |
| [562](562-running-connector-after-a-restore.md) | A | A connector that runs on through a ledger's restore does not claim what the restore has put back in escrow | a developer of the ledger | fixed | `TestAClaimThatARestoreHasLostIsMadeAgain` |
| [570](570-halted-committee-decides-nothing.md) | A | If a committee loses its log, to a bug in the consensus engine or with too many of its stores, its undecided payments stay locked | the developer of the fix of bug 410 | fixed | `TestACommitteeWhoseMembersHaveAllHaltedCanDecideWhatItHadNotFiled` |
| [580](580-stranger-taken-for-successor.md) | A | Any program that listens where a silent peer's name now leads is taken for its successor | a reader of the fix of bug 459 | fixed | `TestAnotherProgramOnThePortIsNotTakenForTheSuccessor` |
| [581](581-dead-address-hides-successor.md) | A | One address of a name that never answers hides the peer at the next | a reader of the fix of bug 459 | fixed | `TestAnAddressThatNeverAnswersDoesNotHideTheSuccessorsOwn` |
| [582](582-answer-during-probe.md) | E | A peer that answers while its name is being looked up still loses its link | a reader of the fix of bug 459 | fixed | `TestAPeerThatAnswersWhileItsNameIsLookedUpKeepsItsLink` |
| [583](583-confirmed-and-forgotten.md) | C | Thousands of large two-faced firms delay a revocation to a node that has had it and lost it, just after several outages | a developer of the directory | fixed | `TestARevocationCrossesAgainToAPeerThatHasForgottenIt` |
| [584](584-mending-trusts-clocks.md) | C | Mending a fork goes by two clocks, and can keep the lost machine's key and revoke its successor's | a reader of the fix of bug 490 | fixed | `TestMendingLeavesNoLostKeyGoodWhateverTheClocksAndWhicheverCopySigns` |
| [585](585-two-replacements-look-like-one.md) | C | Two copies that have each replaced a node show no fork, so a lost key stays listed | a search of short histories with three copies of the offline keys | fixed | `TestMendingLeavesNoLostKeyGoodWhateverTheClocksAndWhicheverCopySigns` |
| [586](586-long-consents-lengthen-rounds.md) | E | On a crowded machine, dust with long consents lengthens a wallet's rounds until other customers' offers are never shown | a tester of the clients | fixed | `TestARoundTakesOnlyAFewLongConsents` |
| [587](587-stall-beyond-the-next-hop.md) | E | A connector that stalls two hops further on costs two honest wallets their standing consent by that way | a developer of the connector | **open** | `TestAConnectorBeyondTheNextHopCannotSpoilStandingConsent` |
| [600](600-ready-wallet-omits-offers.md) | B | A restarted wallet that says it is ready lists only some of its open offers | a tester of the clients | fixed | `TestARestartedWalletListsAllItsOffersOrWaits` |
| [601](601-cut-statement-passes-for-whole.md) | B | Over HTTP/1.0, a statement that is cut short passes for the whole | a tester of the clients | fixed | `TestAStatementOverHTTP10SaysHowLongItIs` |
| [602](602-statuses-at-once.md) | B | Several `relay status` commands at once call healthy replicas down | a tester of the clients | fixed | `TestStatusesAtOnceCallNoHealthyReplicaDown` |
| [603](603-transfer-to-itself.md) | B | A transfer from an account to itself is listed as a credit with no debit | a tester of the clients | fixed | `TestATransferToItsOwnAccountIsADebitAndACredit` |
| [604](604-refused-payment-spends-grant.md) | E | An Open Payments request that is refused as `quote_used` still uses up its grant's limit | a tester of the clients | fixed | `TestAGrantThatIsRefusedAQuoteSpendsNothing` |
| [605](605-no-heartbeat-in-debt.md) | E | A customer's stream has no heartbeat while its token is in debt | a tester of the clients | fixed | `TestAStreamHasAHeartbeatWhileItsTokenIsInDebt` |
| [606](606-margin-in-nanoseconds.md) | E | A `downtime` or a bound that is no whole number of microseconds fails every universal payment | a tester of the clients | fixed | `TestAMarginIsNotShortenedByBeingAddedToAnInstant` |
| [607](607-check-passes-bad-folder.md) | E | `relay check` passes a `data` path or a `listen` address with which the node cannot start | a tester of the clients | fixed | `TestCheckRefusesAFolderOrAnAddressThatAStartCannotHave` |
| [608](608-linked-key-file.md) | E | `relay keys change` replaces a link to a key file, so the file itself never gets the new key | a tester of the clients | fixed | `TestChangingAKeyFollowsALinkToItsFile` |
| [609](609-lengths-in-characters.md) | E | The API's document bounds `key` and `memo` in characters, and the wallet counts bytes | a tester of the clients | fixed | `TestTheWalletTakesTheLongestTextThatTheDocumentAllows` |
| [610](610-upgrade-renames-offers-webhook.md) | E | After an upgrade, an open offer's webhook comes again under a new ID | a tester of the clients | fixed | `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk` |
| [611](611-pin-again.md) | E | Running `relay directory pin` again drops firms that have left, so their old receipts no longer verify | a tester of the clients | fixed | `TestPinningAgainKeepsWhatOldReceiptsNeed` |
| [612](612-double-click-on-consent.md) | E | A double click on the consent page loses the redirect | a tester of the clients | fixed | `TestADoubleClickOnTheConsentPageStillRedirects` |
| [613](613-adds-through-a-link.md) | E | Two `relay directory add` at once lose an entry if one names the file through a link | a tester of the clients | fixed | `TestAnAddThroughALinkWaitsForItsTurnAtTheTarget` |
| [614](614-check-and-the-services-folder.md) | E | `relay check` refuses a data folder that systemd has yet to make, and passes one that cannot be written | a tester of the clients | fixed | `TestCheckJudgesADataFolderAsTheServiceWillFindIt` |
| [615](615-pin-replaces-a-ledger-in-silence.md) | E | Pinning again replaces a ledger's identity with no warning | a tester of the clients | fixed | `TestPinningAgainWarnsOfALedgerWithAnotherIdentity` |
| [616](616-first-offers-renamed-after-a-lost-disk.md) | E | A ledger's first offers change their webhook IDs after a lost disk | a tester of the clients | fixed | `TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk` |
| [617](617-dust-holds-everybodys-list.md) | E | After a restart, dust to one customer holds up every customer's list of offers | a tester of the clients | fixed | `TestACustomersListWaitsOnlyForItsOwnEscrows` |
| [618](618-kill-charges-both-grants.md) | E | After a kill, a quote counts against the grant that is refused it | a tester of the clients | fixed | `TestAGrantThatIsRefusedAQuoteAfterAKillSpendsNothing` |
| [619](619-old-disk-charges-both-grants.md) | E | A quote counts against two grants if an act for it outlives the wallet's disk | a developer of the wallet | fixed | `TestAGrantThatIsRefusedAQuoteOnAnOldDiskSpendsNothing` |
| [620](620-notaries-begin-their-log-again.md) | A | Bad bits in old pages make a committee discard its stores in turn, begin its log again, and contradict a verdict | a tester of the core | fixed | `TestMembersThatHaveLostTheLogDoNotBeginItAgain` |
| [621](621-unready-after-two-keys.md) | E | After two members' keys are replaced, a notary that restarts is unready for two hours | a tester of the core | fixed | `TestAMemberDoesNotWaitForACommitteeThatHasLostTwoKeys` |
| [622](622-loss-on-a-forgotten-ledger.md) | E | A connector that starts without its disk and without a pair never logs that pair's losses | a tester of the core | fixed | `TestALossOnALedgerThatItHasForgottenIsReported` |
| [623](623-loss-on-a-silent-forgotten-ledger.md) | E | A connector never logs a loss on a ledger that it has forgotten, if that ledger is silent until its next restart | a developer of the connector | fixed | `TestALossOnAForgottenLedgerThatWasSilentIsReported` |
| [624](624-damaged-page-strands-an-escrow.md) | A | One bad bit in a notary's old page, with another member down, leaves an escrow locked | a tester of the fix of bug 620 | fixed | `TestADamagedPageIsFetchedAgain` |
| [625](625-restore-gives-up-on-short-pieces.md) | A | A snapshot is never whole if its sources have many damaged pages | a tester of the fix of bug 620, by reading | fixed | `TestARestoreGoesOnWhileShortPiecesBringPages` |
| [626](626-late-founder-counts-as-lost.md) | A | A member that was killed during the founding counts as a lost disk, so one real lost disk stops the committee | a tester of the fix of bug 620 | fixed | `TestAMemberThatWasDownSinceTheFoundingHasLostNothing` |
| [627](627-ready-on-an-old-directory.md) | A | A wiped notary with an old directory file says that it is ready too soon, and replacing disks in turn then stops the committee for good | a tester of the fix of bug 621 | fixed | `TestOnlyAnExpulsionShowsThatAMemberHasLeft` |
| [628](628-ready-before-any-directory.md) | A | A wiped notary whose directory file lists none of its committee can say that it is ready before it has heard of them | a developer of the notary | fixed | `TestAWipedNotaryWhoseFileListsNoOtherIsNotReady` |
| [630](630-third-ledger-stalls-resumed-payments.md) | E | While a third ledger is down or lies, a restarted connector drops payments between two healthy ledgers, and is blamed | a tester of the promises | fixed | `TestAThirdLedgerCannotKeepAnOlderEscrowFromBeingForwarded` |
| [640](640-gap-under-a-running-wallet.md) | B | A ledger that goes back under a running wallet leaves a gap in a grant's acts, and an old disk then misses a revocation | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [641](641-named-accounts-leave-no-mark.md) | B | A wallet whose named accounts nobody has used, or whose ledger was full at its start, still believes a forgery after losing its disk | a tester of the fixes | fixed | `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk` |
| [642](642-ledger-and-disk-back-together.md) | B | If the ledger and the wallet's disk both go back, a grant's later payments and its revocation are forgotten | a tester of the fixes | fixed | `TestARevocationOutlivesTheLedgerAndTheDiskGoingBackTogether` |
| [643](643-rollback-goes-unnoticed.md) | B | A wallet does not notice a rollback that its data folder shows, so a theft's report changes history | a tester of the fixes | fixed | `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` |
| [644](644-rollback-covers-all-history.md) | B | The file `rolled-back` in a folder with no `seen.json` has the wallet believe every forgery in its history | a tester of the fixes | fixed | `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` |
| [646](646-no-mark-and-a-lost-disk.md) | B | A wallet that has left no record on its ledger, and has lost its disk, lists a forgery made with its stolen key as a payment | a tester of the fixes | fixed | `TestAWalletThatBeganOnAnEmptyLedgerBelievesNoForgeryAfterLosingItsDisk` |
| [647](647-untold-rollback-in-another-folder.md) | B | Payments that were received during a rollback change in history after a theft, if the wallet's folder does not show the rollback | a tester of the fixes | fixed | `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` |
| [648](648-quotes-stall-after-a-restart.md) | E | After a restart, the quotes of an account with many grants stall and time out | a tester of the fixes | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [650](650-standby-remembers-a-lost-escrow.md) | A | After a restore, a standby takes a new escrow for the lost one that had its ID, and does not claim | a tester of the ledger | fixed | `TestAStandbyClaimsAnEscrowThatHasALostOnesID` |
| [651](651-standby-unlisted-pair-after-restore.md) | A | After a restore, a standby does not claim again on a pair that its file lacks | a tester of the ledger | fixed | `TestAStandbyClaimsAgainOnAPairThatItsFileLacks` |
| [652](652-prepare-for-a-lost-escrow.md) | A | A connector pays out for an escrow that it has seen a restore lose | a tester of the ledger | fixed | `TestAWaitingPrepareIsNotSentForAnEscrowThatIsGone` |
| [653](653-second-restore-unnoticed.md) | A | A connector does not notice a second restore within 17 seconds of the first | a tester of the ledger | fixed | `TestAClaimThatARestoreHasLostIsMadeAgain` |
| [654](654-lost-atomic-escrow-keeps-from-draining.md) | E | A connector can never drain once a restore has lost an atomic escrow that it paid out for | a tester of the ledger | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [655](655-earnings-count-twice.md) | B | A payment counts twice in the earnings when its ledger is read again | a tester of the ledger | fixed | `TestAPaymentIsBookedOnceThoughItsLedgerIsReadAgain` |
| [656](656-second-reading-has-no-room.md) | A | A ledger that is read again may find its room used up, and then misses claims | a tester of the ledger | fixed | `TestAClaimIsMadeAgainThoughTheFirstReadingFilledItsRoom` |
| [657](657-given-up-forward-redone.md) | C | A ledger that lies and then goes back crashes a connector | a tester of the connector | fixed | `TestAForwardThatWasGivenUpIsNotRedone` |
| [658](658-false-write-offs.md) | B | After a true vouch, a connector writes off escrows that paid it | a tester of the connector | fixed | `TestRestoreSeeds` |
| [659](659-restarts-use-up-setbacks.md) | A | Plain restarts use up a ledger's setbacks, and a real restore is then put off until a claim is too late | a tester of the connector | fixed | `TestAClaimThatARestoreHasLostIsMadeAgain` |
| [660](660-old-and-corrupt-third.md) | A | Two frozen replicas take the word of a third disk that is both old and corrupt, and serve without a confirmed transfer | a tester of the ledger | fixed | `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger` |
| [661](661-disputed-leap.md) | A | A lone replica believes a leap of ten minutes after ten seconds, though the payee disputes it, and the connector loses money | a tester of the fix of bug 500 | fixed | `TestALeapThatLastsCutsShortNoEscrowWhosePayeeDisputesIt` |
| [662](662-tail-of-a-former-leader.md) | B | After a majority of replicas are replaced, a stream misses outcomes from the tail of the survivor's log if its cursor is one that the tail has too | a tester of the fix of bug 530 | fixed | `TestAStreamGetsThroughATailAnEventAtATime` |
| [663](663-skip-waits-for-the-last-release.md) | B | A leader puts off its skip for a replica of the last release, which can read it | a tester of the fix of bug 530 | fixed | `TestOneBackupMayBeRestoredTwice` |
| [664](664-no-skip-beside-an-earlier-release.md) | B | If replicas of an earlier release cannot be done without after disks are lost, lost cursors are given out again | a tester of the fix of bug 530 | fixed | `TestAFalseVouchIsExposedByAHead` |
| [665](665-cursor-of-another-history.md) | B | A stream that is resumed by a cursor far beyond the ledger's is accepted, and tells of nothing that has ended | a tester of the ledger | fixed | `TestAStreamResumedByACursorBeyondTheLedgersMissesNothing` |
| [666](666-streams-stall-after-a-skip.md) | B | After any skip, resumed streams make no progress, open ones miss offers, and one customer can stall the rest | a tester of the fixes of bugs 662 and 665 | fixed | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| [667](667-wrong-cursor-inside-a-skip.md) | B | A stream that is resumed by a cursor of another history misses outcomes, once the ledger has skipped over that cursor | the developer of the fix of bug 665 | fixed | `TestAStreamResumedByAWrongCursorThatWasSkippedMissesNothing` |
| [668](668-leap-under-a-minute.md) | A | A lone replica believes a leap of under a minute at once, and the connector loses money | a tester of the fix of bug 661 | fixed | `TestALeapOfUnderAMinuteCutsShortNoEscrow` |
| [670](670-other-node-ends-dispute.md) | C | Revoking another node's keys ends a dispute, and leaves a thief's key listed | a tester of the fixes | fixed | `TestRevokingAnotherNodesKeysDuringADisputeLeavesNoLostKeyListed` |
| [671](671-second-replacement-unseen.md) | C | A second replacement of one key is taken by `directory add` and `admin reload` without a word | a tester of the fixes | fixed | `TestASecondReplacementOfOneKeyIsRefusedUntilItIsMended` |
| [672](672-name-with-both-addresses.md) | A | A name that lists both a hung machine and its successor is never followed | a tester of the fixes | fixed | `TestANameThatListsAHungPeerAndItsSuccessorIsFollowed` |
| [673](673-paused-replicas-show-no-break.md) | B | A ledger whose replicas were all paused shows no break, so an honest connector is blamed | a tester of the fixes | fixed | `TestAPauseOfEveryReplicaIsABreakUntilItsEnd` |
| [674](674-reset-links-show-no-break.md) | B | A ledger whose links have all been reset shows no break, so an honest connector is blamed | a tester of the fixes | fixed | `TestALedgerWhoseLinksHaveAllEndedShowsABreak` |
| [675](675-straggler-clears-charge.md) | E | A slow payment that was under way clears its connector's charge | a tester of the fixes | fixed | `TestPaymentsThatWereUnderWayDoNotClearAChargeUnlessTheyArePrompt` |
| [676](676-restarted-connector-not-shown-spent.md) | B | After a restore, a restarted connector is blamed for a reused key with the same deadline and amount | a tester of the fixes | fixed | `TestARestartedConnectorShowsASlotSpentThoughOnlyTheDetailsDiffer` |
| [677](677-pause-within-bounds.md) | E | A ledger's pause within its published bounds has an honest connector passed over | a tester of the clients | fixed | `TestAConnectorHasItsLeewayAgainAfterALedgersBreak` |
| [678](678-second-replacement-among-others.md) | C | `directory add` misses a second replacement of a ledger's key if another of its nodes was replaced too | a developer of the directory | fixed | `TestASecondReplacementAmongOthersShowsBesideTheLatestEntryAlone` |
| [679](679-mending-locks-out-replicas.md) | D | Mending a fork by the guide revokes the keys of healthy replicas | a tester of the fixes | fixed | `TestRevokingOneNodesKeysDuringADisputeLocksNoOtherOut` |
| [680](680-three-wallets-keep-a-vote.md) | E | Three hostile wallets can keep a notary from voting for others' full batches | a tester of the notaries | fixed | `TestAFewWalletsDoNotKeepAMembersVoteFromAFullBatch` |
| [681](681-muster-calls-take-a-core.md) | E | One faulty member's muster calls take a whole core from each of the others | a tester of the notaries | fixed | `TestAMemberAnswersFewMoreCallsThanAnHonestOneSends` |
| [682](682-blocks-put-off-a-muster.md) | A | A liar that keeps the log going can keep a stranded member from ever mustering | a tester of the notaries | fixed | `TestALiarsBlocksDoNotKeepAMemberFromMustering` |
| [683](683-committee-of-one-never-musters.md) | A | A committee of one whose engine has lost its log certifies none of the verdicts that it has filed | a tester of the notaries | fixed | `TestACommitteeOfOneThatHasLostItsLogStillCertifiesItsPages` |
| [685](685-kept-seats-refuse-honest-committees.md) | E | Seats kept for idle wallets make a half-empty notary refuse the committees that honest wallets need | a tester of the notaries | fixed | `TestIdleWalletsDoNotKeepACommitteeFromReplacingAMember` |
| [686](686-cycled-pages-take-a-core.md) | E | One faulty member's requests for old endorsements take a core from each of the others | a tester of the notaries | fixed | `TestAMemberThatAsksForEveryPageInTurnHasFewRead` |
| [690](690-commands-wait-for-all-offers.md) | E | With the wallet's own token, `relay offers` and `relay accept` wait for dust to other customers after a restart | a developer of the wallet | fixed | `TestOneAccountsOffersDoNotWaitForEverybodys` |
| [700](700-stall-on-a-forgotten-prevote.md) | A | A notary that loses its disk in the middle of a height stalls on its own old prevote | a tester of the notaries | fixed | `TestAMemberGoesOnFromVotesThatItHasForgotten` |
| [705](705-repeated-order-hides-a-loss.md) | B | After a restore, a repeated order hides a connector's loss | a tester of the connector | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [706](706-both-ledgers-restored.md) | B | A connector logs a loss for a payment that both ledgers have lost | a tester of the connector | fixed | `TestRestoreSeeds` |
| [707](707-wrong-cause-after-a-restore.md) | B | A loss that a restore brings is put down to a slow claim | a tester of the connector | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [708](708-completed-payment-taken-back.md) | B | A connector logs no loss when a restore takes back a payment that it has just completed | a tester of the connector | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [709](709-older-payments-taken-back.md) | B | A connector logs no loss when a restore takes back a payment from before its start, or from thousands of payments ago | a developer of the connector | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [710](710-breaks-shield-a-stall.md) | E | While a ledger keeps pausing, short orders never go round a stalled connector | a tester of the fixes | fixed | `TestBreaksLeaveAnOrderTimeForAnotherConnector` |
| [711](711-dispute-in-one-copy.md) | C | A dispute that outlasts a revocation is known only to the copy of the offline folder that signed it | a developer of the directory | fixed | `TestADisputeThatOutlastsARevocationShowsInEveryCopy` |
| [712](712-short-order-passes-over.md) | E | A ledger's pause during a short order has an honest connector passed over | a developer of the wallet | fixed | `TestOnePauseDuringAShortOrderHasNoConnectorPassedOver` |
| [713](713-reload-forgets-the-other-entry.md) | C | A fork that a reload has found is mended from the other copy with the lost key still listed | a tester of the fixes | fixed | `TestAForkThatAReloadHasFoundIsNotMendedWithTheLostKeyListed` |
| [715](715-notary-runs-on-with-a-full-disk.md) | E | A notary or replica whose full disk refuses only its copy of the directory runs on | a check of the promises | **open** | `TestANotaryStopsWhenItsDiskHasNoRoomForTheDirectory` |
| [721](721-earlier-survivor-leads.md) | B | A replaced majority elects a survivor of an earlier release, or waits for it, and gives lost cursors out again | a tester of the fix of bug 530 | fixed | `TestOneBackupMayBeRestoredTwice` |
| [722](722-slow-payee-stops-a-lone-replica.md) | A | After a plain restart of a lone replica, a slow or lying payee makes an honest connector lose money | a tester of the fix of bug 668 | fixed | `TestASlowPayeeHoldsUpNobodyAfterAShortStop` |
| [723](723-slow-elections-after-the-skip.md) | E | Once a ledger has had a setback, every failover beside a replica of the last release is slow | a tester of the fix of bug 721 | fixed | `TestOnlyNewWorkWaitsForAWitnessAndOnlyAfterEveryReplicaHasStarted` |
| [724](724-slow-elections-before-the-skip.md) | E | Between a setback and the ledger's next write, an election beside a replica of the last release can take seconds | a tester of the fix of bug 721 | fixed | `TestOnlyNewWorkWaitsForAWitnessAndOnlyAfterEveryReplicaHasStarted` |
| [730](730-directory-confirmed-by-one-as-old.md) | A | A wiped notary whose directory file lists none of its committee is ready too soon if all whom it reaches know no more | a developer of the notary | fixed | `TestAWipedNotaryIsNotMisledByAMemberThatKnowsNoMore` |
| [731](731-fork-stops-the-process.md) | D | A notary that meets another branch of the log in a vote exits, and does not halt in that committee | a check of the promises | fixed | `TestAMemberOnAnotherBranchPartsAndDoesNotFail` |
| [732](732-never-ready-after-a-new-keeper.md) | D | After the keeper's key is replaced, a wiped notary is never ready if any firm had left before | a tester of the fix of bug 628 | fixed | `TestAFirmThatAFormerKeeperExpelledKeepsNoPeerUncovered` |
| [733](733-directory-change-stops-a-full-ledger.md) | A | Any change of the directory stops a ledger whose disks are full, and a connector loses money | a tester of the fix of bug 715 | fixed | `TestAReplicaRunsOnWhenItsDiskHasNoRoomForTheDirectory` |
| [740](740-stream-misses-a-tail.md) | B | A stream that had gone beyond the end of a survivor's log misses the outcomes in its tail | a tester of the fix of bug 530 | fixed | `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor` |
| [741](741-skip-hides-the-wallets-note.md) | B | Once a skip covers a lost cursor, a resumed stream goes back less far than the wallet knows that it should | a tester of the fix of bug 740 | fixed | `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart` |
| [750](750-two-replacements-list-the-lost-key.md) | C | A revocation after two copies have replaced one replica lists its lost key, where the last release listed the successor | a tester of the fixes | fixed | `TestARevocationAfterTwoReplacementsDoesNotListTheLostKey` |
| [751](751-displaced-node-cannot-settle.md) | D | The command that is to settle a dispute is refused for a node that is listed with the other branch's key | a developer of the directory | fixed | `TestADisputedNodeThatIsNotListedWithItsKeyCanBeGivenANewOne` |
| [752](752-given-up-entry-takes-over.md) | C | A replacement that was given up takes over at the next change of another node's key | a tester of the fix of bug 713 | fixed | `TestAReplacementThatWasGivenUpDoesNotTakeOverAtTheNextChange` |
| [753](753-replaced-folder-settles-a-dispute.md) | D | During a dispute, `keys change --stolen` on a folder that was replaced long ago shuts the successor out | a tester of the fix of bug 751 | fixed | `TestAFolderThatBothBranchesReplacedCannotSettleTheirDispute` |
| [754](754-stolen-does-not-settle.md) | D | `keys change --stolen` does not settle a dispute that only another node remembers | a tester of the fixes | fixed | `TestARevocationSettlesADisputeThatOnlyAnotherNodeShows` |
| [755](755-backdating-misorders-replacements.md) | C | During a dispute, a backdated revocation passes for the earlier replacement, and a lost key is listed | a tester of the fixes | fixed | `TestABackdatedRevocationStillCountsAsTheLastReplacement` |
| [760](760-pending-after-its-refund.md) | E | A universal order stays pending for over 5 s after its refund, while the receiver's ledger is down | a tester of the promises, and a tester of the core | fixed | `TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerIsSilent` |
| [761](761-cut-link-stops-a-founding.md) | D | One cut link between two notaries stops a founding, and every atomic order is refused | a tester of the core | fixed | `TestOneCutLinkDoesNotStopAFounding` |
| [762](762-restore-under-a-supervisor.md) | A | A lone replica that its supervisor restarts during a restore serves from genesis | a tester of the operator's tools | fixed | `TestALoneReplicaWhoseStoreWasMovedAwayDoesNotStartFromGenesis` |
| [763](763-check-misses-a-replicas-lock.md) | E | `relay check` passes a replica whose store belongs to another user | a tester of the operator's tools | fixed | `TestCheckJudgesADataFolderAsTheServiceWillFindIt` |
| [764](764-failure-lost-at-a-stop.md) | E | A notary whose disk has failed ends without the error, if it is asked to stop meanwhile | a run of the tests on crowded cores | fixed | `TestAFailureIsReportedThoughTheNodeIsAskedToStopWhileItEnds` |
| [770](770-withdrawn-key-comes-back.md) | A | A wallet's old disk brings back a withdrawn Open Payments key | a tester of the promises | fixed | `TestAnOldDiskBringsBackNoKeyThatWasWithdrawnOrReplaced` |
| [771](771-completed-bill-opens-again.md) | A | A wallet's old disk opens a bill that was completed by hand, and it takes a payment | a tester of the promises | fixed | `TestABillThatWasCompletedByHandStaysSoOnAnOldDisk` |
| [772](772-bill-overpaid-on-an-old-disk.md) | A | A wallet's old disk forgets an acceptance, and a bill is paid twice | a tester of the promises | fixed | `TestAnOldDiskDoesNotOverpayABill` |
| [773](773-bills-lost-with-the-disk.md) | A | A bill is lost with the wallet's disk, even if it has been paid | a tester of the promises | fixed | `TestABillOutlivesTheWalletsDisk` |
| [774](774-open-payments-state-lost-with-the-disk.md) | A | Open Payments' quotes, grants without consent, lists of bills and long metadata are lost with the wallet's disk | a tester of the promises | fixed | `TestAllThatOpenPaymentsConfirmedOutlivesTheWalletsDisk` |
| [775](775-dust-names-a-completion.md) | D | Dust whose memo names a bill's completion stops every bill of a wallet | a tester of the fixes | fixed | `TestACompletionIsNotTakenForABillsTerms` |
| [776](776-bills-bury-a-history.md) | E | A stranger's bills bury an account's history under empty pages | a tester of the fixes | fixed | `TestBillsLeaveNoEmptyPagesInAnAccountsHistory` |
| [777](777-restart-declines-an-offer-that-fits.md) | E | After a wallet's restart, accepting one offer to a bill can decline another that would still fit | a tester of the fixes | fixed | `TestAfterARestartTheHolderStillChoosesAmongOffersThatFit` |
| [780](780-unwritten-payments-taken-back.md) | B | A connector logs no loss when a restore takes back a payment that its own disk does not have | a developer of the connector | fixed | `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack` |
| [781](781-stop-waits-for-a-hung-disk.md) | A | A connector that is stopped while its disk hangs neither claims nor exits, and loses money | a tester of the fix of bug 709 | fixed | `TestAShellThatMayAbandonItsJobsStopsThoughOneHangs` |
| [790](790-slot-voided-after-a-restore.md) | A | After both ledgers are restored, a connector voids the slot that the repeated order needs | a tester of the operator's tools | fixed | `TestTheSlotOfAPaymentThatBothLedgersHaveLostIsLeftForItsRepeat` |
| [791](791-repeat-settled-by-a-lost-verdict.md) | A | An order that is repeated after both ledgers are restored is settled by the lost payment's verdict | a tester of the operator's tools | fixed | `TestARepeatedOrderIsANewPaymentOnlyIfBothLedgersHaveLostIt` |
| [792](792-held-in-one-backup-only.md) | A | If both ledgers are restored, and only the incoming escrow survives, the connector keeps the money | a tester of the operator's tools | fixed | `TestAnEscrowThatIsHeldInOneBackupOnlyIsPassedOn` |
| [793](793-silence-pays-a-repeat-twice.md) | A | After the sender's ledger is restored, a pause of the receiver's has repeated orders paid twice | a tester of the fix of bug 791 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [794](794-repeat-after-two-skips.md) | A | An order that was taken within an hour after one skip, and is repeated after a restore, pays its receiver twice | a tester of the fix of bug 791 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [800](800-batch-to-a-distant-lone-replica.md) | B | A batch to a distant ledger of one replica is nearly all refunded, and an honest connector is blamed | a tester of the clients | fixed | `TestABatchToADistantLoneReplicaIsPaid` |
| [801](801-batch-against-a-universal-payment.md) | B | A batch to a distant ledger of one replica is mostly refunded, and its connector blamed, while a universal payment comes the other way | a developer | fixed | `TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay` |
| [810](810-convicted-while-linking-again.md) | B | Just after a ledger restarts, a distant honest connector is convicted | a tester of the clients | fixed | `TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade` |
| [811](811-heard-by-nobody.md) | B | A ledger that hears but is not heard shows no break, so an honest connector is named | a tester of the clients | fixed | `TestALedgerThatHearsButIsNotHeardShowsABreak` |
| [812](812-late-answer-starts-a-new-wait.md) | E | An order can still end over 5 s after its refund, if the last ledger answers late | a tester of the clients | fixed | `TestAnOrderEndsWithin5sOfItsRefundThoughTheLastLedgerAnswersLate` |
| [813](813-demo-blames-a-ledger.md) | B | The demo says that a healthy ledger is slow, when its connector has been killed | the console's test in a browser | fixed | `TestAConnectorThatHasCarriedAPaymentSinceABreakNeedsNoTimeToLink` |
| [814](814-silent-watchers-make-up-a-break.md) | E | While a ledger's wallet is down, silent connectors make up breaks, and a stalling connector is not named | a tester of the fix of bug 811 | fixed | `TestSilentWatchersMakeUpNoBreakAtABusyLedger` |
| [820](820-replaced-key-leaves-neither.md) | A | A replacement of an Open Payments key that fails can leave neither key | a reader of the code | fixed | `TestAFailedTurnChangesNothing` |
| [821](821-keys-and-grants-lost-with-the-disk.md) | A | Open Payments' keys, grants with consent and metadata are lost with the wallet's disk | a tester of the promises | fixed | `TestAKeyOutlivesTheWalletsDisk` |
| [822](822-token-without-consent-comes-back.md) | A | An old disk brings back a token without consent that was rotated or revoked | a tester of the promises | fixed | `TestAnOldDiskBringsBackNoTokenWithoutConsent` |
| [823](823-long-series-locks-out.md) | D | On a distant ledger, tokens without consent can no longer be ended, and a restart locks out an account's keys | a tester of the fixes | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [824](824-withdrawn-key-left-off-the-list.md) | B | After a lost disk and then a restore, a withdrawn key comes back if a new key ID was published since | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [825](825-lost-disk-then-a-restore.md) | B | After a lost disk, a later restore brings back an idle account's revoked grant or withdrawn key | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [826](826-key-from-after-a-restore-lost.md) | A | A key that is published after a restore is lost if the wallet's disk from before the restore is put back | a tester of the fixes | fixed | `TestAKeyFromAfterARestoreOutlivesADiskFromBeforeIt` |
| [827](827-paused-twin-honours-ended-token.md) | B | A paused wallet that wakes still honours a token without consent that its twin has ended | a tester of the fixes | fixed | `TestAPausedWalletHonoursNothingThatItsTwinEnded` |
| [828](828-paused-twin-honours-withdrawn-key.md) | B | A paused wallet that wakes still serves a key that its twin has withdrawn | a developer | fixed | `TestAPausedWalletHonoursNothingThatItsTwinEnded` |
| [830](830-lost-payout-not-made-again.md) | A | A connector keeps the money for a payout that a restore has lost, if only that ledger is restored or the deadline has passed | a developer of the connector | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [831](831-restart-taken-for-a-restore.md) | A | A connector takes a restart of the incoming ledger for its restore, pays again, and loses the money | a tester of the fix of bug 792 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [832](832-payout-made-again-drains-the-pool.md) | E | Payouts that are made again have other customers refused as over the limit | a tester of the fix of bug 792 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [833](833-log-has-an-operator-pay-twice.md) | A | A connector logs a payout as owed and then makes it, so an operator who follows the guide pays twice | a tester of the fix of bug 792 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [834](834-held-payout-refunded-in-silence.md) | E | A universal payout that a restore holds again, and that then expires, is never logged | a tester of the fix of bug 792 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [835](835-false-loss-at-the-next-connector.md) | B | A connector reports losses that it does not have, once the one before it pays again | a tester of the fix of bug 792 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [836](836-loss-outlives-its-payout.md) | B | A connector's earnings keep a loss after a later restore has taken the payout back too | a developer of the connector | fixed | `TestAConnectorsEarningsStartAgainInANewEra` |
| [837](837-lost-payout-counted-as-paid.md) | B | After a restore, a connector's earnings count lost payouts as paid, omit some receipts, and count some payments twice | a tester of the core | fixed | `TestAConnectorsEarningsStartAgainInANewEra` |
| [838](838-refunded-payout-paid-after-a-restore.md) | A | If a restore holds a refunded universal payout again and it is accepted, the connector loses the money | a developer of the connector | fixed | `TestARefundedPayoutThatARestoreHoldsAgainCostsNothing` |
| [840](840-repeat-is-prompt.md) | A | After the sender's ledger is restored, a repeat that differs only in being prompt pays its receiver twice | a tester of the fix of bug 791, and a tester of the core | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [841](841-skip-waits-for-a-command.md) | A | A restored ledger with several replicas tells its wallet of the skip only after the first repeat | the developer of the fix of bug 794, and a tester of the core | fixed | `TestAClientHearsOfAnEraBeforeAnythingInIt` |
| [842](842-late-answer-to-a-recall.md) | E | For an hour after a skip, every order with a deadline of its own to a distant ledger is refused | a tester of the core | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [843](843-going-back-soon-after-a-skip.md) | A | If both ledgers go back with no skip, within an hour after one, a repeat is settled by the lost payment's verdict | the developer of the fix of bug 794 | fixed | `TestARepeatIsANewPaymentIfBothLedgersGoBackUnderARunningWallet` |
| [844](844-repeat-cannot-find-its-payment.md) | A | After the sender's ledger is restored, a repeat that cannot work out the lost payment's terms pays its receiver twice | the developer of the fixes of bugs 794 and 840 | fixed | `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute` |
| [845](845-going-back-unseen.md) | A | If both ledgers go back with no skip, and the sender's wallet does not act on it, a repeat is settled by the lost payment's verdict | the developer of the fix of bug 794 | fixed | `TestARepeatIsANewPaymentIfTheWalletsDiskGoesBackWithBothLedgers` |
| [846](846-guesses-overload-the-wallet.md) | E | In the hour after its ledger has skipped several times, a wallet writes letters for every guess, and refuses part of a burst | a tester of the fixes | fixed | `TestANewOrderAsksNothingMoreAfterManyRestores` |
| [847](847-guesses-grow-with-skips.md) | E | In the hour after its ledger has skipped several times, a wallet refuses part of a large burst that the last release paid | the developer of the fix of bug 846 | fixed | `TestANewOrderAsksNothingMoreAfterManyRestores` |
| [851](851-wide-link-on-a-slow-line.md) | A | A wide link lets one hostile member rob a connector on a line of under 1 Mbit/s | a tester of the fix of bug 801 | fixed | `TestAClaimCrossesASlowLineInTime` |
| [852](852-long-routes-on-a-slow-line.md) | A | Escrows with long routes keep a claim from a lone replica, on a line of 250 kbit/s | a tester of the fix of bug 801 | fixed | `TestAClaimCrossesASlowLineInTime` |
| [853](853-slower-line-still.md) | A | A connector can lose a universal payment if its line to a lone replica is under about 80 kbit/s with long routes, or about 10 in plain use | a developer | fixed | `TestAClaimCrossesAShapedLineInTime` |
| [854](854-batch-on-a-wide-link.md) | A | On a wide link, a batch in plain use makes a claim late if the line is slow | a tester of the fixes | fixed | `TestAClaimCrossesASlowLineInTime` |
| [855](855-slow-line-to-several-replicas.md) | A | A batch on a slow line to a ledger of several replicas makes a claim late, and the connector loses money | a tester of the fixes | fixed | `TestAClaimCrossesAShapedLineInTime` |
| [860](860-hangup-during-a-start.md) | D | A SIGHUP during a start ends the node, and systemd does not start it again | a reader of the operator's tools | fixed | `TestAHangupDuringAStartIsAReload` |
| [861](861-starved-failover.md) | E | A ledger that is short of CPU takes longer to replace its leader than it publishes | a tester of the old record | fixed | `TestAStarvedLedgerKeepsItsPublishedFailover` |
| [862](862-starved-connector-loses.md) | A | If the machine is starved for longer than a universal payment's gap, its connector can lose the payment | a tester of the old record | fixed | `TestAConnectorThatIsStarvedWithinItsGapLosesNothing` |
| [863](863-peer-that-does-not-ask.md) | E | A node cannot dial a peer that does not ask for its certificate, though the protocol allows that | a tester of the old record | fixed | `TestAPeerThatDoesNotAskWhoCallsIsReached` |
| [870](870-older-bills-answered-one-at-a-time.md) | D | After a wallet's restart, offers to older bills are answered one for each read of the ledger, and many are refunded | a tester of the clients | fixed | `TestOffersThatAreAnsweredTogetherDoNotOverpayABill` |
| [871](871-dust-naming-unknown-bills.md) | D | One customer's dust that names an unknown bill delays everybody's bills | a tester of the clients | fixed | `TestDustDelaysNoOtherBill` |
| [872](872-notary-sync-fails-as-it-stops.md) | E | A notary exits with 0, and logs nothing, if a sync that is under way at SIGTERM fails | a tester of the clients | fixed | `TestASyncThatFailsAsTheNodeStopsIsReported` |
| [873](873-wallet-with-a-hung-disk-does-not-stop.md) | E | A wallet whose syncs hang does not exit at SIGTERM | a tester of the clients | fixed | `TestAWalletStopsThoughItsDiskHangs` |
| [874](874-busy-ledger-stops-all-bills.md) | D | On a very busy ledger that is not near, every payment to an Open Payments bill is refunded, and webhooks fall behind | a tester of the clients | fixed | `TestABillIsPaidOnALedgerThatOutrunsItsReader` |
| [875](875-history-read-one-page-at-a-time.md) | D | Bills and webhooks read one page of history at a time, and fall ever further behind a busy ledger | a tester of the clients | fixed | `TestABillIsPaidWhileEachReadFallsAPageBehind` |
| [877](877-woken-wallet-overpays-a-bill.md) | A | A paused wallet that wakes accepts a second payment to a bill that its twin has had paid | a tester of the fixes | fixed | `TestAWokenWalletDoesNotOverpayABillThatItsTwinFilled` |
| [885](885-one-name-given-twice.md) | C | If a thief of the keeper's key gives one name to two identities, some nodes cannot start on the directory that mends the theft | a tester of the core | fixed | `TestANewKeepersFileIsTakenThoughAThiefGaveANameTwice` |
| [886](886-unanswered-payout-not-logged.md) | E | A connector never logs a lost payout if the ledger's answer to it was lost too | a tester of the fix of bug 833 | fixed | `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore` |
| [887](887-expelled-firms-fill-the-directory.md) | E | Once a thief of the keeper's key has filled the directory, no new firm spreads, even after the theft is mended | a tester of the core | fixed | `TestANewFirmSpreadsThoughManyHaveBeenExpelled` |
| [890](890-rollback-drops-every-key.md) | A | Going back a release with the wallet's folder from before the upgrade withdraws every Open Payments key | a tester of the fixes | fixed | `TestAFolderIsMarkedOrRefused` |
| [891](891-metadata-can-be-guessed.md) | C | A ledger's operator can find out a bill's metadata by trying guesses | a tester of the fixes | fixed | `TestTheLedgerCanNeitherMatchAValueNorMoveItToAnotherRow` |
| [892](892-no-account-zero.md) | A | At a wallet with only named accounts, an old disk brings back a revoked token without consent | a tester of the fixes | fixed | `TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory` |
| [893](893-bill-not-written-again.md) | A | A bill that a restore has taken from the ledger is not written there again, and is lost with the wallet's disk | a tester of the clients | fixed | `TestARestoreRevivesNothing` |
| [894](894-reopened-accounts-keys.md) | A | If a restore has taken an account, its keys' changes are not written again when it is reopened, and an old disk brings back a withdrawn key | a tester of the clients | fixed | `TestARestoreRevivesNothing` |
| [895](895-lost-acts-read-one-at-a-time.md) | E | After a lost disk, an account cannot pay a quote for minutes, even under a new grant | a tester of the clients | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [896](896-key-id-not-utf8.md) | B | Withdrawing a key whose ID is not UTF-8 is confirmed, and leaves the key | a tester of the clients | fixed | `TestAKeyIsKeptShortAndItsIDIsText` |
| [898](898-no-anchor-yet.md) | A | At a wallet whose named accounts have no history yet, an old disk brings back a revoked token without consent | a developer | fixed | `TestAnOldDiskBringsBackNoTokenAtAWalletWithNoHistory` |
| [900](900-busy-account-holds-up-the-register.md) | B | After a lost disk, one busy account holds up the reading of all later ones, and a restore brings back their revoked grants and withdrawn keys | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [901](901-hanging-up-floods-the-reads.md) | E | Strangers who flood one account and hang up have every token without consent refused | a tester of the fixes | fixed | `TestCallersWhoHangUpKeepTheirSourcesShare` |
| [902](902-revocation-while-the-ledger-is-down.md) | E | A token without consent cannot be revoked while the ledger is down | a tester of the fixes | fixed | `TestATokenWithoutConsentEndsThoughTheLedgerIsDown` |
| [905](905-replay-crosses-a-skip.md) | B | A stream that is resumed while its ledger is being recovered can pass the skip before it tells of the tail | a tester of the fix of bug 662 | fixed | `TestAStreamThatWaitsOutARestoreMissesNothing` |
| [906](906-loss-outlives-a-later-backup.md) | B | A connector's earnings keep a loss after a later backup has brought back the escrow that paid it | a tester of the fix of bug 836 | fixed | `TestABackupOfAnAbandonedEraIsRefused` |
| [907](907-one-event-at-a-time.md) | D | A provider that takes only one event at each call of the stream never gets past a payment between two of its customers | a tester of the fixes | fixed | `TestAStreamGetsPastAnIncomingPaymentAnEventAtATime` |
| [908](908-brought-back-after-its-slot-was-reused.md) | B | A connector's earnings leave out a payment that later backups bring back after another has used its slot | the developer of the fix of bug 906 | fixed | `TestAConnectorsEarningsStartAgainInANewEra` |
| [911](911-unmade-payouts-crowd-out-real-ones.md) | E | Payouts that were never made push real ones out of a connector's memory, so it logs fewer lost ones than its guide says | a tester of the fix of bug 886 | fixed | `TestLedgersReconcileUnderLoad` |
| [915](915-anchor-search-holds-up-open-payments.md) | E | At a wallet that watches many named accounts, Open Payments is down for half a minute after each start | a tester of the fixes | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [916](916-every-request-reads-ahead.md) | E | After an old disk, many requests under one grant each read its acts ahead, and others get 429 | a tester of the fixes | fixed | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack` |
| [917](917-long-terms-stall-the-mending.md) | A | Four bills whose terms fit in no slot stop the wallet from writing others again after a restore | a tester of the fixes | fixed | `TestARestoreRevivesNothing` |
| [918](918-bill-reopens-after-a-restore-and-a-lost-disk.md) | B | A bill that was completed partly by a payment that a restore undid opens again after a lost disk | a tester of the fixes | fixed | `TestABillStaysClosedThoughARestoreUndidItsPay` |
| [920](920-brought-back-but-not-written.md) | B | A restarted connector logs no loss of a payment that a later backup had brought back | a tester of the fix of bug 906 | fixed | `TestABackupOfAnAbandonedEraIsRefused` |
| [921](921-payout-comes-back-alone.md) | B | A connector logs no loss when a later backup brings back a payout that both ledgers had lost | a tester of the fix of bug 906 | fixed | `TestABackupOfAnAbandonedEraIsRefused` |
| [925](925-declines-hide-lost-payouts.md) | B | A receiver that declines thousands of payments makes a connector forget the payouts that it has made | a tester of the fixes | fixed | `TestLedgersReconcileUnderLoad` |
| [926](926-unheard-payouts-dropped-for-older-ones.md) | B | A connector forgets some of its latest payouts if over 1,024 were unanswered, and gives no warning | a tester of the fix of bug 925 | fixed | `TestLedgersReconcileUnderLoad` |
| [930](930-starting-node-said-to-be-elsewhere.md) | B | `relay admin reload` can say of a starting node that it runs at another address | a tester of the promises | fixed | `TestAReloadDoesNotTakeAStartingNodeForOneAtAnotherAddress` |
| [935](935-copy-on-a-slow-line.md) | D | A replica on a line of under 1.4 Mbit/s never catches up after a restart | a tester of the core | fixed | `TestACopyOverASlowLineEnds` |
| [936](936-outages-taken-for-slowness.md) | E | After a dozen short outages of a committee, one paused notary can delay refunds by seconds | a tester of the core | **open** | `TestAPausedProposerIsNotWaitedForLongAfterADozenOutages` |
| [937](937-notary-snapshot-on-a-slow-line.md) | E | A restarted notary on a line of 600 kbit/s takes minutes to catch up | a tester of the core | fixed | `TestANotarysSnapshotCrossesASlowLine` |
| [938](938-probes-repeat-the-copy.md) | E | A replica that has copied over a slow line is sent the same entries again, many times | the developer of the fix of bug 935 | fixed | `TestAReplicaOnASlowLineIsNotSentItsCopyAgain` |
| [939](939-large-entry-on-a-slow-line.md) | D | A restarted replica never catches up if one entry that it lacks takes its line over 3 s | the developer of the fix of bug 935 | fixed | `TestALargeEntryIsCopiedOverASlowLine` |
| [940](940-padded-key-stops-open-payments.md) | E | One customer's key, padded with line feeds, stops Open Payments for everybody at its wallet | a tester of the clients | fixed | `TestAKeyIsKeptShortAndItsIDIsText` |
| [941](941-long-lists-stop-open-payments.md) | E | A stranger that lists its own long bills stops Open Payments for everybody at a wallet | a tester of the clients | fixed | `TestAReaderOfPagesDoesNotWaitForAnothersFlood` |
| [942](942-long-records-slow-open-payments.md) | E | A stranger that floods a wallet with reads of one long record slows others' Open Payments calls to a second or two | a developer, looking for siblings of bug 941 | fixed | `TestABillIsNoLongerInTheStoreThanItsRequest` |
| [943](943-revoked-grant-lists-later-bills.md) | C | An app that queues its list reads bills that were made after its grant was revoked | a tester of the fix of bug 941 | fixed | `TestAReadShowsNothingOnceItsPassHasEnded` |
| [944](944-lists-wait-for-the-store-in-single-file.md) | E | While a stranger keeps the store busy, everybody's lists wait for it one after another, and take seconds | a tester of the fix of bug 941 | fixed | `TestAReaderOfPagesDoesNotWaitForAnothersFlood` |
| [945](945-hanging-up-gets-unpaid-events.md) | E | A customer that hangs up on its streams stalls its wallet for seconds | CI, in `TestOneCustomerCannotSlowTheOthers` | fixed | `TestHangingUpGetsNoEventsThatAreNotPaidFor` |
| [946](946-replay-gets-unpaid-events.md) | E | A customer whose streams are replaying gets events without paying, and slows its wallet | a tester of the fix of bug 945 | fixed | `TestAReplayGetsNoEventsThatAreNotPaidFor` |
| [950](950-fetched-while-saved.md) | E | A notary asks for f+1 more copies of a block that it is saving | CI | fixed | `TestABlockThatIsBeingSavedIsNotFetched` |
| [951](951-decided-blocks-not-charged.md) | E | A faulty proposer gets more than its share of the log, since a member charges it only for the blocks that it votes on | a run of the tests on crowded cores | fixed | `TestAProposerGainsNoRoomByLeavingOutEachMemberInTurn` |
| [952](952-last-block-sent-free.md) | E | A faulty notary that keeps asking for blocks is sent fifty times its share | a run of the tests on crowded cores | fixed | `TestAMemberThatKeepsAskingIsSentOnlyItsShare` |
| [953](953-engine-never-stops.md) | D | A notary can hang for good as it stops its engine | a run of the tests on crowded cores | fixed | `TestAnEngineThatIsWaitingForItsTimerStops` |
| [960](960-vouched-forgeries.md) | E | A wallet whose ledger vouches for it keeps the notaries checking false consents | a run of the tests on crowded cores | fixed | `TestALedgersWordDoesNotPayForItsWalletsForgeries` |
| [965](965-unread-pages-fill-memory.md) | D | A stranger that does not read the pages it asks for takes gigabytes of a wallet's memory | a tester of the fix of bug 941 | fixed | `TestAnUnreadPageStillCountsAgainstItsSource` |
| [970](970-parts-double-and-halve-for-ever.md) | D | A copy over a slow line can start again for ever, though every entry crosses it in time | a tester of the fix of bug 935 | fixed | `TestSmallEntriesDoNotKeepALargerOneFromBeingCopied` |
| [971](971-pauses-leave-distant-parts-small.md) | E | Each pause of a distant source doubles the time of a replica's copy | a tester of the fix of bug 935 | fixed | `TestPausesOfADistantSourceDoNotLeaveThePartsSmall` |
| [972](972-pauses-leave-very-distant-parts-small.md) | E | Each pause of a very distant source still slows a replica's copy | the developer of the fix of bug 971 | fixed | `TestPausesOfAVeryDistantSourceDoNotLeaveThePartsSmall` |
| [973](973-asked-forgeries.md) | E | A wallet's false consents are checked in spite of its debt if its ledger asks about their payments | a tester of the fix of bug 960 | fixed | `TestAQuestionDoesNotPayForAWalletsForgeries` |
| [974](974-debt-outlasts-the-thief.md) | E | Forgeries that a thief left at the notaries slow a wallet's payments for minutes after its key is revoked | a tester of the fix of bug 960 | fixed | `TestAWalletIsSoonItselfAgainAfterAThiefHasGone` |
| [975](975-start-between-two-looks-at-the-lock.md) | B | A `relay admin reload` that is held up can still say of a starting node that it runs at another address | a tester of the fix of bug 930 | fixed | `TestAReloadIsNotMisledByANodeThatStartsBetweenItsLooksAtTheLock` |
| [976](976-revoked-grant-lists-later-state.md) | C | After a restart, an app that queues its list sees what became of old bills after its grant was revoked | a tester of the fix of bug 943 | fixed | `TestAReadShowsNothingOnceItsPassHasEnded` |
| [977](977-withdrawn-key-lists-later-state.md) | C | After a restart, an app that queues its list sees what became of old bills after its key was withdrawn | a tester of the fix of bug 976 | fixed | `TestAReadShowsNothingOnceItsPassHasEnded` |
| [979](979-large-entry-shares-its-stretch.md) | D | A copy stops for good if a large entry and the small ones before it take the line over 3 s | a tester of the fix of bug 970 | fixed | `TestALargeEntryIsNotHeldBackByTheRestOfItsStretch` |
| [982](982-guide-pays-before-wallets-have-heard.md) | E | The connector's guide can pay before the wallets have heard of the connector | a run of the README's test command on two cores | fixed | `TestTheGuidePaysThroughAConnectorThatIsSlowToStart` |
| [983](983-no-route-while-prices-are-awaited.md) | B | A wallet that still awaits a connector's prices says that no route exists | a tester of the fix of bug 982 | fixed | `TestAWalletThatAwaitsPricesDoesNotSayThatThereIsNoRoute` |
| [984](984-old-forgeries-use-up-trust.md) | E | Short forgeries that a thief left at the notaries still slow a wallet's payments after its key is revoked | a tester of the fix of bug 974 | fixed | `TestAThiefsOldAnswersLeaveAWalletSomeTrust` |
| [1001](1001-two-middle-ledgers-restored.md) | A | If two middle ledgers are restored under a universal payment in flight, its hops there may not be put back, and the operator pays | the outside check, in CI | fixed | `TestALostHopThatWasPreparedAgainAndHandedBackIsPutBack` |
| [1002](1002-settle-hangs-on-a-payment-under-way.md) | D | Settling a break whose payment is still under way never ends | the simulator | fixed | `TestRestoreSeeds` |
| [1003](1003-a-loss-that-mends.md) | B | After a restore, a connector may log a loss that then mends, and a wallet may list a break late | the simulator, in 2 of 3,000 seeds | fixed | `TestABreakIsALossOnlyWhileNobodyWillPutItsHopBack` |
| [1004](1004-paid-before-the-signature-had-left.md) | A | A receiver that was told `paid` just before its ledger was lost is not paid after the restore, though the first hop is left | the outside check, in CI | fixed | `TestAReceiverThatWasToldOfAPaymentKeepsItWhileAnyHopIsLeft` |
| [1005](1005-a-forgotten-claim-is-called-a-loss.md) | B | A connector that is cut off for a whole horizon may log a loss for a claim that was paid | the simulator, in 3 of 2,000 seeds with `--horizon` | fixed | `TestAClaimWhoseEscrowIsForgottenIsALossOnlyIfTheArchiveSaysSo` |
| [1006](1006-refunds-are-late-on-a-crowded-machine.md) | E | On a disk whose syncs take 100 ms, atomic refunds come over 2 s late | several independent trials | **open** | `TestRefundsArePromptOnSlowDisks` |
| [1007](1007-lost-site-fails-on-meridian.md) | B | `lost-site` misses its marks on Meridian, and at 10 million an hour timely acceptances go unpaid | a benchmark | **open** | `TestALostSiteMeetsItsMarks` |
| [1008](1008-a-listed-replica-never-joins.md) | D | After a power cut and two lost disks, a ledger does not finish a change of members | the simulator, in 1 of 2,000 seeds | fixed | `TestAStartThatOnlyAFollowerHeardOfKeepsNobodyOut` |
| [1009](1009-a-break-after-a-slow-restore.md) | A | A restore refunds the first hop of a paid universal payment that has no stub | CI | fixed | `TestABackupOfAnEarlierReleaseCanBeRestored` |
| [1010](1010-breaches-in-a-collapse-were-not-read.md) | A | Above its top rate, `meridian` collapses and holds money too long, and 142 other breaches were not read | a benchmark | fixed | `TestLittleMoreIsLockedWhilePaymentsWaitForNotariesThatAreBehind` |
| [1080](1080-rows-are-all-in-memory.md) | E | A wallet's start and its memory grow with its rows, and Open Payments stops when those reach 4 GiB | a developer of the wallet | fixed | `TestAStartDoesNotReadTheShelf` |
| [1100](1100-paid-records-fill-the-rows.md) | D | Open Payments keeps every outgoing payment and paid bill in the wallet's rows for good, and they can fill its quota | a developer, by reading | fixed | `TestRecordsOfOldPaymentsLeaveRoomForNewOnes` |
| [1101](1101-bill-waits-for-a-long-round.md) | B | On a starved wallet, an acceptance of a payment to a bill waits for the wallet's round | a developer | **open** | `TestAnAcceptanceForABillDoesNotWaitForALongRound` |
| [1102](1102-upgrade-lacks-a-bill-that-the-disk-lost.md) | A | An upgrade does not carry over a bill that the old release's disk had lost | a developer, by reading | fixed | `TestAnUpgradeKeepsTheBillsThatTheWalletsDiskHadLost` |
| [1200](1200-no-notary-no-clock.md) | A | In a network with no notary, a lone replica believes a leap of under a minute at once | the developer of the fix of bug 668 | fixed | `TestWithNoNotaryALeapOfUnderAMinuteCutsShortNoEscrow` |
| [1220](1220-handed-back-while-reconciling.md) | E | A connector hands back a paid universal payment while the next ledger reconciles, at that operator's cost | the independent check | fixed | `TestUniversalPaymentsThatArriveDuringAnOutageAreNotHandedBack` |
| [1221](1221-reinstated-hop-told-as-a-transfer.md) | B | After a restore a receiver that was paid is told `refunded`, and its money comes as a plain transfer | the independent check | fixed | `TestAReceiverIsToldThatAPaymentWhichIsPutBackIsPaid` |
| [1222](1222-lost-refund-repeated-as-refused.md) | E | After a restore, a repeat of an order that was refunded in the lost window is told `refused` | the independent check | fixed |  |
| [1240](1240-hop-put-back-altered.md) | A | A cheat puts back a connector's incoming hop for less, and no break is listed | a tester of reconciling, before its release | fixed | `TestAConnectorIsNotCheatedByAHopThatIsPutBackAltered` |
| [1241](1241-blocked-key-is-free.md) | A | A key whose payment waits for a lost deposit is called failed, or pays again | a tester of reconciling, before its release | fixed | `TestAPaymentThatWaitsForALostDepositIsNotCalledFailed` |
| [1242](1242-break-swapped-for-a-larger-one.md) | A | A break can be swapped for a larger one before the operator settles it | a tester of reconciling, before its release | fixed | `TestABreakIsSettledForNoMoreThanTheOperatorSaw` |
| [1243](1243-expired-on-an-old-disk.md) | A | A universal escrow that expires on an old disk, before the ledger is stopped, is not put back | a tester of reconciling, before its release | fixed | `TestAnEscrowThatExpiredOnAnOldDiskIsPutBackByTheRestore` |
| [1244](1244-reinstated-receipt-lacks-grant.md) | B | The receipt of a reinstated payment does not verify if its receiver's wallet has changed its key | the attack on eras | fixed | `TestAPaymentIsPutBackAfterAChangeOfKeys` |
| [1245](1245-wallet-keys-lost-with-ledger.md) | A | A wallet whose keys are lost with its ledger gets none of its payments back, and their keys pay twice | the attack on eras | fixed | `TestAWalletWhoseKeysAreLostWithItsLedgerPaysNoKeyTwice` |
| [1246](1246-confirmed-before-counted.md) | A | A grant or a bill that is confirmed soon after a restore is spent or paid twice | the attack on eras | fixed | `TestGrantsAndBillsCountWhatReconcilingPutsBack` |
| [1247](1247-lost-payment-counted-twice.md) | B | A lost outgoing payment that is asked for again counts twice against its grant | the attack on eras | fixed | `TestGrantsAndBillsCountWhatReconcilingPutsBack` |
| [1248](1248-restored-ledger-forgets-a-connector.md) | A | A restored ledger opens without a connector that it had only heard of, and a key pays twice | the attack on eras | fixed | `TestARestoredLedgerWaitsForAConnectorThatItHadOnlyHeardOf` |
| [1249](1249-connector-keys-lost.md) | A | A connector that has lost its key file keeps a lost payout, and lists no break | the attack on eras | fixed | `TestAConnectorThatHasLostItsKeysListsWhatItCannotPutBack` |
| [1250](1250-late-hop-lost-again.md) | A | A hop that was put back late is lost for good by a second restore | the attack on eras | fixed | `TestAHopThatWasPutBackLateOutlivesASecondRestore` |
| [1251](1251-withheld-payout.md) | A | A last connector that withholds a lost payout keeps it, and no break shows that | the attack on eras | fixed | `TestAPayoutThatItsConnectorWithholdsIsABreak` |
| [1252](1252-late-signature-undoes-refund.md) | A | After a restore, a receiver and a connector can together undo a refund | the attack on eras | fixed | `TestARefundAfterARestoreIsNotUndoneByALateSignature` |
| [1253](1253-under-way-called-refunded.md) | B | A payment under way whose deposit is lost is called refunded, and then pays its receiver | the attack on eras | fixed | `TestAPaymentUnderWayThatWaitsForALostDepositIsNotCalledRefused` |
| [1254](1254-untraced-break-outlives-its-hop.md) | B | An untraced break stays listed after its hop has been put back | the attack on eras | fixed | `TestAnUntracedBreakEndsWhenItsHopIsPutBack` |
| [1255](1255-settle-all-pays-a-made-up-break.md) | A | The guide's `settle --all` pays a break that a connector has made up | the attack on eras | fixed | `TestSettleAllPaysNoBreakThatAConnectorHasMadeUp` |
| [1256](1256-lost-outgoing-payment-not-found.md) | B | An outgoing payment that reconciling has charged is said not to exist | the attack on eras | fixed | `TestAnOutgoingPaymentThatIsPutBackIsNotCalledUnknown` |
| [1257](1257-no-stub-pays-twice.md) | A | A key pays twice if no stub of its lost payment can be read | the attack on eras | fixed | `TestAKeyWhoseLostPaymentHasNoStubDoesNotPayAgain` |
| [1258](1258-lost-refund-undone-while-shut.md) | A | A receiver and a connector can together undo a refund that a restore has lost | the attack on eras | fixed | `TestARefundThatWasLostIsNotUndoneByALateSignature` |
| [1259](1259-no-stub-and-no-break.md) | A | A key may pay twice if its lost payment has no stub, and no break is listed before the ledger opens | reading, while fixing bug 1257 | fixed | `TestALapsedFirstHopWithNoStubIsNotTriedAgainWhileItsLastIsInDoubt` |
| [1260](1260-repeated-answer-erases-others.md) | A | A repeated answer erases those that were saved with it, and a declined offer is paid | the attack on rows | fixed | `TestARepeatedAnswerDoesNotEraseThoseThatWereSavedWithIt` |
| [1261](1261-decline-after-unsaved-accept.md) | B | An atomic offer whose decline got 200 is paid, if an earlier process had signed for it | the attack on rows | fixed | `TestAnAtomicDeclineOfAnInheritedOfferIsConfirmedOnlyByItsEnd` |
| [1262](1262-twin-confirms-an-accept.md) | B | A woken twin gives 200 to an accept of an offer that its successor has declined | the attack on rows | fixed | `TestAnAnswerThatItsOfferEndsAgainstWaitsForTheTerm` |
| [1263](1263-twin-shows-what-has-ended.md) | B | A woken twin lists offers, and calls orders pending, that its successor has ended | the attack on rows | fixed | `TestAWokenTwinShowsNoOfferOrOrderThatItsSuccessorHasEnded` |
| [1264](1264-restore-sends-ended-order.md) | A | A restore has the wallet send and pay an order again that had ended unpaid | the attack on rows | fixed | `TestARestoreDoesNotSendAnOrderAgainThatHadEnded` |
| [1265](1265-twin-deposes-after-restore.md) | D | A twin that sleeps through a restore takes over again, and its successor exits | the attack on rows | fixed | `TestATwinThatSleepsThroughARestoreLeavesItsSuccessorInPlace` |
| [1266](1266-planted-grant-outlives-theft.md) | A | A thief of a wallet's key can plant a grant or a payment that spends after the theft has been dealt with | the attack on rows | fixed | `TestNoGrantThatAThiefPlantedSpendsAfterTheRemedy` |
| [1267](1267-universal-decline-after-late-claim.md) | B | A universal offer whose decline got 200 is paid, if an earlier process's claim reaches the ledger between the decline's row and its hand-back | the attack on rows | fixed | `TestAUniversalDeclineThatGot200StandsThoughAnEarlierProcessHadSigned` |
| [1268](1268-rows-outlive-a-theft.md) | A | Rows that a thief of a wallet's key wrote stay in force after its revocation | the attack on rows | fixed | `TestWhatAThiefPlantedIsInDoubtAfterTheRemedy` |
| [1269](1269-opening-offers-are-not-paid-for.md) | E | The offers that a stream begins with are not paid for as events, so a token gets more than its allowance | the attack on rows | fixed | `TestAReplayGetsNoEventsThatAreNotPaidFor` |
| [1300](1300-old-machines-come-back.md) | A | Old machines that are switched on again make a second ledger, with no word from anybody | a tester of bound disks | fixed | `TestOldMachinesThatComeBackDoNotMakeASecondLedger` |
| [1301](1301-fragile-while-copying.md) | A | A ledger withdraws its longer failover while its third replica is still copying | a tester of demotion | fixed | `TestALedgerIsFragileUntilItsThirdReplicaHasCaughtUp` |
| [1302](1302-lone-leader-demotes.md) | D | A leader that is alone demotes the replica that then comes back, and the ledger stops | a tester of demotion | fixed | `TestALeaderThatIsAloneDemotesNobody` |
| [1303](1303-nobody-knows-of-the-move.md) | A | Old machines make a second ledger if the replica that stayed has lost what it knew of their moves | a tester of bound disks | fixed | `TestOldMachinesWaitThoughTheThirdHasLostItsDisk` |
| [1304](1304-shared-slow-line.md) | A | A connector loses a claim on a line of 56 kbit/s that several ledgers, or wallets, share | a tester of claims on a line | fixed | `TestAClaimCrossesAVerySlowLineThatIsShared` |
| [1305](1305-line-collapses-in-use.md) | A | A connector loses a claim if its line collapses while it is in heavy use | a tester of claims on a line | fixed | `TestAClaimCrossesALineThatCollapsesInHeavyUse` |
| [1306](1306-dials-keep-a-line-full.md) | A | Dials keep a slow line full, so that none is answered in time, and a connector loses its claim | a tester of claims on a line | fixed | `TestALinkIsMadeThoughEveryAnswerIsLaterThanADialWaits` |
| [1307](1307-long-gap-overfills-a-line.md) | A | A long gap lets a connector take on more claims than its line has time for | a tester of claims on a line | fixed | `TestALongerGapGivesALineNoMoreClaims` |
| [1308](1308-status-hides-a-moved-disk.md) | E | After a network's folder is moved, `relay up --only` and `relay status` do not say why its replicas wait | a tester of bound disks | fixed | `TestStatusSaysWhyAReplicaWaits` |
| [1320](1320-losing-branch-rewrites-a-vote.md) | A | A branch that has lost rewrites a member's observation, and a winding up then contradicts a fast seal | an independent tester of winding up and the lone replica's clock | fixed | `TestABranchThatLosesCannotChangeWhatAMemberHasVotedOn` |
| [1321](1321-sealed-ruling-and-a-lost-disk.md) | A | After a ruling has its seal, one lost disk leaves the payment half done for good | an independent tester of winding up and the lone replica's clock | fixed | `TestARulingThatHasASealOutlivesALostDisk` |
| [1322](1322-may-stop-ignores-a-wound-up-committee.md) | B | `may-stop` lets the members of a wound-up committee be wiped one after another | an independent tester of winding up and the lone replica's clock | fixed | `TestAMemberOfAWoundUpCommitteeMayStopOnlyIfAQuorumOfStoresIsLeft` |
| [1323](1323-pause-counted-twice.md) | A | A lone replica counts a pause twice, and then believes a leap of that length | an independent tester of winding up and the lone replica's clock | fixed | `TestAPauseDoesNotExcuseALaterLeap` |
| [1324](1324-many-small-steps.md) | A | A lone replica believes any number of small steps of its clock | an independent tester of winding up and the lone replica's clock | fixed | `TestManySmallStepsOfALoneClockCutShortNoEscrow` |
| [1325](1325-distant-notaries-never-confirm.md) | D | A lone replica whose notaries are far away never serves after a restart | an independent tester of winding up and the lone replica's clock | fixed | `TestALoneReplicaRestartsThoughItsNotariesAreFarAway` |
| [1326](1326-stall-unseats-a-lone-leader.md) | E | A stall of a second makes a lone replica drop its callers' requests and streams | an independent tester of winding up and the lone replica's clock | fixed | `TestAStallOfASecondDoesNotUnseatALoneLeader` |
| [1327](1327-wallets-use-a-wound-up-committee.md) | E | Wallets go on using a committee that is wound up | an independent tester of winding up and the lone replica's clock | fixed | `TestWalletsAreToldThatACommitteeIsWoundUp` |
| [1328](1328-locked-payments-crowd-out-the-rest.md) | A | 4,096 locked payments keep a wound-up committee from deciding any other for that replica | an independent tester of winding up and the lone replica's clock | fixed | `TestLockedPaymentsKeepOutNoneThatCanBeDecided` |
| [1340](1340-reconciling-waits-for-an-expiry.md) | E | After a restore, a universal payment that cannot go on stays locked until its expiry, and reconciling waits for it | `TestLedgersReconcileUnderLoad`, which ran out of time in CI | fixed | `TestAPaymentThatCannotGoOnAfterARestoreIsRefundedBeforeItsExpiry` |
| [1460](1460-a-ledger-has-a-wallet-read-its-history.md) | E | Any ledger can have another's wallet read its whole history, again and again | reading the fix of bug 1251 | fixed | `TestALedgerCannotHaveAnothersWalletReadItsHistoryAgainAndAgain` |
| [1461](1461-a-break-is-counted-twice.md) | E | The outside check counts a settled break twice if its ledger is restored twice | a developer | fixed |  |
| [1500](1500-restarted-wallet-misses-timely-accepts.md) | B | A wallet that restarts with thousands of offers open turns away timely acceptances while it catches up | an independent check | **open** | `TestARestartedWalletTakesTimelyAcceptances` |
| [1501](1501-busy-after-an-outage.md) | E | On a busy machine, a failover or a power cut has a wallet refuse orders that it should only delay | an independent check | fixed | `TestAFailoverAtTwoThirdsOfCapacityOnlyDelaysOrders` |
| [1520](1520-first-freeze-lost-in-silence.md) | A | A restore that loses a provider's first deed undoes its freezes in silence | a tester | fixed | `TestARestoreThatLosesAProvidersFirstDeedStillHalts` |
| [1521](1521-payroll-repaid-after-restore.md) | A | After a restore, a payroll pays again a row that was paid at its second try | a tester | fixed | `TestARowThatWasPaidAtItsSecondTryIsNotPaidAgainAfterARestore` |
| [1522](1522-debited-and-called-failed.md) | A | After a restore, a payment that the bank's core has posted is called failed, and a payroll pays it again | a tester | fixed | `TestAPayrollWithinOneBankIsNotPaidAgainAfterARestore` |
| [1523](1523-lost-withdrawal-spent-again.md) | A | After a restore, a customer can spend a lost withdrawal before the provider can repeat it | a tester | fixed | `TestALostWithdrawalIsMadeAgainBeforeItsMoneyCanBeSpent` |
| [1524](1524-export-after-lost-cursor.md) | B | An export goes on from a cursor that a restore has lost, and does not open as the last one closed | a tester | fixed | `TestAnExportDoesNotGoOnFromACursorThatARestoreHasLost` |
| [1525](1525-core-differs-in-silence.md) | B | A payment that a restore loses for good stays posted in the bank's core, and nothing says so | a tester | fixed | `TestAPaymentThatARestoreLosesForGoodIsReportedWhileOthersGoOn` |
| [1526](1526-freeze-refused-for-space.md) | E | A freeze is refused while the ledger's disk is short | a tester | fixed | `TestALedgerAtItsFloorStillFreezesAnAccount` |
| [1527](1527-money-in-a-closed-account.md) | E | An escrow that is already held can arrive in a closed account | a tester | fixed | `TestNoMoneyArrivesInAClosedAccount` |
| [1528](1528-derived-token-cannot-be-revoked.md) | C | A customer's derived token cannot be revoked alone, and outlives the closing of its account | a tester | fixed | `TestTheTokenOfAClosedAccountDoesNotServeItsNextHolder` |
| [1529](1529-export-reads-thrice.md) | E | The export reads all that has happened since its period | a tester | fixed | `TestAnExportReadsOnlyItsPeriod` |
| [1530](1530-unknown-pooled-name-locks.md) | E | A payment to an unknown pooled name locks money, and is then refunded | a tester | fixed | `TestAPaymentToAnUnknownPooledNameLocksNothing` |
| [1531](1531-one-row-a-receiver.md) | B | A payroll says nothing of a paid row that has left the file | a tester | fixed | `TestAPayrollsResultsHideNoPayment` |
| [1532](1532-paid-in-another-case.md) | B | A payroll calls a row paid if a name in another letter case was paid | a tester | fixed | `TestARowIsNotCalledPaidForANameInAnotherCase` |
| [1533](1533-day-closed-early.md) | B | An export of a day that has not ended passes for the whole day | a tester | fixed | `TestADayThatHasNotEndedIsNotClosed` |
| [1534](1534-pooled-payroll-needs-more.md) | E | A pooled sender that has just enough for its payroll passes the check, and its last rows are refused | a tester | fixed | `TestAPooledSenderCanSpendAllThatItHasOnAPayroll` |
| [1540](1540-refused-prepare-shown-as-executed.md) | B | A stream shows a refused payment as executed, in place of the one that its slot holds | reading the code of briefs | fixed | `TestARefusedPrepareIsNotShownInPlaceOfTheEscrowInItsSlot` |
| [1541](1541-batch-spelled-another-way.md) | A | One lying notary gives honest members different pages, and halts its committee at their next restart | reading the code of batches | fixed | `TestABatchThatIsSpelledAnotherWayGivesEveryMemberTheSamePage` |
| [1542](1542-new-entry-in-an-old-block.md) | A | An entry that the last release skipped counts after an upgrade, so the replay gives other pages | reading the code of batches | fixed | `TestAnEntryThatTheLastReleaseSkippedIsSkippedAgain` |
| [1543](1543-refused-void-keeps-the-allotment.md) | E | A ledger that refuses a Void can leave a connector's money counted as held for good | `FuzzStages` | fixed | `FuzzStages` |
| [1560](1560-old-open-does-not-decode.md) | A | A ledger whose log has the opening of an account cannot be upgraded, and the old release then refuses it too | a tester of the ledger's disk, with the released programs | fixed | `TestAnOldEntryDoesWhatItDidInItsRelease` |
| [1561](1561-upgrade-loses-lookalike.md) | A | An upgrade loses an account whose name looks like another's, with every payment to it and from it | a tester of the ledger's disk, behind [bug 1560](1560-old-open-does-not-decode.md) | fixed | `TestAnOldEntryDoesWhatItDidInItsRelease` |
| [1562](1562-peers-file-hides-slots.md) | A | Another replica's file, in place of one's own, makes filled slots seem empty | a tester of the ledger's disk | fixed | `TestAnotherReplicasFilesHideNoKey` |
| [1563](1563-damaged-copy-replaces-backup.md) | A | A damaged copy replaces a sound backup | a tester of the ledger's disk | fixed | `TestDamageThatAStartWouldNotReadKeepsTheLastBackup` |
| [1564](1564-chosen-name-reads-a-history.md) | D | An account with a chosen name has the leader read all a busy account's history for one empty page | a tester of the ledger's disk | fixed | `TestANameThatWasChosenToCollideDoesNotReadAnothersHistory` |
| [1565](1565-backup-keeps-rotten-file.md) | E | A backup keeps a file that has rotted in it, and only `relay ledger verify` says so | a tester of the ledger's disk | fixed | `TestABackupDoesNotKeepAFileThatHasRottedInIt` |
| [1566](1566-two-names-with-one-key.md) | D | A customer with two names of one key can have the leader read one's whole history for the other's empty page | a tester of the ledger's disk, by reading | fixed | `TestAPageOfAnAccountWithAnothersKeyPauses` |
| [1580](1580-deadline-passed-on-a-lost-hop.md) | B | A sender is told `deadline_passed` on the word of a ledger that has lost the last hop, which is then put back | an attack on the fixes of bugs 1001, 1258 and 1259 | fixed | `TestASenderIsNotToldThatNobodySignedByALedgerThatHasLostTheHop` |
| [1581](1581-a-frozen-hop-does-not-speak-for-a-key.md) | A | A key with no readable stub may pay twice if a second ledger's backup holds the hop before its last payout | a random search of single payments, 2 runs of 1,000 | fixed | `TestAKeyDoesNotPayAgainIfItsLastPayoutFollowsAFrozenHop` |
| [1600](1600-filed-for-ever.md) | E | After a restore, a wallet sends its ledger empty commands without end | the trial of the wallet and the loop | fixed | `TestAnOfferThatWentWithItsEraIsNotFiledForEver` |
| [1601](1601-shut-ledger-hides-records.md) | E | While a restored ledger is shut, its wallet neither lists nor ends the offers that the backup has | the trial of the wallet and the loop | fixed | `TestTheOffersInABackupAreListedAndEndWhileItsLedgerIsShut` |
| [1602](1602-twin-offered-with-a-ticket.md) | B | A merchant that asks for tickets can be offered an ID that has ended, and is never told that this offer is over | the trial of the wallet and the loop | fixed | `TestAnIDThatHasEndedIsNotOfferedAgainWithATicket` |
| [1603](1603-scan-across-a-restore.md) | A | If a second ledger is restored while a connector reads its hops, the connector can pay for nothing, and no break says so | the trial of the wallet and the loop | fixed | `TestAHopIsNotMissedWhenItsLedgerIsRestoredBetweenTwoPages` |
| [1620](1620-a-minute-at-the-top-rate-stalls.md) | E | `meridian` passes for 20 s at rates at which it fails for 60 s | a benchmark | **open** | `TestARateThatPassesBrieflyPassesForAMinute` |
| [1660](1660-a-committee-collapses-under-a-surge.md) | E | A committee that a surge has put half a second behind does far less than it could, for some ten seconds | the simulator | **open** | `TestASurgeIsCarriedAtTheNotariesCapacity` |
| [1700](1700-restore-audit-settles-before-a-wallet-has-checked.md) | E | The simulator's audit of a restore may settle the breaks before a wallet has listed its own | `relay-lab sim --horizon --restore`, in one seed of 450 | fixed | `TestTheAuditOfARestoreWaitsForTheWalletsBreaks` |
| [1701](1701-a-one-way-wallet-reads-the-archive-at-each-start.md) | E | A wallet that only receives, or only sends, reads its ledger's whole archive in the background at each start | reading, while the horizon was built | fixed | `TestAWalletWithNoMarkInItsHistoryReadsItOnlyOnce` |
| [1702](1702-a-time-that-was-set-back-holds-the-floor.md) | D | After a lone replica's time has been set back, it archives nothing more until the wrong time has come | reading, while the horizon was built | **open** | `TestALoneReplicaArchivesAfterItsTimeIsSetBack` |
| [1703](1703-a-lost-volume-has-no-way-round.md) | D | Webhooks and a bank's commits cannot be told to pass over volumes that are lost for good | reading, while the horizon was built | fixed | `TestWebhooksGoOnPastAVolumeThatIsAway` |
| [1720](1720-made-up-payments-keep-seats.md) | E | Five hostile wallets can hold all of a notary's seats for as long as they make up a payment a day under each | reasoning, while fixing bug 514 | **open** | `TestMadeUpPaymentsDoNotKeepASeat` |
| [1800](1800-standby-lacks-desk-token.md) | D | A standby that is made for a connector with a desk does not start | an independent trial | fixed | `TestASecondNodeGetsTheDesksToken` |
| [1801](1801-repeat-passes-for-another-order.md) | E | `relay pay` answers "Paid" to a repeat with a higher minimum, another name or other party data | an independent trial | fixed | `TestCommandsForPeople` |
| [1802](1802-party-data-gone-at-the-horizon.md) | B | Beyond the horizon, a receiver's provider is told that a payment with party data does not exist | an independent trial | fixed | `TestPartyDataAndAReturnsAnswerOutlastTheHorizon` |
| [1803](1803-takeover-forgets-prices.md) | E | A connector's takeover breaks its firm quotes, and ends orders as `no_route` until it is fed | an independent trial | fixed | `TestATakeoverKeepsFedPricesAndFirmQuotes` |
| [1804](1804-quote-beyond-largest.md) | E | A quote is given, and called firm, for more than its connector's `largest` | an independent trial | fixed | `TestAQuoteKeepsToItsConnectorsLimits` |
| [1820](1820-close-taken-to-another-branch.md) | A | A member takes its Close to another branch of a forked log, and a payment that has a fast seal is then aborted | a tester | fixed | `TestAMemberTakesNoCloseToAnotherBranch` |
| [1821](1821-signed-crashes-an-origin.md) | D | A `Signed` crashes a sender's wallet whose directory lacks a ledger of the payment's route | a tester | fixed | `TestAnOriginThatHasLostPartOfItsDirectorySurvivesASigned` |
| [1822](1822-verify-meets-a-renamed-file.md) | B | `relay archive verify` fails on a sound archive if its node renames a file meanwhile | the outside check, with `--seed 1820 --horizon 4` | fixed | `TestAnArchiveVerifiesWhileItsNodeRenamesAFile` |
| [1823](1823-no-successor-after-256-retirements.md) | D | Once 256 committees of the same members have retired, a wallet that restarts cannot have the next one founded | reasoning | fixed | `TestOneAnswerNamesEveryRetiredCommitteeOfTheSameMembers` |
| [1840](1840-voters-left-behind.md) | A | Voters that a restore left behind come back, and serve beside the restored ledger | the trial of membership | fixed | `TestVotersThatARestoreLeftBehindStayOut` |
| [1841](1841-upgraded-disk-guesses-members.md) | A | An upgraded disk takes its members from a changed entry, and loses confirmed transfers | the trial of membership | fixed | `TestAnUpgradedDiskKeepsItsMembersThoughTheEntryHasChanged` |
| [1842](1842-overwritten-record-holds-starts.md) | D | A change that was never committed keeps a ledger from starting, if its newcomer is gone | the trial of membership | fixed | `TestARecordThatWasOverwrittenHoldsUpNoStart` |
| [1843](1843-shrinks-to-a-follower.md) | E | A ledger whose new voter is down shrinks to one of the replicas that were to lose their votes | the trial of membership | fixed | `TestALedgerShrinksOnlyOnceItsNewVoterHasCaughtUp` |
| [1844](1844-slow-copy-under-a-short-horizon.md) | E | Under a horizon of seconds and a slow disk, an empty replica took 40 s to come back, and refunds were late | the trial of membership | **open** | `TestAnEmptyReplicaSoonComesBackUnderAShortHorizon` |
| [1860](1860-a-paid-order-is-found-as-refunded.md) | B | Beyond the horizon, an order that paid can be closed as refunded | the independent trial of the horizon | fixed | `TestAKeyWhoseTimeCameBetweenTwoAttemptsKeepsItsAnswer` |
| [1861](1861-a-far-expiry-outlasts-its-record.md) | A | A connector's escrow with a far expiry can be paid twice | the independent trial of the horizon | fixed | `TestAConnectorsPrepareThatWouldOutlastItsRecordIsNotPaidTwice` |
| [1862](1862-a-quiet-export-closes-at-zero.md) | B | The export of a quiet period closes at the cursor 0 | the independent trial of the horizon | fixed | `TestTheExportOfAQuietPeriodEndsWhereTheNextCanGoOn` |
| [1863](1863-an-old-transfer-lacks-funds.md) | B | A repeat of a desk's old transfer is told `insufficient_funds` | the independent trial of the horizon | fixed | `TestATransferLeavesWhatPaymentsHaveBeenPromised` |
| [1864](1864-a-record-out-of-reach-is-taken-for-none.md) | B | An incoming payment whose record is out of reach is judged afresh | the independent trial of the horizon | fixed | `TestAPaymentWhoseRecordIsOutOfReachIsNotJudgedAfresh` |
| [1865](1865-a-halt-is-not-logged-after-a-restart.md) | E | A replica that starts from a checkpoint with a halt does not log why it has stopped | `lab/check/setbacks.py`, with a horizon of 3 s | fixed | `TestAReplicaWhoseCheckpointHasAHaltSaysSoWhenItStarts` |
| [1880](1880-home-ledger-stops-a-connector.md) | A | A ledger that lies can stop a connector, and so cost it payments between two others | a tester of standbys | fixed | `TestNoLedgerCanStopAConnectorThatHasNoPartner` |
| [1881](1881-waiting-node-takes-any-price.md) | A | A connector's waiting node takes any rate, and offers it when it takes over | a tester of standbys | fixed | `TestATakeoverOffersThePricesThatARestartWould` |
| [1882](1882-short-gap-beside-a-lone-replica.md) | A | With `standby_claims`, a connector loses a payment within the bounds of ledgers that have one replica | a tester of standbys | fixed | `TestAStandbyClaimsWhenLoneReplicasFailAtTheWorstMoments` |
| [1883](1883-waiting-node-lacks-a-pair.md) | A | While its home ledger is down, a connector's waiting node does not claim on a ledger that its file lacks | a tester of standbys | fixed | `TestAWaitingNodeClaimsOnAPairThatItsFileLacksWhileItsHomeIsDown` |
| [1900](1900-quote-on-hearsay.md) | B | A quote through a sleeping connector has an old price, and is refused as `not_firm` though the connector is firm | an independent check | fixed | `TestAQuoteThroughSleepingConnectorsCanBeFirm` |
| [1901](1901-false-listing-outlasts-its-cause.md) | B | A listing that is dated ahead, or is a thief's, hides a sleeping connector even after the revocation | an independent check | fixed | `TestAFalseListingDoesNotHideASleepingConnectorForGood` |
| [1902](1902-busy-after-a-brief-stall.md) | E | After a brief pause or cut, a wallet that takes a few hundred orders a second tells quiet customers that it is `busy` | an independent check | fixed | `TestPaymentsThatComeBackFromAPauseAreNoSurge` |
| [1920](1920-a-start-above-capacity-does-not-recover.md) | E | A network that starts a little above its capacity pays far less than it can | a benchmark | **open** | `TestAStartJustAboveCapacityRecovers` |
| [2100](2100-national-with-standbys-never-starts.md) | D | `national` with standbys never becomes ready on 240 cores | a benchmark | fixed | `TestANodeThatHasJustTakenOverOnFullMachinesIsGivenTime` |
| [2101](2101-uneven-machines-collapse.md) | B | On uneven machines Meridian collapses at 55 million an hour, and refunds come over a minute late | a benchmark | **open** | `TestMeridianOutlastsNoisyNeighbours` |
| [2140](2140-a-siege-begins-as-a-surge.md) | E | As a siege begins, its wallet refuses payments on other corridors that wait for their receivers | the simulator | fixed | `TestASiegeThatBeginsCostsOtherCorridorsNothing` |
| [2141](2141-a-flood-can-miss-unnoticed.md) | E | A notary's second flood can fall on a committee that wallets have left, and the audit may not notice | reading a run's escrows | fixed | `TestDustDoesNotHideThatANotarysFloodHasMissed` |
| [2142](2142-a-hop-stamped-before-its-incoming-escrow.md) | B | On a starved machine, a hop without consents was stamped 54 ms before its incoming escrow | the outside check | fixed | `TestNoRecordIsDatedBeforeItWasAskedFor` |
| [2160](2160-a-quiet-account-visits-every-volume.md) | E | The history of a quiet account visits every volume of the archive | a benchmark, and reading | fixed | `TestTheHistoryOfAQuietAccountIsOnePage` |
| [2161](2161-a-quote-just-beyond-a-ceiling.md) | B | A quote is given for up to twice what a connector's ceiling has room for | its author, while fixing [bug 1804](1804-quote-beyond-largest.md) | fixed | `TestTheLargestFirmQuoteIsPaid` |
| [2180](2180-statement-across-a-restore.md) | B | A statement that is being read while its ledger is restored mixes two histories, and passes for whole | a tester of what is stored | fixed | `TestAStatementDoesNotGoOnAcrossARestore` |
| [2200](2200-slow-greetings-hide-a-successor.md) | E | Among 40 wallets, the successor of a node that hung served some only after 5.7 s | an independent trial | fixed | `TestEveryWalletReachesTheSuccessorOfAHungNodeInTime` |
| [2201](2201-a-restarting-replica-backs-a-demotion.md) | E | A leader proposed a demotion on the word of a replica that was restarting | an independent trial | fixed | `TestAReplicaThatIsRestartingBacksNoDemotion` |
| [2202](2202-a-pause-makes-an-old-price-firm.md) | B | A connector that woke from a pause honoured a fed price that had long expired | an independent trial | fixed | `TestAPriceThatEndedDuringAPauseIsNotFirmAfterIt` |
| [2203](2203-a-starved-wallet-ends-an-order-late.md) | E | On a starved machine, a universal order ended just over 5 s after its refund | the outside check | **open** | `TestAnOrderEndsSoonAfterItsRefund` |
| [2301](2301-last-holders-order.md) | A | A waiting order of a closed account's last holder is paid with the next holder's money | an independent trial | fixed | `TestAnAccountWithAWaitingOrderDoesNotChangeHands` |
| [2302](2302-halt-misses-waiting-orders.md) | A | Orders sent during an outage pass the halt after a restore: a frozen account pays, and withdrawn money is spent again | an independent trial | fixed | `TestAnOrderThatWaitsThroughARestoreIsNotPaid` |
| [2303](2303-last-holder-spends-after-restore.md) | A | The token of an account's last holder works again, and spends the new holder's money | an independent trial | fixed | `TestNoRestoreBringsBackAnAccountsOwnToken` |
| [2304](2304-returns-exceed-after-restore.md) | A | A payment of 1,000 is returned for 1,900 | an independent trial | fixed | `TestAReturnThatWaitsAsABreakCountsAgainstItsOriginal` |
| [2305](2305-backup-replaces-another-ledgers.md) | A | `relay ledger backup` destroys another ledger's backup, and exits 0 | an independent trial | fixed | `TestARestoredLedgerDoesNotReplaceAnotherLedgersBackup` |
| [2306](2306-fees-set-at-once.md) | A | Two `relay fees set` both succeed, and one is lost | an independent trial | fixed | `TestOfTwoChangesToFeesNeitherIsLost` |
| [2307](2307-payroll-one-typo.md) | B | One mistyped amount has a payroll's other rows paid a thousandth, with exit 0 | an independent trial | fixed | `TestNoRowOfAPayrollChangesAnothersAmount` |
| [2308](2308-payroll-sorted-header.md) | B | A payroll drops the rows above its header, with exit 0 | an independent trial | fixed | `TestAPayrollLosesNoRow` |
| [2309](2309-payroll-unquoted-comma.md) | B | A payroll's unquoted `12,500.00` pays 12.00 | an independent trial | fixed | `TestAPayrollPaysNoPartOrNeighbourOfAnAmount` |
| [2310](2310-export-at-the-boundary.md) | B | A deposit is in neither of two adjoining exports | an independent trial | fixed | `TestNoReportIsGivenOfAPeriodThatHasNotEndedOnTheLedger` |
| [2311](2311-trades-after-pair-removed.md) | B | A connector's desk calls paid trades `lost` and `kept` | an independent trial | fixed | `TestATradeOnAForgottenLedgerIsNeitherLostNorKept` |
| [2312](2312-reload-drops-fed-prices.md) | B | A reload for one pair withdraws every fed pair, and a firm quote is dishonoured | an independent trial | fixed | `TestAReloadWithdrawsOnlyTheFedPricesThatItWouldRefuse` |
| [2313](2313-backup-keeps-bad-closing.md) | B | A notary's backup says "up to date" while a closing in it is damaged or missing | an independent trial | fixed | `TestABackupMendsWhatItsDiskHasLostOrDamaged` |
| [2314](2314-lost-disk-after-wind-up.md) | D | After a winding up, a notary with a new disk waits for its operator, and the others may not stop while a ledger may hold an escrow | an independent trial | **open** | `TestANotaryThatLosesItsDiskAfterAWindingUpIsReadyUnattended` |
| [2315](2315-volume-not-fetched.md) | E | A damaged volume that is taken out, as the guide says, is not fetched again | an independent trial | fixed | `TestAVolumeThatIsTakenOutIsFetchedOnceAReadNeedsIt` |
| [2316](2316-snapshot-after-read-error.md) | A | A new replica gets a ledger's balances without its history, so a confirmed payment vanishes and its key pays again | an independent trial | fixed | `TestASnapshotIsWholeOrNeverEndsWhicheverReadFails` |
| [2317](2317-pays-on-while-claims-hang.md) | A | A connector goes on paying out while its claims hang, and loses up to 86% of an account that is capped at 50% | an independent trial | fixed | `TestAPayoutCountsAgainstTheCapUntilItsClaimIsPaid` |
| [2318](2318-old-image-serves-alone.md) | A | One old disk of three leads alone, loses a confirmed transfer, and halts the two sound replicas | an independent trial | fixed | `TestAnImageFromBeforeTheLedgerGrewWaitsForItsEntry` |
| [2319](2319-standby-exits-at-takeover.md) | A | A ready standby exits at its takeover, and the payments under way are never claimed | an independent trial | fixed | `TestAConnectorWhoseTakeoverFailsGoesOnClaiming` |
| [2320](2320-return-to-next-holder.md) | A | A return pays the next holder of the sender's closed account | an independent trial | fixed | `TestAReturnPassesOnlyBetweenTheHoldersOfItsOriginal` |
| [2321](2321-next-holder-inherits-keys.md) | A | A reopened account keeps its last holder's keys and statement, so a deposit is confirmed and not made | an independent trial | fixed | `TestTheNextHolderInheritsNothing` |
| [2322](2322-return-of-zero.md) | A | A return of 0 sends the whole payment back | an independent trial | fixed | `TestAReturnOfNothingIsRefused` |
| [2323](2323-accounts-file-two-holders.md) | A | Opening accounts gives two people one account, and renames an existing customer, with exit 0 | an independent trial | fixed | `TestOpeningNeverRenamesOrSharesAnAccount` |
| [2324](2324-console-back-pays-twice.md) | A | In the console, Back and a second try pay twice, and an order that waits is in no list | an independent trial | fixed | `TestAWaitingOrderIsListedAndOwnsItsKey` |
| [2325](2325-console-double-click.md) | A | In the console, a double click undoes a freeze, or closes the account | an independent trial | fixed | `internal/console/browser/run` |
| [2326](2326-ready-without-closings.md) | A | A notary is ready before it has any closing, so disks lost in turn leave an atomic payment half done | an independent trial | fixed | `TestDisksThatAreLostInTurnLoseNoClosing` |
| [2327](2327-notary-archive-disk-lost.md) | A | A notary that lost only its archive disk never copies its closings again, and says that it is ready | an independent trial | fixed | `TestDisksThatAreLostInTurnLoseNoClosing` |
| [2328](2328-no-halt-after-first-use.md) | A | A restore does not halt money if the back office was first used after the backup, so withdrawn cash is spent again | an independent trial | fixed | `TestARestoreHaltsAProviderWhoseBackOfficeIsNewerThanTheBackup` |
| [2329](2329-payroll-pays-twice-after-restore.md) | A | A payroll between pooled customers calls posted rows failed, and `--retry-failed` pays them again | an independent trial | fixed | `TestAnOrderThatWasHeldInTheBackupAndThenPostedIsNotCalledUnpaid` |
| [2330](2330-credited-twice-after-restore.md) | A | A repeated lost order credits a pooled receiver twice | an independent trial | fixed | `TestALostOrderFromTheLedgerIsNotCreditedAgain` |
| [2331](2331-webhook-twice-after-restore.md) | A | Payments that are put back come again under new `webhook-id`s, so an endpoint credits them twice | an independent trial | fixed | `TestAPaymentThatIsPutBackKeepsItsWebhookID` |
| [2332](2332-settled-break-credits-twice.md) | A | Settling an `undelivered` break credits a pooled customer again | an independent trial | fixed | `TestASettledBreakCreditsAPooledCustomerOnce` |
| [2333](2333-settled-break-refunds-sender.md) | A | `settle --all` gives a pooled sender its money back, and the payment stays paid | an independent trial | fixed | `TestAnAdvanceForAPooledSenderIsTheBanks` |
| [2334](2334-name-split-elsewhere.md) | B | The name check confirms another person ("Lin An" for Li Nan), and the order is paid | an independent trial | fixed | `TestNamesAreComparedAsPeopleWriteThem` |
| [2335](2335-closed-account-matches.md) | B | A closed account still matches its name, and a holder's own name in capitals or plain letters does not | an independent trial | fixed | `TestNamesAreComparedAsPeopleWriteThem` |
| [2336](2336-watched-name-with-ampersand.md) | B | "Smith & Sons" is paid, though both banks' watchlists have it | an independent trial | fixed | `TestAWatchedNameIsFoundHoweverItIsWritten` |
| [2337](2337-console-done-for-what-it-dropped.md) | B | The console says "Done." for a freeze or a withdrawal that it dropped | an independent trial | fixed | `internal/console/browser/run` |
| [2338](2338-payroll-ditto-marks.md) | B | Ditto marks drop a payroll's row, with exit 0 | an independent trial | fixed | `TestAPayrollLosesNoRow` |
| [2339](2339-payroll-currency-unread.md) | B | A payroll's `500,USD` pays 500 KES | an independent trial | fixed | `TestAPayrollInAnotherCurrencyIsRefusedWhereverItSaysSo` |
| [2340](2340-payroll-check-passes-wrong-file.md) | B | A payroll with unknown receivers passes its check, and is sent | an independent trial | fixed | `TestTheCheckPassesNoReceiverThatItCouldNotAskAbout` |
| [2341](2341-payroll-rerun-stuck.md) | B | A pooled payroll that is run again leaves rows unpaid, calls them possibly paid, and never retries them | an independent trial | fixed | `TestAPayrollGoesOnPastAReservationThatADeadWalletLeft` |
| [2342](2342-fee-for-one-account.md) | B | `relay fees set kenya:3 --fixed 0` ends every customer's fee | an independent trial | fixed | `TestACommandForAWholeLedgerTakesNoAccount` |
| [2343](2343-pay-send-takes-another-order.md) | B | `relay pay --send 500` exits 0 and `paid` for another order, of 5.00 | an independent trial | fixed | `TestAWaitingOrderIsListedAndOwnsItsKey` |
| [2344](2344-pay-repeat-with-quote-and-deadline.md) | B | A true repeat of `relay pay --quote --deadline` gets `key_reused`, though it was paid | an independent trial | fixed | `TestARepeatOfAQuoteWithADeadlineGetsItsFirstAnswer` |
| [2345](2345-cut-off-node-keeps-its-clients.md) | B | A wallet node that is cut off keeps its clients, and tells them `not_found`, `unauthenticated`, or nothing | an independent trial | fixed | `TestAWalletThatIsCutOffDeniesNoOffer` |
| [2346](2346-stream-resume-misses-refund.md) | B | A resumed stream never tells of a refund | an independent trial | fixed | `TestAStreamResumesBetweenTheTwoEndsOfARefund` |
| [2347](2347-verify-passes-dead-backup.md) | B | `ledger verify` says "all sound" of a backup that cannot be restored | an independent trial | fixed | `TestVerifyNamesAnyFileOfABackupThatIsChangedOrMissing` |
| [2348](2348-notary-backup-without-archive.md) | B | A notary's backup says "up to date" though it could not list the closings | an independent trial | fixed | `TestABackupThatMayLackClosingsFails` |
| [2349](2349-profit-after-tiny-trade.md) | B | One payment of 1 JPY has the desk report 24 times its profit | an independent trial | fixed | `TestATinyTradeDoesNotSetTheDaysRate` |
| [2350](2350-replaced-wallet-names-wrong-sender.md) | B | History and webhooks name the connector as the sender, and a return fails | an independent trial | fixed | `TestAWalletThatHasLostItsKeyNamesNoWrongSender` |
| [2351](2351-decline-told-as-stuck.md) | B | A declined payment is told as "stuck on its way" | an independent trial | fixed | `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost` |
| [2352](2352-closed-account-order-blames-connector.md) | B | An order from a closed account uses up its key, and blames a connector | an independent trial | fixed | `TestAClosedAccountIsNoAccount` |
| [2353](2353-console-shows-what-is-not-so.md) | B | The console shows a dead wallet as up, advises a thousand times the amount, and shows old prices and impossible quotes | an independent trial | fixed | `internal/console/browser/run` |
| [2354](2354-nested-parties-stall.md) | C | One customer's oversized `parties` stall the wallet for all | an independent trial | fixed | `TestOversizedPartyDataIsRefusedBeforeItIsSorted` |
| [2355](2355-archive-read-stops-payments.md) | D | One customer's statement of archived payments has 90% of another's orders refused | an independent trial | fixed | `TestReadsOfTheArchiveNeitherMakeALedgerSlowNorHoldUpOtherReads` |
| [2356](2356-webhook-stops-wallet.md) | D | A wallet that is given its first `[webhook]` exits at every start | an independent trial | fixed | `TestAFirstWebhookNeedsNoOldVolume` |
| [2357](2357-restore-prefers-damaged-copy.md) | D | A restore takes a damaged copy over a sound one and exits 0, and the ledger dies | an independent trial | fixed | `TestARestorePassesOverCopiesThatAreDamagedOrEmpty` |
| [2358](2358-standby-lost-by-key-change.md) | D | A change of keys by the guide leaves the standby unable to take over, in silence | an independent trial | fixed | `TestTheGuidesStandbys` |
| [2359](2359-deleted-account-stops-commits.md) | D | Deleting an account that has an open offer panics the bank's core, and stops all postings | an independent trial | fixed | `TestACommitIsTakenAfterEveryEmptyAccountIsDeleted` |
| [2360](2360-core-stuck-after-failover.md) | D | The bank's core does not follow a failover from a hung PostgreSQL primary | an independent trial | fixed | `TestTheCoreLeavesAPrimaryThatHangs` |
| [2361](2361-wind-up-by-a-quorum.md) | D | A winding up by three of four notaries gets no successor, and no atomic payment is paid | an independent trial | fixed | `TestACommitteeThatAQuorumHasWoundUpGetsASuccessor` |
| [2362](2362-hung-archive-ignores-sigterm.md) | D | A replica is still there 30 s after SIGTERM | an independent trial | fixed | `TestAReplicaStopsThoughItsArchiveHangs` |
| [2363](2363-only-route-is-given-up.md) | E | An order is given up 58 s before its deadline | an independent trial | fixed | `TestAnOrderWaitsForItsOnlyConnectorThoughThatHasStalledOnce` |
| [2364](2364-locked-before-screening.md) | E | Money is locked before screening | an independent trial | fixed | `TestAnOrderThatWaitedIsScreenedBeforeItLocks` |
| [2365](2365-ceiling-set-by-reload.md) | E | A connector passes its ceiling | an independent trial | fixed | `TestACeilingCountsEveryPaymentUnderWay` |
| [2366](2366-cap-forgotten-at-restart.md) | E | A connector passes its universal share | an independent trial | fixed | `TestTheCapCountsAnEarlierRunsPaymentsWhileTheirLedgerIsAway` |
| [2367](2367-deposed-node-sleeps.md) | E | A takeover takes 12 s | an independent trial | fixed | `TestANodeThatIsDeposedOftenStandsByAtOnce` |
| [2368](2368-leaders-tight-disk-refuses.md) | E | Orders get `disk_full` though two replicas have room | an independent trial | fixed | `TestCustomersAreNotRationedWhileAMajorityHasPlentyOrOnceSpaceIsAdded` |
| [2369](2369-restore-stops-at-unusable-copy.md) | E | One empty or corrupt copy fails a whole restore | an independent trial | fixed | `TestARestorePassesOverCopiesThatAreDamagedOrEmpty` |
| [2370](2370-backup-killed-at-the-swap.md) | E | A backup cannot be restored by its name | an independent trial | fixed | `TestABackupIsFoundThoughTheNextWasKilledAtTheSwap` |
| [2371](2371-declined-is-offered-again.md) | B | A declined payment is locked and offered again, and can then be paid | an independent trial | fixed | `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost` |
| [2372](2372-verify-misses-lost-closings.md) | B | `archive verify --through` passes a notary's archive that has lost 19 of 20 closings | an independent trial | fixed | `TestEveryCommitteeMustReachTheDeadlineThatIsAskedFor` |
| [2373](2373-accept-not-repeated-in-time.md) | E | A saved acceptance is refunded, though the notaries were back 3 s before its deadline | an independent trial | fixed | `TestAnAcceptanceIsRepeatedWhenTheNotariesComeBackBeforeItsDeadline` |
| [2401](2401-paid-and-unpaid-after-a-restore.md) | A | A receiver that was told `paid` for a universal payment is not paid after a restore | a review | fixed | `TestAReceiverKeepsAPaymentThoughItsWalletDiesWithItsLedger` |
| [2402](2402-opens-without-an-unknown-connector.md) | A | A restored ledger opens without a connector that it has not heard of, and a key pays twice | a review | fixed | `TestARestoredLedgerAsksNotariesWhichConnectorsThereAre` |
| [2403](2403-paid-on-a-bare-signature.md) | A | A sender is charged and told `paid` while a universal payment's last hop is refunded | a review | fixed | `TestASignedChargesNoSenderWhoseLastHopIsRefunded` |
| [2404](2404-a-waiver-lets-a-key-pay-again.md) | A | After a waiver a repeated key pays again, and a final answer can turn into `paid` | a review | fixed | `TestAfterAWaiverOnlyKeysThatAreProvablyNewCanPay` |
| [2405](2405-a-late-hop-exceeds-a-limit.md) | A | A grant's limit or a bill is exceeded by a hop that is put back after the ledger has opened | a review | fixed | `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted` |
| [2406](2406-a-starved-connector-loses.md) | A | An honest connector loses universal payments if it or a ledger is stalled for longer than the published bounds allow | a review | **open** | `TestAConnectorThatIsStarvedBeyondItsGapLosesNothing` |
| [2407](2407-a-standby-gap-is-too-short.md) | A | A connector with a standby can miss a claim on a pair that the standby's file lacks | a review, and again by a later one (K11) | fixed | `TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks` |
| [2408](2408-a-hop-expires-during-a-restore.md) | A | A connector that hides a lost payment lets a repeat of it reach its receiver again | a review | **open** | `TestAPaymentThatAConnectorHidesReachesItsReceiverOnce` |
| [2409](2409-refunded-turns-into-refused.md) | B | After a restore, a repeat of an order that was told `refunded` is told `refused` | a review | fixed | `TestAnOrderThatWasRefundedIsStillRefundedAfterARestore` |
| [2410](2410-a-lost-payment-stays-posted.md) | A | A payment that a restore loses for good stays posted in a bank's core | a review | **open** | `TestAPaymentThatTheCoreHasPostedIsChargedAfterARestore` |
| [2411](2411-reconciling-misses-hops.md) | A | Reconciling does not put back every hop that has a survivor | a review | fixed | `TestAPayoutOnAForgottenLedgerIsFound` |
| [2412](2412-a-ledger-that-went-back-serves-on.md) | A | A ledger that has gone back serves on while all its callers are down, and a repeated order can then pay twice | a review (K12) | fixed | `TestAKeyPaysOnceThoughItsLedgerGoesBackWhileEveryWitnessIsDown` |
| [2413](2413-escrows-of-a-wound-up-committee.md) | A | Atomic escrows that no member has decided stay locked if a wound-up committee has a silent member | a review | fixed | `TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent` |
| [2414](2414-replay-after-an-unfinished-copy.md) | A | A replica that replays its log after an unfinished copy may apply a repeat differently from its peers | a review | fixed | `TestAnUnfinishedCopyDoesNotHideTheFirstRecordOfASlotThatIsFilledAgain` |
| [2415](2415-a-final-answer-changes.md) | B | After a restore, `refunded` or `refused` can turn into `paid` with no waiver | a review | fixed | `TestAFrozenEscrowIsNotRefundedAndThenPaid` |
| [2416](2416-a-return-finds-no-original.md) | B | A return is refused as `no_original` though its original was paid | a review | fixed | `TestAPaymentIsNotCalledUnknownWhileItsRecordMayBeOnItsWay` |
| [2417](2417-a-restart-breaks-a-firm-quote.md) | B | A firm quote is broken by its connector's restart, or by the end of its pair's price | a review | fixed | `TestAFirmQuoteIsHonouredAfterItsConnectorRestarts` |
| [2418](2418-a-restore-revives-credentials.md) | C | A restore brings ended tokens back | a review | **open** | `TestATwinThatIsFirstToARestoredLedgerDoesNotServe` |
| [2419](2419-a-cipher-of-our-own.md) | C | Letters use a cipher of our own and short pseudonyms, which have had no independent review | a review | fixed | `TestASealedTextOpensOnlyAsItWasSealed` |
| [2420](2420-fresh-misses-its-mark.md) | E | Under a siege of new accounts, fewer than 99% of honest payments are paid | a review | fixed | `TestHonestPaymentsOutlastASiegeOfNewAccounts` |
| [2421](2421-targets-of-speed-and-scale.md) | E | Targets of speed, scale and storage are missed | a review | **open** | `TestPaymentsRoundTheWorldMeetTheirMarks` |
| [2422](2422-a-sound-majority-waits.md) | A | A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back | a review (K22) | fixed | `TestASoundMajorityServesUnattendedThoughOneOfItWasDemoted` |
| [2423](2423-a-dead-ledger-keeps-others-shut.md) | D | One dead ledger keeps every restored ledger shut until a waiver | a review | **open** | `TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown` |
| [2424](2424-disks-fill-in-the-end.md) | D | Nothing deletes archives, so a disk fills in the end and its ledger refuses work | a review | fixed | `TestReplicasShareOneCopyInAStoreAndServeItsHistory` |
| [2425](2425-a-closing-has-no-bound.md) | D | Made-up payments with one deadline make a closing that is too large to copy | a review | fixed | `TestAClosingIsBoundedThoughItsPaymentsShareADeadline` |
| [2480](2480-query-parameters-are-ignored.md) | B | The API ignores a misspelt query parameter, and answers another question | an independent trial | fixed | `TestNoPartOfAQueryIsIgnored` |
| [2481](2481-unknown-subcommand-succeeds.md) | B | A misspelt command, such as `relay accounts frezee`, does nothing and exits with 0 | an independent trial | fixed | `TestAnUnknownCommandIsAMistake` |
| [2482](2482-empty-argument-is-absent.md) | A | An empty argument is taken for none, so `relay pay --key ""` pays at each run | an independent trial | fixed | `TestAnEmptyArgumentIsAMistake` |
| [2483](2483-redirect-passes-for-success.md) | B | Behind a proxy that redirects, a freeze is confirmed and not made | an independent trial | fixed | `TestARedirectIsNotTakenForSuccess` |
| [2484](2484-paid-with-the-status-of-unpaid.md) | B | `relay pay --receipt` pays, and exits as if it had not, if it cannot write the file | an independent trial | fixed | `TestNothingIsPaidIfItsReceiptCannotBeSaved` |
| [2485](2485-a-missing-call-is-a-free-key.md) | B | During an upgrade, the new `relay pay` calls a paid order's repeat `key_reused` | an independent trial | fixed | `TestAWalletThatLacksACallDoesNotMakeAKeyFree` |
| [2486](2486-a-thiefs-auto-accept-stands.md) | C | Automatic acceptance that a thief of a wallet's key turned on stays on after the revocation | CI | fixed | `TestAutomaticAcceptanceThatAThiefTurnedOnEndsWithTheRemedy` |
| [2500](2500-reinstated-into-closed-account.md) | A | After a restore, a payment is put back into a closed account, and its next holder gets the money | an independent trial | fixed | `TestAHopIsNotPutBackIntoAClosedAccount` |
| [2501](2501-trial-archive-believed.md) | B | A replica serves an earlier trial's archive as the ledger's history | an independent trial | fixed | `TestTheArchiveOfATrialIsNotTakenForTheLedgers` |
| [2502](2502-reused-name-keeps-replicas-out.md) | D | A replica never rejoins if another's name was used again while it was away | an independent trial | fixed | `TestANameCanBeUsedAgainWhileAFollowerIsAway` |
| [2503](2503-may-stop-beside-full-disk.md) | B | `may-stop` allows a stop after which the ledger refuses every order | an independent trial | fixed | `TestAReplicaMayNotStopIfTooFewOthersHaveSpace` |
| [2504](2504-two-voters-not-fragile.md) | A | A ledger of two voters does not say that it is fragile, and a restart costs a connector a payment | an independent trial | fixed | `TestALedgerOfTwoVotersIsFragile` |
| [2505](2505-growth-stops-lone-replica.md) | D | Adding replicas stops a lone one that has a damaged old segment | an independent trial | fixed | `TestALoneReplicaWithADamagedOldSegmentCanGrow` |
| [2506](2506-vacant-start-deletes-ledger.md) | A | A lone replica deletes its ledger if the disk is mounted just after it starts | an independent trial | fixed | `TestADiskThatArrivesAfterAStartOnAnEmptyFolderIsLeftAsItIs` |
| [2507](2507-revoked-key-in-decimal.md) | E | `relay archive verify` names a key in a form that `--trust` does not take | an independent trial | fixed | `TestARevokedSealerIsNamedAsItMustBeTrusted` |
| [2508](2508-deliveries-called-checked.md) | B | A wallet tells a restored ledger that its deliveries are checked when one could not be | a review | fixed | `TestAWalletDoesNotFinishWhileAPaymentCanBeNeitherCheckedNorListed` |
| [2509](2509-failed-write-of-heads.md) | E | A failed write of a ledger's head is taken for a saved one | a review | fixed | `TestHeadsThatCouldNotBeWrittenAreWrittenAgain` |
| [2510](2510-fast-clock-key-after-waiver.md) | A | After a waiver, a lost order whose key came from a fast clock pays again | an independent trial | fixed | `TestAKeyFromAFastClockStaysInDoubtAfterAWaiver` |
| [2511](2511-late-disks-lose-superblocks.md) | D | Replicas that start before their disks are mounted write over those disks' superblocks | an independent trial | fixed | `TestDisksThatArriveAfterThreeReplicasHaveStartedKeepTheirSuperblocks` |
| [2512](2512-doubted-key-blames-ledger.md) | B | An order whose key is in doubt is told that its ledger is down | an independent trial | fixed | `TestAnOrderWhoseKeyIsInDoubtIsToldWhy` |
| [2530](2530-no-closings-without-the-key.md) | A | A notary that has lost its key copies none of its old committees' closings | an independent trial | fixed | `TestANotaryThatHasLostItsKeyStillCopiesItsOldCommitteesClosings` |
| [2531](2531-a-failed-read-is-taken-for-absence.md) | A | A file that cannot be read is taken for one that is not there | a review | fixed | `TestNoFailedReadIsTakenForAbsence` |
| [2532](2532-a-new-key-is-not-durable.md) | A | A new key may not outlast a power cut | a review | fixed | `TestAFileInNewFoldersOutlastsAPowerCut` |
| [2533](2533-the-unit-forbids-the-archive.md) | E | The systemd unit cannot write an archive on another disk | a review | fixed | `TestTheSystemdUnitCanWriteTheArchiveOfTheGuide` |
| [2534](2534-old-disk-after-a-removal.md) | D | A disk from before the upgrade cannot start once a replica has been removed | an independent trial | fixed | `TestAnOldDiskIsUpgradedThoughAReplicaHasSinceBeenRemoved` |
| [2535](2535-restore-passes-over-its-own-log.md) | A | One failed write has a restore pass over the replica's own, longer log | an independent trial | fixed | `TestARestoreThatCannotWriteACopyDoesNotPassOverIt` |
| [2540](2540-wound-up-committee-revived.md) | A | Disks that are lost in turn revive a wound-up committee, which gives a payment a second verdict | an independent trial | fixed | `TestOldDisksInTurnDoNotReviveAWoundUpCommittee` |
| [2541](2541-restore-drops-damaged-longest-log.md) | A | One bad bit makes a restore give up the longest log, and exit with 0 | an independent trial | fixed | `TestARestoreDoesNotGiveUpALongerLogForItsDamage` |
| [2542](2542-verify-condemns-restored-folder.md) | B | After a restore, `ledger verify` calls sound folders and backups damaged | an independent trial | fixed | `TestARestoredFolderAndItsBackupsAreSound` |
| [2543](2543-check-passes-notary-without-archive.md) | B | `relay check` passes a notary that cannot start without its archive's folder | an independent trial | fixed | `TestCheckRefusesANotaryWithoutItsArchive` |
| [2544](2544-stolen-needs-other-nodes-settings.md) | D | `keys change --stolen` leaves a dispute unsettled, with no warning, unless it is given the node that remembers it | an independent trial | fixed | `TestARevocationSettlesADisputeWithoutTheOtherNodesSettings` |
| [2545](2545-hung-archive-raises-no-alarm.md) | E | A notary whose archive's disk hangs stops checking and copying closings, with no alarm | a review | fixed | `TestAnArchiveThatHangsRaisesAnAlarm` |
| [2550](2550-accepted-damage-keeps-replicas-out.md) | D | After a restore that accepts an old damaged segment, a ledger of three replicas does not serve | a review | fixed | `TestThreeReplicasServeAfterARestoreThatAcceptsDamage` |
| [2551](2551-restore-drops-a-damaged-log-unasked.md) | A | One bad bit in the log makes a restore give up the entries after it, and exit with 0 | an independent trial | fixed | `TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog` |
| [2552](2552-a-title-names-an-unlisted-currency.md) | B | A payroll with the title "Wages in Ethiopian birr" is read as KES | a review | fixed | `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused` |
| [2553](2553-earlier-seals-name-no-history.md) | B | A replica serves a trial's archive as the ledger's history if an earlier release sealed it | a review | fixed | `TestATrialsArchiveThatAnEarlierReleaseSealedIsNotTakenForTheLedgers` |
| [2554](2554-a-bad-copy-from-before-the-upgrade.md) | A | A replica that took a copy without its history before an upgrade is not found, so a key pays again | a review | fixed | `TestAKeyDoesNotPayAgainOnABadCopyFromBeforeAnUpgrade` |
| [2560](2560-the-horizon-passes-a-lost-hop.md) | A | A restored ledger's horizon can pass a lost hop while another restored ledger is still reconciling | `relay-lab sim --horizon --restore`, in seed 122 at 4ac16274 | fixed | `TestALostHopIsPutBackOnceThoughTheHorizonHasPassedIt` |
| [2561](2561-a-firm-quote-and-a-lost-disk.md) | B | A firm quote fails if its connector loses its disk, and comes back with another price | a review | fixed | `TestAFirmPriceOutlastsALostDisk` |
| [2562](2562-followers-shorten-a-lone-voters-gap.md) | E | Beside one voter with followers, a connector with a standby takes too short a gap | an independent trial | fixed | `TestFollowersDoNotShortenTheGapBesideOneVoter` |
| [2563](2563-an-outage-is-quoted-as-no-liquidity.md) | B | A ledger's outage has quotes refused for a lack of money | an independent trial | fixed | `TestALedgersOutageIsNotQuotedAsALackOfMoney` |
| [2570](2570-a-failing-standby-is-chosen-for-ever.md) | E | A node that cannot take over is chosen again and again, and its partner never | an independent trial | fixed | `TestANodeThatWasChosenInVainYieldsToItsPartner` |
| [2571](2571-a-lapsed-pair-says-send-less.md) | B | A quote for 1 on a withdrawn pair is told to send less | an independent trial | fixed | `TestAFirmQuoteIsHonouredAfterItsConnectorRestarts` |
| [2572](2572-a-closed-pair-trades-after-an-outage.md) | E | A closed pair trades at its old price after an outage of five firm times | an independent trial | fixed | `TestAFirmPriceOutlastsARestartButNotALongOutage` |
| [2573](2573-a-firm-quote-without-room.md) | B | A quote is firm though open payments fill the ceiling | an independent trial | fixed | `TestOpenPaymentsCountInWhatIsToldOfACeiling` |
| [2574](2574-an-unlisted-fee-counts-as-rate.md) | B | A fee that is fed or dropped counts as rate in the profit | an independent trial | fixed | `TestAFeeThatIsNotListedIsNotTakenForRate` |
| [2575](2575-two-past-fees-in-a-day.md) | B | Two past fees in one day distort that day's profit | a review | fixed | `TestTwoPastFeesInOneDayAreNotTakenForRate` |
| [2576](2576-too-expensive-on-old-prices.md) | B | `too_expensive` can rest on prices that are minutes old | a review | fixed | `TestTooExpensiveDoesNotRestOnOldHearsay` |
| [2577](2577-a-firm-quote-beyond-the-universal-cap.md) | B | A universal quote beyond a connector's cap is firm, and its payment is refused | an independent trial | fixed | `TestTheLargestFirmQuoteIsPaid` |
| [2590](2590-a-deed-waits-through-a-restore.md) | A | A withdrawal or an unfreeze that waits through a restore takes effect in the new era | a review | fixed | `TestAWithdrawalThatWaitsThroughARestoreIsNotMade` |
| [2591](2591-a-pooled-accounts-last-holder.md) | A | A pooled account's token and grants cannot be ended once its core has removed it, and spend the next holder's money | an independent trial | fixed | `TestWhatAPooledAccountsHolderHadCanBeEndedOnceItsCoreHasRemovedIt` |
| [2592](2592-a-confirmation-for-one-account.md) | A | A confirmation for one account lifts the halt of the whole ledger | an independent trial | fixed | `TestAConfirmationForOneAccountLiftsNoHalt` |
| [2593](2593-a-closed-numbered-account.md) | B | A closed account that the ledger began with still matches its last holder's name | an independent trial | fixed | `TestAClosedAccountIsNoAccount` |
| [2594](2594-a-refunded-order-pays-after-a-restore.md) | A | An order that was told "refunded" is paid after a restore | an independent trial | fixed | `TestAnOrderWhoseEndARestoreHasLostIsNotTriedAgain` |
| [2595](2595-unreadable-fees-charge-nothing.md) | B | Fees that cannot be read are taken for none | a review | fixed | `TestFeesThatCannotBeReadAreNotTakenForNone` |
| [2596](2596-a-waiting-order-pays-the-next-holder.md) | A | An order with a receiver's name waits, and then pays the next holder of the receiver's account | a review | fixed | `TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder` |
| [2597](2597-a-lost-reopening.md) | A | Holders' histories are not told apart where a restore has lost a reopening | a review | **open** | `TestAHolderKeepsItsHistoryThoughARestoreLosesTheReopening` |
| [2598](2598-a-paused-wallet-pays-a-refused-order.md) | A | A wallet that was paused through a restore pays an order that its standby had refused | an independent trial | fixed | `TestAConfirmationRevivesNoOrderFromBeforeTheRestore` |
| [2599](2599-waiting-orders-are-unlisted.md) | B | The list of payments under way lacks waiting orders just after a start or a restore | an independent trial | fixed | `TestTheOrdersUnderWayAreNotListedUntilTheKeptOnesAreTakenUp` |
| [2620](2620-a-lost-return-is-made-again.md) | A | A return within one bank that a restore loses can be made again | a review | fixed | `TestALostReturnWithinOneBankIsNotMadeAgain` |
| [2621](2621-credited-twice-after-two-restores.md) | A | A pooled receiver is credited twice if every ledger of a payment is restored, and its order is repeated | a review | fixed | `TestAnOrderThatBothLedgersLoseIsNotCreditedAgain` |
| [2622](2622-cancelled-wait-taken-for-a-commit.md) | A | The reference core answers a commit whose wait for its standby was cancelled | a review | fixed | `TestACommitWhoseWaitForAStandbyIsCancelledIsNotAnswered` |
| [2623](2623-killed-payroll-calls-paid-rows-unsent.md) | B | A killed payroll's results call the rows that it paid `unsent` | a review | fixed | `TestAPayrollsResultsHideNoPayment` |
| [2624](2624-a-lost-key-is-read-as-unused.md) | B | A key that a restore has lost, and a bank's core has posted, is read as `not_found` | a review | fixed | `TestALostKeyThatTheCoreHasPostedIsNotReadAsUnused` |
| [2650](2650-repeat-after-rotation.md) | A | A repeat of a payment with no quote gets 401 once its token has been rotated | an independent trial | fixed | `TestTheSameBytesNameTheirPaymentThoughTheirTokenHasEnded` |
| [2651](2651-paid-reads-as-never-made.md) | A | While a restored ledger reconciles, a paid outgoing payment reads as 404 | an independent trial | fixed | `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted` |
| [2652](2652-limit-freed-by-early-repeat.md) | A | A quote that is repeated while the ledger reconciles frees its first grant's limit | an independent trial | fixed | `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted` |
| [2653](2653-limit-misses-payment-under-way.md) | A | A lost payment that is put back while under way does not count against its grant | an independent trial | fixed | `TestALimitWaitsForALostPaymentThatIsStillUnderWay` |
| [2654](2654-pooled-limit-after-restore.md) | A | A lost payment between a bank's own customers counts against neither its grant nor its bill | an independent trial | fixed | `TestAPaymentThatOnlyABanksCoreHasKeptIsNotMadeAgain` |
| [2655](2655-quote-loses-its-fee.md) | E | A quote for a bill's amount fails once the provider has raised its fee | an independent trial | fixed | `TestAQuoteForABillsAmountKeepsItsFee` |
| [2656](2656-renewed-certificate-not-believed.md) | E | A reload does not take up `ca_file` | an independent trial | fixed | `TestAReloadChangesWhichCertificatesAreBelieved` |
| [2657](2657-each-signature-is-a-new-payment.md) | A | A repeat of a payment with no quote pays twice if it is signed anew | a review | fixed | `TestARepeatThatIsSignedAnewPaysOnce` |
| [2658](2658-a-thiefs-records-are-believed.md) | B | Payments and places that a thief of a wallet's key wrote are still believed | a review | fixed | `TestAPaymentThatAThiefWroteIsCheckedAgainstTheLedger` |
| [2660](2660-resigned-repeat-debits-twice.md) | A | After a restore, a repeat that is signed anew debits a pooled customer twice | an independent trial | fixed | `TestARepeatOfAPaymentThatOnlyABanksCoreHasKeptIsNotDebited` |
| [2661](2661-like-payment-called-made.md) | B | A second like payment is told that it has been made, and pays nothing | an independent trial | fixed | `TestALikePaymentIsMadeOnceItsMakerKnowsOfTheFirst` |
| [2662](2662-core-waits-for-a-dump.md) | D | A reference core that starts during a dump hangs, and stops the one that is serving | an independent trial | fixed | `TestACoreThatStartsDuringADumpStopsNoOther` |
| [2663](2663-earlier-release-left-no-marks.md) | A | A lost order that an earlier release paid credits a pooled receiver twice | an independent trial | fixed | `TestALostOrderFromBeforeAnUpgradeIsNotCreditedAgain` |
| [2664](2664-lost-before-it-was-marked.md) | A | A payment that an earlier release announced comes under a new `webhook-id` if a restore puts it back | an independent trial | fixed | `TestAPaymentFromBeforeAnUpgradeThatIsPutBackIsNotAnnouncedAsPaidTwice` |
| [2665](2665-theft-renames-owed-webhooks.md) | A | An upgrade posts owed webhooks under new IDs, if the wallet once had both a restore and a theft | an independent trial | fixed | `TestATheftIsNotTakenForARestore` |
| [2666](2666-kept-return-blocks-the-rest.md) | B | A return that ends a backup blocks the next return after a restore | an independent trial | fixed | `TestALostWindowBeginsJustAfterTheLastChangeThatIsKept` |
| [2667](2667-theft-closes-pooled-bills.md) | E | A pooled account's bill cannot be confirmed after a theft, though nothing was restored | an independent trial | fixed | `TestAPooledAccountsBillCanBeConfirmedAfterATheft` |
| [2668](2668-guide-calls-a-blocked-payment-lost.md) | B | The bank's guide calls a posting lost for good while its hop is only blocked | an independent trial | fixed | `TestTheCoreNamesJustThePostingsThatARestoreLosesForGood` |
| [2669](2669-spare-unused-when-a-site-goes-silent.md) | A | A receiver that was told `paid` has nothing after a restore, if its site went silent | an independent trial | fixed | `TestAReceiverKeepsAPaymentThoughItsSiteGoesSilent` |
| [2680](2680-a-return-while-reconciling.md) | B | While a ledger reconciles, a paid payment reads as unknown, and its return is refused for good | an independent trial | fixed | `TestAPaymentThatIsAboutToBePutBackIsNotCalledUnknown` |
| [2681](2681-a-shut-ledger-blames-a-connector.md) | B | Orders to a shut ledger end at once as `stalled`, and an honest connector is avoided | an independent trial | fixed | `TestAnOrderToAShutLedgerWaitsAndBlamesNobody` |
| [2682](2682-a-local-offer-lapses-after-a-restore.md) | E | A universal offer within one ledger is refunded after a restore, though it has time left | an independent trial | fixed | `TestAUniversalOfferWithinOneLedgerGoesOnAfterARestore` |
| [2683](2683-a-receiver-claims-an-earlier-hop.md) | A | A receiver's wallet that declines a universal payment can still have its sender charged | a review | fixed | `TestAReceiverThatDeclinesCannotClaimAnEarlierHop` |
| [2684](2684-a-spare-signature-is-lost-too.md) | A | A receiver that was told `paid` is not paid after a restore, if its sender's wallet misses the signature too | a review | fixed | `TestAPaymentThatWasToldPaidOutlastsTheLossOfAllButItsFirstLedger` |
| [2685](2685-a-local-offer-lapses-after-a-restart-too.md) | E | A universal offer within one ledger is refunded after a restore, if its wallet has restarted or has a standby | a review | **open** | `TestAUniversalOfferWithinOneLedgerGoesOnAfterARestoreAndARestart` |
| [2686](2686-a-decline-with-its-ledger-down.md) | B | A declined payment ends with the wrong reason, if the word of that is lost and the receiver's ledger cannot show it | a review | fixed | `TestNoReasonIsMadeUpForADeclineThatNobodyCanShow` |
| [2687](2687-senders-go-with-a-lost-key.md) | E | A wallet that loses its key file cannot show the senders and memos of earlier incoming payments, or return them | a review | fixed | `TestAWalletThatHasLostItsKeyStillKnowsItsSenders` |
| [2700](2700-a-paused-node-still-answered.md) | E | A node that a test had paused could still answer, so that the test failed now and then | CI | fixed | `TestANodeHasStoppedOnceItIsPaused` |
| [2701](2701-an-alarm-for-a-closing-that-has-come.md) | B | A notary raises an alarm for a closing that it has just got | a test on a crowded machine | fixed | `TestAClosingThatComesDuringAQuestionRaisesNoAlarm` |
| [2702](2702-a-record-outlives-its-lost-escrow.md) | B | A payment that arrives as its ledger is lost comes back as a transfer, with no sender or memo | CI | fixed | `TestNoRecordOfALostEscrowIsFiledInTheNextEra` |
| [2703](2703-the-rest-of-a-return-is-refused.md) | B | After a restore, the rest of a partly returned payment is refused as `already_posted` | CI | fixed | `TestARestoreKeepsFeesAndTheLimitOnReturns` |
| [2720](2720-a-paid-local-payment-is-refunded.md) | A | A universal payment that was told `paid` is refunded after a restore of all its ledgers, if its wallets have restarted | CI | fixed | `TestAPaidPaymentOutlastsARestoreOfAllItsLedgersWhileAWalletsDiskDoes` |
| [2721](2721-half-a-closing-in-a-backup.md) | B | After a restore, a pooled account's next holder inherits the last one's history and keys | CI | fixed | `TestABackupThatRecordsAPooledClosingHasAllOfIt` |
| [2740](2740-starved-nodes-settle-late.md) | B | If nodes suddenly lose nearly all their CPU, what is locked already settles late, and a timely acceptance can be refunded | a benchmark | **open** | `TestWhatIsLockedSettlesInTimeThoughNotariesAreStarved` |
| [2741](2741-the-audit-reports-what-it-could-not-read.md) | B | The audit reports losses for escrows that are only late, and breaches for what it could not read | a review | fixed | `TestWhatWasNotReadIsNeitherPassedNorABreach` |
| [2742](2742-links-are-dry-after-an-overload.md) | E | After a minute of overload, about one payment in a hundred is still slow or refused 20 s later | a benchmark | **open** | `TestANetworkRecoversFromAMinuteOfOverload` |
| [2760](2760-a-replaced-key-is-no-theft.md) | A | What a thief of a wallet's key file wrote stays in force after `keygen --replace` | a review | fixed | `TestWhatAThiefPlantedIsInDoubtOnceALostKeyIsReplaced` |
| [2761](2761-an-earlier-release-left-no-trace.md) | A | An order that an earlier release paid can pay again if a restore loses it | a review | fixed | `TestABanksLedgerThatLosesWhatAnEarlierReleasePaidWaitsForItsOperator` |
| [2762](2762-a-thiefs-settings-stand.md) | B | Changes of holder that a thief of a wallet's key wrote, and its deletions, stand after the revocation | a review | fixed | `TestAChangeOfHolderThatAThiefWroteEndsWithTheRemedy` |
| [2763](2763-an-unpaid-order-is-forgotten.md) | B | An order that ended unpaid in a restore's lost window, and left no hop on another ledger, can end otherwise when it is repeated | a review | **open** | `TestARefusalIsFinalThoughARestoreLosesIt` |
| [2764](2764-an-outage-is-called-busy.md) | B | An order whose deadline passes in an outage is told that the wallet is `busy` | an independent trial | fixed | `TestAnOrderWhoseDeadlinePassesInAnOutageIsNotCalledBusy` |
| [2765](2765-cash-is-announced-as-an-order.md) | B | A withdrawal's webhook can be taken for that of an order with the same key | an independent trial | fixed | `TestAWithdrawalIsNotAnnouncedAsAnOrderWithItsKey` |
| [2766](2766-None.md) | A | A waived connector's provisional report ends the doubt about keys | a review | fixed | `TestAProvisionalReportLeavesAWaivedConnectorsKeysInDoubt` |
| [2767](2767-a-lost-holders-key.md) | B | A new holder's payment is told `key_reused` after a restore has lost the reopening | a review | fixed | `TestAPaymentStaysItsHoldersThoughARestoreLosesTheReopening` |
| [2768](2768-a-false-key-reused.md) | B | After a restore, the repeat of a forgotten order ends as `key_reused` | an independent trial | fixed | `TestARepeatOfAForgottenOrderIsNotToldThatItsKeyIsAnothers` |
| [2769](2769-a-list-lacks-a-refunded-order.md) | B | After a takeover, the list of pending orders lacks one that is between attempts | an independent trial | fixed | `TestTheOrdersUnderWayAreNotListedUntilTheRefundedOnesAreTakenUp` |
| [2770](2770-an-order-gives-up-between-attempts.md) | E | An order between attempts ends long before its deadline | an independent trial | fixed | `TestAnOrderBetweenAttemptsOutlastsItsWalletsRestart` |
| [2771](2771-returned-twice-after-two-restores.md) | A | A return that every ledger loses is credited again under a new key | an independent trial | fixed | `TestAReturnThatBothLedgersLoseIsNotMadeAgainUnderAnotherKey` |
| [2772](2772-a-new-secret-changes-the-tags.md) | A | A pooled receiver is credited twice if the sender's ledger is restored from nothing | an independent trial | fixed | `TestAnOrderKeepsItsTagThoughTheRowsAreLost` |
| [2773](2773-an-origin-lets-a-paid-hop-expire.md) | A | A stalled connector loses a universal payment, though the origin has the signature | an independent trial | fixed | `TestAnOriginClaimsForAConnectorThatIsStalled` |
| [2774](2774-a-reopening-counts-each-try.md) | B | A new holder's paid order is told `key_reused`, if a restore loses a reopening that took two tries | an independent trial | fixed | `TestAReopeningThatIsTriedTwiceCountsOneHolder` |
| [2775](2775-a-key-ahead-turns-refunded-into-refused.md) | B | After a restore, a `refunded` order whose key is dated ahead is told `refused` | an independent trial | fixed | `TestARefundedOrderWhoseKeyIsAheadIsStillRefundedAfterARestore` |
| [2776](2776-busy-while-the-ledger-is-paused.md) | B | An order whose deadline passes while its ledger is paused is told that the wallet is `busy` | an independent trial | fixed | `TestAnOrderWhoseDeadlinePassesWhileItsLedgerIsPausedIsNotCalledBusy` |
| [2777](2777-an-unseen-decline-is-told-as-the-deadline.md) | B | A declined payment ends as `deadline_passed`, if both its ledgers were down | an independent trial | fixed | `TestADeclineThatNobodyCanShowIsNotCalledAPassedDeadline` |
| [2778](2778-a-repeated-pooled-closing-counts-twice.md) | B | A pooled holder's paid order is told `key_reused`, if a restore loses a closing that was made twice | a review | fixed | `TestAPooledClosingThatIsRepeatedCountsOneHolder` |
| [2779](2779-tags-change-after-sixteen-keys.md) | A | A pooled receiver can be credited twice, if the sender's wallet has lost everything after more than 16 keys | a review | fixed | `TestAnOrderKeepsItsTagThoughTheDirectoryHasForgottenTheFirstKey` |
| [2780](2780-filed-verdict-and-silent-member.md) | A | An atomic escrow stays locked if a wound-up committee's verdict on it hangs on a silent member's pages | a review | fixed | `TestAWoundUpCommitteeDecidesAPaymentThatOneMemberHasFiledThoughAnotherIsSilent` |
| [2781](2781-deserted-forgotten.md) | A | A restart makes notaries forget that their committee was wound up, and a payment gets both verdicts | a review | fixed | `TestOldDisksInTurnDoNotReviveAWoundUpCommittee` |
| [2782](2782-heads-that-proved-nothing.md) | A | A ledger that has gone back serves on if it lost under a second, or its keys have changed | a review | fixed | `TestALedgerThatHasLostOnlyItsLastMomentStops` |
| [2783](2783-hung-archive-unreported.md) | B | A replica's status shows nothing while a write to its archive hangs | an independent trial | fixed | `TestANewcomerSaysThatItsArchiveHangs` |
| [2784](2784-follower-misses-no-volume.md) | E | A follower does not fetch a volume that is taken out of its archive until it leads | a review | **open** | `TestAFollowerFetchesAVolumeThatIsTakenOut` |
| [2785](2785-restore-passes-over-own-log.md) | A | A restore passes over the replica's own log if its store is gone, or its folder was set aside | an independent trial | fixed | `TestARestoreDoesNotPassOverItsOwnLogForWantOfAStore` |
| [2786](2786-restore-advises-a-flag-that-fails.md) | E | A restore calls a log cut short, though `--accept-damage` cannot open it | an independent trial | fixed | `TestACopyThatDoesNotOpenIsNotCalledCutShort` |
| [2787](2787-log-without-witness-passes-for-whole.md) | A | A log that is cut short passes for whole if the file `synced` is gone too | an independent trial | fixed | `TestALogThatHasLostItsWitnessDoesNotPassForWhole` |
| [2788](2788-restart-forgets-past-prices.md) | A | After a connector's restart, a restore does not bring back its payouts at a lower price | an independent trial | fixed | `TestAConnectorPaysAgainAtAPriceFromBeforeItsRestart` |
| [2789](2789-payout-at-a-forgotten-price.md) | A | A lost payout is not made again if its connector no longer knows the price | an independent trial | fixed | `TestAConnectorPaysAgainAtAPriceThatWasLostWithItsDisk` |
| [2790](2790-operators-revocation-voids-heads.md) | A | To revoke the operator's key makes a ledger that has gone back disbelieve a true head | an independent trial | fixed | `TestAHeadStopsALedgerThoughItsOperatorsKeyHasBeenRevoked` |
| [2791](2791-true-head-under-a-former-key.md) | A | A ledger that has gone back serves on if it cannot tell that a head's former key was safe | an independent trial | fixed | `TestAHeadStopsALedgerThoughAKeyFromAnotherFileHasBeenRevoked` |
| [2792](2792-later-trials-archive-believed.md) | B | A replica serves an earlier release's trial archive as history, if the trial ran after the ledger was founded | an independent trial | fixed | `TestATrialsArchiveIsNotTakenForThatOfALedgerThatIsAsOld` |
| [2793](2793-recent-damage-cannot-be-accepted.md) | A | A ledger cannot go on from its longest log if a recent segment of that copy is damaged | an independent trial | **open** | `TestThreeReplicasServeAfterARestoreThatAcceptsRecentDamage` |
| [2794](2794-only-a-bad-copy-is-left.md) | A | An old key pays again if every copy that is left descends from one that lacked its history | a review | fixed | `TestAnOldKeyDoesNotPayAgainThoughOnlyABadCopyIsLeft` |
| [2795](2795-hop-behind-stragglers.md) | A | Reconciling misses a hop that lies behind a page of stragglers on a lagging ledger | a review | fixed | `TestAHopIsFoundBehindAPageOfStragglersOnALaggingLedger` |
| [2800](2800-a-restarted-origin-has-no-spare.md) | A | A restore loses a universal payment, or leaves it to others, if its origin restarted or lost a link | a review | fixed | `TestAnOriginThatLacksItsSpareAsksForAnother` |
| [2801](2801-a-ceiling-is-called-a-lack-of-money.md) | B | A refusal at a connector's ceiling says that it has too little money free | an independent trial | fixed | `TestARefusalAtACeilingDoesNotBlameALackOfMoney` |
| [2802](2802-a-signature-between-two-releases.md) | A | A receiver that was told `paid` is not paid after a restore, if only its sender's wallet had been upgraded | an independent trial | fixed | `TestACallerOfAnEarlierReleaseIsRefusedAndNamed` |
| [2803](2803-a-moving-rate-distorts-the-profit.md) | B | A day's profit is valued at a rate outside all of that day's prices | an independent trial | fixed | `TestADayIsValuedAtTheMeanOfItsPastRates` |
| [2804](2804-a-paid-payment-is-refunded-from-its-backups.md) | A | A universal payment that is held in its backups, and then paid, is refunded after the restore | an independent trial | fixed | `TestAnOriginPutsBackAPaymentThatItSawPaidAfterTheBackups` |
| [2805](2805-an-unoffered-payment-is-called-declined.md) | B | A payment ends as `declined`, though its receiver was never shown it | an independent trial | fixed | `TestAPaymentThatWasNeverOfferedIsNotCalledDeclined` |
| [2806](2806-a-decline-is-told-as-a-missed-deadline.md) | B | A declined payment ends as `deadline_passed`, if its sender's ledger was down | an independent trial | fixed | `TestADeclinedPaymentEndsAsDeclinedThoughTheWordOfThatIsLost` |
| [2807](2807-a-firm-quote-from-a-hung-connector.md) | B | A firm quote through a connector that has hung fails after its restart | an independent trial | fixed | `TestAQuoteIsFirmOnlyForAsLongAsASilentConnectorHasPledged` |
| [2808](2808-a-firm-trade-is-valued-at-the-next-price.md) | B | A trade at a replaced firm price distorts its day's profit | an independent trial | fixed | `TestATradeAtAReplacedFirmPriceIsNotedAtItsOwnRate` |
| [2809](2809-a-partner-cannot-read-new-trails.md) | A | Payments are not put back after a restore, if a connector's partner has the release before | an independent trial | fixed | `TestTheReleaseBeforeReadsATrailThatHasARate` |
| [2810](2810-earlier-days-lose-their-profit.md) | E | Days from before the upgrade lose their profit at the first change of price | an independent trial | fixed | `TestADayWhoseTrailsHaveNoRateKeepsItsProfit` |
| [2811](2811-a-long-route-is-never-firm.md) | B | `firm_ms` answers `unavailable` on six ledgers with long names | an independent trial | fixed | `TestTheLongestRouteHasRoomForItsPledges` |
| [2812](2812-a-partner-cannot-read-a-firm-quote.md) | B | A wallet of the release before refuses the repeat of a paid order that has a new firm quote | a review | fixed | `TestTheReleaseBeforeCanReadAFirmQuotesID` |
| [2813](2813-a-posted-payment-is-refunded.md) | A | A universal payment within one bank that its core has posted is refunded after a restore | CI | fixed | `TestAUniversalPaymentThatTheCoreHasPostedIsPaidAfterARestore` |
| [2814](2814-a-ledger-and-its-wallet-differ.md) | A | A receiver that was told `paid` is not paid after a restore, if its ledger was lost half-way through its upgrade | a review | fixed | `TestACallerOfAnEarlierReleaseIsRefusedAndNamed` |
| [2815](2815-a-restarted-origin-forgets-what-was-paid.md) | A | A paid universal payment is refunded after a restore of all its ledgers, though its receiver's wallet has stayed up | an independent trial | fixed | `TestARestartedOriginAsksItsReceiverWhatWasPaidAfterTheBackups` |
| [2820](2820-a-restore-and-a-new-key-credit-twice.md) | A | A restore after a wallet's key was revoked credits each incoming payment that is put back twice | an independent trial | fixed | `TestAPaymentThatIsPutBackAfterItsKeyWasRevokedIsCreditedOnce` |
| [2821](2821-a-lost-key-leaves-a-bill-unpaid.md) | B | A bill's payment that executes as its wallet's machine is lost is never counted | an independent trial | fixed | `TestAPaymentThatALostWalletAcceptedIsCounted` |
| [2822](2822-a-given-up-file-blocks-changes.md) | E | One refused reload has every later routine change of a ledger's entry refused | an independent trial | fixed | `TestAFileThatWasGivenUpHoldsUpNoRoutineChange` |
| [2823](2823-a-theft-halts-a-restored-wallet.md) | E | Revoking a wallet's key stops its outgoing payments, if its ledger was ever restored | an independent trial | fixed | `TestATheftDoesNotHaltAWalletWhoseRestoreWasConfirmed` |
| [2824](2824-a-read-of-a-doubted-key-blames-an-outage.md) | B | A read of a key that is in doubt is told that a party is down | an independent trial | fixed | `TestAnOrderWhoseKeyIsInDoubtIsToldWhy` |
| [2825](2825-a-revocation-is-refused-in-a-dispute.md) | B | `directory add` refuses a revocation that was signed during a dispute | an independent trial | fixed | `TestABackdatedRevocationStillCountsAsTheLastReplacement` |
| [2826](2826-a-standby-with-its-own-directory.md) | D | A change of key shuts out a standby that has its own copy of the directory | an independent trial | fixed | `TestAStandbyWithADirectoryOfItsOwnFollowsAChangeOfKey` |
| [2827](2827-paid-bills-stay-in-doubt.md) | B | After a theft, a complete bill stays in doubt though nothing is listed as suspended | an independent trial | fixed | `TestWhatAThiefPlantedIsInDoubtAfterTheRemedy` |
| [2828](2828-second-replacement-without-notes.md) | C | `directory add` misses a second replacement in an entry that an earlier release signed | a review | fixed | `TestASecondReplacementAmongOthersShowsInEntriesWithoutNotes` |
| [2829](2829-a-forgery-in-the-lost-window.md) | A | A thief's forgery is credited twice, if one restore loses both it and the revocation | a review | fixed | `TestAForgeryKeepsItsIDThoughTheRestoreLosesTheRevocation` |
| [2840](2840-two-like-payments-put-back.md) | A | After a restore that puts two like payments back, a repeat of the second pays a third time | an independent trial | fixed | `TestNoReadLetsALikePaymentFollowThoseThatARestorePutBack` |
| [2841](2841-a-named-payment-reaches-the-next-holder.md) | A | A payment that names its receiver reaches the account's next holder | an independent trial | fixed | `TestAnOrderThatWaitedDoesNotPayItsReceiversNextHolder` |
| [2842](2842-a-cut-off-node-answers-from-memory.md) | B | A wallet's node that is cut off confirms an old name, and says that no webhook is owed | an independent trial | fixed | `TestAPairedWalletThatHearsNoLedgerSendsItsClientsAway` |
| [2843](2843-no-name-after-a-restore.md) | B | Orders with the right name are refused as `no_name` when the receiver's ledger is restored | an independent trial | fixed | `TestNoNameIsDeniedWhileTheRowsAreReadAgain` |
| [2844](2844-payroll-amount-split-before-any-words.md) | B | A payroll's `12,500 only` pays 12 | an independent trial | fixed | `TestAPayrollPaysNoPartOrNeighbourOfAnAmount` |
| [2845](2845-a-restored-order-is-unlisted.md) | B | A waiting order that a backup has is in no list, and then blames an outage | an independent trial | fixed | `TestAWaitingOrderThatABackupHasIsListedUntilItIsHalted` |
| [2846](2846-a-slow-body-outlives-its-token.md) | C | A call whose body is slow to arrive spends after its token was revoked | a review | fixed | `TestACallThatIsSlowToArriveDoesNotOutliveItsToken` |
| [2847](2847-an-empty-bound-counts-as-none.md) | E | A statement or export with an empty `until=` runs to the present | a review | fixed | `TestNoPartOfAQueryIsIgnored` |
| [2848](2848-a-dash-is-opened-as-an-account.md) | E | A row of units under the header of a file of accounts is opened as the account `-` | a review | fixed | `TestARowOfUnitsIsNoAccount` |
| [2849](2849-a-watched-account-matches-a-street.md) | E | The example bank's watched account `japan:1` stops a payment from "Japan, 1-2 Ginza" | a review | fixed | `TestAWatchedAccountIsNotFoundInAPostalAddress` |
| [2850](2850-a-title-in-another-language.md) | B | A payroll with the title "Mishahara kwa pauni" is read as KES | a review | fixed | `TestAPayrollWhoseTitleNamesACurrencyInAnotherLanguageIsRefused` |
| [2851](2851-payroll-units-in-unlisted-places.md) | B | A payroll with the memo "January salary USD" is read as KES | an independent trial | fixed | `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused` |
| [2852](2852-payroll-takes-a-place-for-a-currency.md) | E | A payroll with the title "Salaries in Kenya" is refused | an independent trial | fixed | `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused` |
| [2853](2853-a-right-name-waits-behind-wrong-ones.md) | E | A payment whose name was confirmed waits for the limit on guesses | an independent trial | fixed | `TestAConfirmedNameDoesNotWaitBehindWrongOnes` |
| [2854](2854-the-next-holder-reads-a-refused-memo.md) | C | An account's next holder reads the sender and memo of a payment that was refused as another's | an independent trial | fixed | `TestTheNextHolderIsNotShownTheLetterOfARefundedPayment` |
| [2855](2855-the-last-release-erases-sealed-keys.md) | A | A node of release 4ac16274 erases the only copy of a wallet's lost key | an independent trial | fixed | `TestTheKeyringOfAnEarlierReleaseErasesNoKeepsake` |
| [2856](2856-a-takeover-erases-sealed-keys.md) | A | A standby that takes over erases the only copy of a wallet's lost key | a review | fixed | `TestAStandbyThatTakesOverErasesNoKeepsake` |
| [2857](2857-a-lost-no-match-is-called-declined.md) | B | A payment for an account's earlier holder ends as `declined` | a review | fixed | `TestAPaymentForAnEarlierHolderIsNotCalledDeclined` |
| [2858](2858-a-restart-forgets-confirmed-names.md) | E | After a restart, a payment whose name was confirmed may wait for the limit on guesses | a review | **open** | `TestANameConfirmedBeforeARestartDoesNotWaitBehindWrongOnes` |
| [2870](2870-two-holders-share-a-number.md) | B | A new holder is told `paid` for the last holder's order, if the release before closed the account | an independent trial | fixed | `TestAReopeningCountsAHolderThoughTheReleaseBeforeClosedTheAccount` |
| [2871](2871-a-removed-replicas-key-stops-a-ledger.md) | C | A removed replica's key can stop a sound ledger | an independent trial | fixed | `TestARemovedReplicasKeyStopsNoSoundLedger` |
| [2872](2872-short-holders-rows-are-ignored.md) | B | An upgrade from c3be9a5a forgets that an account has changed hands | an independent trial | fixed | `TestAHoldersRowWithOnlyACursorIsRead` |
| [2900](2900-locked-until-is-the-deadline.md) | B | An atomic payment that lapses is always refunded after its quote's `locked_until` | an independent trial | fixed | `TestAnAtomicQuoteLeavesTimeForTheRefund` |
| [2901](2901-atomic-only-told-as-lock-too-long.md) | B | A universal order through a connector that is `atomic_only` is refused as `lock_too_long` | an independent trial | fixed | `TestARouteThatIsOnlyAtomicIsNotSaidToLockTooLong` |
| [2902](2902-a-rename-changes-history.md) | B | A refunded payment loses its sender and memo when its receiver is renamed | an independent trial | fixed | `TestARefundedPaymentReadsTheSameAfterItsReceiverIsRenamed` |
| [2903](2903-a-quote-ignores-max-hold.md) | B | A quote is given for a deadline that its connector always refuses | an independent trial | fixed | `TestNoQuoteIsGivenForADeadlineBeyondItsConnectorsLimit` |
| [2904](2904-a-thawed-connector-fights-its-successor.md) | E | A connector that thaws beside its successor fails many of its payments, until one is stopped | an independent trial | fixed | `TestOneProcessOfAConnectorPrevailsOverItsThawedTwin` |
| [2905](2905-a-new-secret-ends-fed-prices.md) | E | A reload with a new webhook secret ends a connector's fed prices | an independent trial | fixed | `TestAFedPriceOutlastsAReloadWithANewWebhookSecret` |
| [2906](2906-a-lock-limit-of-zero.md) | E | An order with a `max_lock_ms` of 0 may lock money for two minutes after its deadline | an independent trial | fixed | `TestALockLimitOfZeroIsNotTakenForTheDefault` |
| [2915](2915-a-vouch-allows-a-move.md) | A | A vouch lets a moved majority serve, and their old machines can make a second ledger | an independent trial | fixed | `TestAVouchAloneDoesNotLetAMovedMajorityServe` |
| [2916](2916-old-volumes-cover-a-backups-tail.md) | B | After a restore, a statement has a transfer that was given up in place of one that was kept | an independent trial | fixed | `TestAnOldVolumeDoesNotSpeakForTheUncommittedEndOfABackup` |
| [2917](2917-may-stop-while-a-voter-is-behind.md) | B | `may-stop` allows a stop while another voter is far behind, and the ledger then confirms nothing | an independent trial | fixed | `TestAReplicaMayNotStopWhileAnotherIsFarBehind` |
| [2918](2918-may-stop-with-followers-apart.md) | B | `may-stop` lets a leader go though its followers cannot reach each other | an independent trial | fixed | `TestALeaderMayNotStopIfItsFollowersCannotReachEachOther` |
| [2919](2919-notary-may-stop-beside-full-disk.md) | B | `may-stop` lets a notary go though its committee then refuses every order | an independent trial | fixed | `TestANotaryMayNotStopIfTooFewOthersHaveSpace` |
| [2920](2920-a-lone-replica-needs-two-words.md) | D | A rebooted lone replica asks for `--vouch` and `--clock-is-right` in turn, and takes only one | an independent trial | fixed | `TestAReplicaTakesAVouchTogetherWithAWordForItsClock` |
| [2921](2921-a-damaged-volume-blocks-the-rest.md) | E | One damaged volume keeps a replica from fetching any later one | an independent trial | fixed | `TestADamagedVolumeDoesNotKeepLaterOnesFromBeingFetched` |
| [2930](2930-a-scale-beside-its-currency.md) | B | A payroll with the title "Wages (thousand KES)" is paid in units | an independent trial | fixed | `TestAScaleBesideItsCurrencyIsRefused` |
| [2931](2931-a-heading-hides-a-currency.md) | B | A payroll with "January salary in USD" under "Beneficiary reference" is read as KES | an independent trial | fixed | `TestAHeadingThatMentionsAPersonHidesNoCurrency` |
| [2932](2932-a-restored-firm-order-and-the-release-before.md) | B | After a restore, a wallet of the release before tells a paid order with a firm quote `key_reused` | an independent trial | fixed | `TestACallerOfAnEarlierReleaseIsRefusedAndNamed` |
| [2933](2933-an-unpaid-pooled-repeat-is-told-key-reused.md) | B | After a restore, the repeat of a pooled order that ended unpaid is told `key_reused` | an independent trial | fixed | `TestALostOrderThatEndedUnpaidIsNotToldThatItsKeyIsAnothers` |
| [2934](2934-a-grant-shows-more-than-its-limit.md) | B | After a restore, a grant shows more than its limit as spent | an independent trial | fixed | `TestAGrantThatIsUsedUpShowsNoMoreThanItsLimit` |
| [2935](2935-a-lost-payment-to-a-pool-frees-its-grant.md) | B | After a restore, an ordinary account's grant pays a pooled account beyond its limit | an independent trial | fixed | `TestALostPaymentToAPooledAccountCountsAgainstItsGrant` |
| [2945](2945-keys-that-no-disk-has.md) | A | An old key pays again if an earlier release lost it from every copy, while no archive has shown the loss | a review | fixed | `TestAnOldKeyDoesNotPayAgainThoughNoDiskHasIt` |
| [2950](2950-trials-archive-taken-over-before-the-upgrade.md) | B | A replica serves a trial's archive as history if it took that over before the upgrade | a review | fixed | `TestATrialsArchiveIsNotServedThoughItWasTakenOverBeforeTheUpgrade` |
| [2951](2951-old-volume-within-the-uncommitted-end.md) | B | After a restore, a statement has a transfer that was given up if only the newer volume is moved away | a review | fixed | `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndThatIsLongerThanIt` |
| [2960](2960-a-lost-pooled-closing-cannot-be-repeated.md) | B | A pooled account's lost closing cannot be repeated once the core has a new holder | a review | fixed | `TestALostClosingCanBeRepeatedThoughTheCoreHasANewHolder` |
| [2961](2961-a-lost-already-posted-is-told-as-declined.md) | B | A lost `already_posted` is told as `declined` | a review | fixed | `TestALostWordOfTheReceiversBankIsNotTakenForADecline` |
| [2980](2980-an-old-forgery-in-the-lost-window.md) | A | A thief's forgery that an earlier release credited is credited again, if a restore after the upgrade loses it | a review | fixed | `TestWhatAnEarlierReleaseCreditedUnderEitherIDIsNotCreditedAgain` |
| [2990](2990-a-price-lost-with-both-ledgers.md) | A | A lost payout is not made again if its connector has lost its disk and both its ledgers, and has raised the price | a review | fixed | `TestAConnectorPaysAgainThoughItsDiskAndBothItsLedgersLoseThePrice` |
| [2991](2991-every-copy-of-a-signature-is-lost.md) | A | A universal payment that was told `paid` is in doubt after a restore, if every copy of its signature is destroyed | a review | **open** | `TestAPaidPaymentWithinOneLedgerOutlastsARestoreAndTheLossOfItsWalletsDisk` |
| [3020](3020-a-thawed-notary-serves-beside-its-successor.md) | E | A notary that thaws goes on voting beside its successor | a review | fixed | `TestOfTwoProcessesOnlyTheOneThatTheDirectoryNamesServes` |
| [3021](3021-a-silent-members-yes-is-pruned.md) | A | An atomic payment stays settled on some hops and locked on the others, if its committee loses its log and a member is silent | a review | fixed | `TestAVerdictThatReachedOneHopSettlesThemAll` |
| [3030](3030-an-old-corrupt-folder-stands-for-a-lost-log.md) | A | A log that was set aside long ago stands for one that is lost | a review | fixed | `TestALogThatWasSetAsideLongAgoDoesNotStandForOneThatIsLost` |
| [3031](3031-a-backup-keeps-another-replicas-file.md) | B | A backup into another replica's folder calls a sound store corrupt | an independent trial | fixed | `TestABackupKeepsNoOtherFileForItsNameSizeAndTime` |
| [3032](3032-a-cut-off-wallet-posts-an-answered-offer.md) | B | A wallet that is cut off posts an offer that has been declined | an independent trial | fixed | `TestAnOfferIsPostedLateOnlyByAWalletThatStillServes` |
| [3033](3033-over-limit-after-a-takeover.md) | B | A connector with ample money says `over_limit` as it takes over | an independent trial | fixed | `TestAConnectorThatIsMeasuringItsLinesIsOnlyBusy` |
| [3034](3034-two-writers-of-the-directory.md) | E | Two spells of one node write its `directory` at once | an independent trial | fixed | `TestTwoSpellsEitherSideOfAReloadBothRemember` |
| [3035](3035-a-newcomer-is-marked-as-a-founder.md) | E | `keygen ledger --config` marks a newcomer for a first run | a review | fixed | `TestANewcomerIsNoFounderForWantOfADirectoryAtHand` |
| [3045](3045-an-idle-pooled-holder-counts-only-after-a-restore.md) | B | A pooled holder loses its own payments if a restore loses the closing of an idle holder | an independent trial | fixed | `TestALostClosingOfAnIdleHolderLeavesTheNextItsPayments` |
| [3046](3046-a-live-pooled-account-is-said-to-be-closed.md) | B | After a restore, a pooled account that has money is said to be closed, and is not | an independent trial | fixed | `TestAPooledAccountWithMoneyIsNotClosedDuringAHalt` |
| [3047](3047-a-trials-archive-with-no-through-file.md) | B | A replica serves a trial's archive as history if that has no `.through` | an independent trial | fixed | `TestATrialsArchiveIsNotServedThoughItHasNoThroughFile` |
| [3060](3060-heavy-accounts-share-one-room.md) | E | Accounts that each have over 256 payments under way get `busy` well before their 8,400 | an independent trial | **open** | `TestHeavyAccountsDoNotNarrowEachOther` |
| [3061](3061-an-order-that-needs-approval-gives-up.md) | E | An order to a receiver who has stopped accepting automatically gives up after a second of its last ledger's silence | an independent trial | fixed | `TestAnOrderThatNeedsApprovalAfterAllWaitsForItsLastLedger` |
| [3062](3062-a-thawed-wallet-streams-to-a-revoked-token.md) | C | A wallet that thaws beside its successor streams new payments to a token that has been revoked | an independent trial | fixed | `TestAThawedWalletStreamsNothingToATokenThatItsSuccessorRevoked` |
| [3070](3070-a-standbys-list-ends-a-trace.md) | A | A lost payout is not made again after a takeover, if the standby had restarted without its price | an independent trial | fixed | `TestAPriceThatOnlyAStandbyHadEndsNoTrace` |
| [3071](3071-no-route-though-atomic-mode-pays.md) | B | A universal order is told that no connectors join two ledgers, though atomic mode pays | an independent trial | fixed | `TestLedgersThatAnAtomicRouteJoinsAreNotSaidToHaveNone` |
| [3072](3072-every-reload-sends-the-listing.md) | E | A connector sends its listing to every watching wallet at each reload, though nothing has changed | an independent trial | fixed | `TestAReloadThatChangesNothingSendsNoListing` |
| [3073](3073-a-revocation-voids-the-traces.md) | A | A lost payout is not made again if its connector has revoked its key, lost its disk and raised the price | an independent trial | **open** | `TestAConnectorPaysAgainAtAPriceThatItTracedWhileAThiefHadItsKey` |
| [3085](3085-an-old-notary-ends-its-successor.md) | D | A notary that started while it was cut off ends its successor | an independent trial | fixed | `TestANotaryThatNeverJoinedDoesNotEndItsSuccessor` |
| [3086](3086-an-outdated-folder-counts-again.md) | A | A log that was set aside long ago stands for a later one that is given up | an independent trial | fixed | `TestAnOutdatedLogStaysSoWhenALaterOneIsGivenUp` |
| [3105](3105-a-lost-closing-given-twice.md) | B | A pooled holder loses its own payments if `close --lost` is given twice | an independent trial | fixed | `TestALostClosingThatIsRepeatedTwiceCountsOneHolder` |
| [3140](3140-two-desk-keys-become-one.md) | B | A desk transfer says "Moved" and moves nothing if its key differs from an earlier one only in bytes that are not UTF-8 | an independent trial | fixed | `TestTwoKeysOfDeskTransfersNeverBecomeOne` |
| [3141](3141-a-reloaded-mark-warns-nobody.md) | E | A `low_liquidity` mark that a reload sets gives no warning until its account next changes | an independent trial | fixed | `TestAMarkThatAReloadSetsWarnsOfLowLiquidity` |
| [3160](3160-a-heading-that-ends-in-a-person.md) | B | A payroll with "January salary in USD" under "Message to beneficiary" is read as KES | an independent trial | fixed | `TestAHeadingThatEndsInAPersonHidesNoCurrency` |
| [3161](3161-a-scale-before-a-currencys-full-name.md) | B | A payroll with the title "Wages (Thousand Kenyan Shillings)" is paid in units | an independent trial | fixed | `TestAScaleIsRefusedInItsOtherUsualForms` |
| [3165](3165-a-currency-in-a-known-columns-heading.md) | B | A payroll with the heading "memo (amounts in USD)" is paid in KES | an independent trial | fixed | `TestACurrencyInTheHeadingOfAKnownColumnIsRead` |
| [3166](3166-a-scale-in-figures-or-a-cell.md) | B | A payroll with the title "Wages (10³ KES)" is paid in units | an independent trial | fixed | `TestAScaleInFiguresOrInACellIsRefused` |
| [3200](3200-a-grant-shows-its-limit-as-spent.md) | B | After a restore, a grant shows its whole limit as spent, though it has paid less | a review | fixed | `TestAGrantShowsNoSpentAmountThatARestoreHasMadeUnknown` |
| [3220](3220-a-quote-forgets-a-connectors-limits.md) | B | A quote ignores the `largest` and `max_hold` of a connector that is down | an independent trial | fixed | `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown` |
| [3221](3221-an-old-price-after-two-takeovers.md) | A | After two takeovers and a restore, a connector pays out at a price that it had withdrawn | a review | fixed | `TestAPriceThatATakeoverEndedStaysEndedAfterAnother` |
| [3240](3240-old-volume-in-a-widened-window.md) | B | After a restore with a widened window, a statement has a transfer that was given up if only the newer volume is moved away | a review | fixed | `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndInAWidenedWindow` |
| [3260](3260-a-cell-in-another-language.md) | B | A payroll's row with "pauni" in its memo or an ignored column is read as KES | a developer, by reading | fixed | `TestAPayrollWhoseCellNamesACurrencyInAnotherLanguageIsRefused` |
| [3261](3261-a-scale-in-another-language.md) | B | A payroll with the title "Mishahara kwa maelfu" is paid in units if its currency is stated | a developer, by reading | fixed | `TestAScaleInAnotherLanguageIsRefusedThoughTheCurrencyIsStated` |
| [3300](3300-the-demo-waits-a-minute.md) | E | The demo stands still for almost a minute in its third scene | a review | fixed | `TestTheDemo` |
| [3301](3301-a-receipt-does-not-verify-after-a-restore.md) | B | A paid sender's receipt lacks its committee if a reply overtakes the ledger's stream | the long tests | fixed | `TestAPaidAnswerWaitsForItsCommittee` |
| [3302](3302-a-blame-names-nobody.md) | B | A refunded order says that its receiver may have been paid, though the last ledger has just said no | the long tests | fixed | `TestTheLastLedgersWordCountsThoughTheDeadlinePassesOnItsWay` |
| [3401](3401-a-waiting-order-never-asks-again.md) | B | An order that meets two passing obstacles never asks anybody again | an independent trial | fixed | `TestAWaitingOrderGoesOnWhenItsCausesHavePassedInAnyMixAndOrder` |
| [3402](3402-slow-leader-clock-refuses-orders.md) | B | While a leader's clock is slow, its ledger refuses every order with a UUIDv7 key for good | an independent trial | fixed | `TestALeadersOwnClockDoesNotJudgeAKey` |
| [3403](3403-a-quote-that-can-never-fit.md) | B | A quote names a connector that can never carry the amount | an independent trial | fixed | `TestOnAnIdleNetworkWhatIsQuotedCanBePaid` |
| [3404](3404-backup-to-a-url.md) | B | A backup to a URL reports success, and lands in a local folder | an independent trial | fixed | `TestAURLIsNotTakenForAFolder` |
| [3405](3405-a-transfer-to-itself.md) | B | The desk says that it has moved money to the account that it came from | an independent trial | fixed | `TestADeskMovesNoMoneyToItsOwnAccount` |
| [3406](3406-a-flag-is-ignored.md) | B | "relay status" ignores --wallet | an independent trial | fixed | `TestStatusAsksTheWalletThatItIsGiven` |
| [3407](3407-yen-gets-two-decimals.md) | B | A ledger of yen gets two decimal places for good, without a word | an independent trial | fixed | `TestALedgersScaleIsRightOrIsAskedFor` |
| [3408](3408-times-without-a-zone.md) | B | The history shows local times with no zone, and the statement of that day is empty | an independent trial | fixed | `TestATimeThatIsShownCanBeGivenBack` |
| [3409](3409-webhooks-paused-unnoticed.md) | B | One 410 pauses all webhooks for an hour, and the metric of what is owed stays 0 | an independent trial | fixed | `TestAWalletShowsWhatItRunsOutOf` |
| [3410](3410-balancer-closes-an-event-source.md) | B | Behind the guide's own HAProxy, a short outage closes an `EventSource` for good | an independent trial | fixed | `TestAnEventSourceOutlivesAnOutageBehindTheGuidesProxies` |
| [3411](3411-openapi-lacks-values.md) | B | The OpenAPI document lacks two actions, and most codes of failure | an independent trial | fixed | `TestTheDocumentHasEveryValueThatTheAPICanSend` |
| [3412](3412-a-token-sent-in-the-clear.md) | C | "--wallet http://…" sends its token in the clear beyond loopback | an independent trial | fixed | `TestNoTokenLeavesTheMachineInTheClear` |
| [3413](3413-logs-reader-stops-a-node.md) | D | A node dies when its log's reader goes, and stops when that stalls | an independent trial | fixed | `TestNoNodeIsStoppedByItsLogsReader` |
| [3414](3414-api-behind-nginx.md) | B | Behind nginx, events are held back, and a paid payment is read as `not_found` | an independent trial | fixed | `TestEveryKeyAndNameComesThroughAProxy` |
| [3415](3415-slow-line-unreadies-a-wallet.md) | D | A line to the leader that is slow, within its bound, makes a wallet fail its health check | an independent trial | fixed | `TestReadinessFollowsTheLedgersBounds` |
| [3416](3416-feed-stops-unnoticed.md) | E | A price feed stops, and its pair is withdrawn with no log line, metric or alert | an independent trial | fixed | `TestAConnectorShowsWhatItRunsOutOf` |
| [3417](3417-nobody-can-fund-a-connector.md) | E | No customer can pay into a connector's account | an independent trial | fixed | `TestACustomerCanFundAConnector` |
| [3418](3418-a-line-of-totals-in-another-currency.md) | B | A payroll whose last line is "Total,500,USD" is paid in KES | an independent trial | fixed | `TestAPayrollIsNotPaidAgainstItsLineOfTotals` |
| [3419](3419-a-wallets-clock-gives-a-final-refusal.md) | B | One wrong clock gives an order a final refusal, even if it repeats a paid one | an independent trial | fixed | `TestARepeatIsAnsweredWhateverItsWalletsClockSays` |
| [3420](3420-the-console-misses-a-second-payment.md) | B | The console does not warn of a second, identical payment | an independent trial | fixed | `TestAnOrderLikeAnotherIsHeldBackAtEveryStageOfThatOne` |
| [3421](3421-the-console-shows-what-is-not-so.md) | B | The console hides a connector that is down, a lost quorum and an account that it has opened | an independent trial | fixed | `TestACommitteeIsStillShownWhileNoMemberIsReady` |
| [3422](3422-an-export-of-the-future.md) | B | An export from a day that has not begun opens with today's balances | an independent trial | fixed | `TestNoExportOpensAtATimeThatHasNotCome` |
| [3423](3423-slow-answer-fails-other-payments.md) | E | One slow answer from a bank's core fails other payments | an independent trial | **open** | `TestOneSlowAnswerFromACoreFailsNoOtherPayment` |
| [3424](3424-wrong-clock-keeps-its-post.md) | E | An active wallet or connector whose clock is an hour wrong fails its payments, and its standby does not take over | an independent trial | fixed | `TestAStandbyTakesOverFromANodeWhoseClockIsWrong` |
| [3425](3425-unread-streams-fill-memory.md) | E | Event streams that the provider does not read fill its wallet's memory | an independent trial | fixed | `TestTheProvidersUnreadStreamsShareOneBound` |
| [3426](3426-one-deadline-is-refunded-late.md) | E | Many atomic payments with one deadline are refunded late | an independent trial | **open** | `TestManyPaymentsWithOneDeadlineAreRefundedInTime` |
| [3427](3427-open-payments-has-moved-on.md) | E | Open Payments lacks what clients of its newer versions expect | an independent trial | fixed | `TestWhatNewerClientsOfOpenPaymentsExpect` |
| [3428](3428-customer-pages-the-provider.md) | E | Any customer can make `RelayPaymentsFailing` page its provider | an independent trial | fixed | `TestNoCustomersOrderPagesTheProvider` |
| [3429](3429-hops-are-printed-without-their-states.md) | E | `relay pay` and the demo print no hop's state if one ledger is slow | an independent trial | fixed | `TestOneSilentLedgerDoesNotHideTheOtherHops` |
| [3430](3430-the-console-gives-no-reasons.md) | E | The console does not say why a payment waits or an amount is wrong, and hides a standby and most of its map | an independent trial | fixed | `internal/console/browser/run` |
| [3431](3431-a-starved-start-loses-universal-payments.md) | A | A network that starts under load on a starved machine makes its connectors' claims late | an independent trial | fixed | `TestPaymentsThatNeverArriveKeepOthersOut` |
| [3480](3480-no-hop-has-a-verdict.md) | A | An atomic payment stays locked if its committee has lost its log and cannot rule, and no hop has the verdict | a review | **open** | `TestAPaymentGetsItsVerdictThoughASilentMembersYesIsPruned` |
| [3500](3500-an-order-never-ends-after-a-waiver.md) | E | An order stays `pending` for good if it is refunded while a waiver has left its key in doubt | a review | fixed | `TestAnOrderThatIsDismissedWhileItsKeyIsInDoubtEndsOnceItsConnectorReports` |
| [3501](3501-a-retry-follows-an-attempt-in-doubt.md) | A | A receiver is paid twice if an attempt is listed as `in_doubt` and the next one pays | an independent trial | fixed | `TestNoFurtherAttemptFollowsOneThatIsListedInDoubt` |
| [3520](3520-a-history-hangs-while-a-ledger-is-shut.md) | D | A history or a statement gets no answer while a restored ledger is shut | CI | fixed | `TestAHistoryThatNeedsARestoredLedgerToOpenIsUnavailableUntilThen` |
| [3540](3540-slow-clock-ends-the-lost-window-early.md) | A | A slow clock on the machine that restores a ledger ends its lost window too early | a review | fixed | `TestASlowClockAtARestoreDoesNotEndTheLostWindowEarly` |
| [3560](3560-a-thiefs-deletions.md) | A | What a thief of a wallet's key deletes from its rows is gone | a review | **open** | `TestAChoiceToBeAskedOutlastsAThiefsDeletions` |
| [3561](3561-a-revocation-renumbers-a-holder.md) | B | A revocation takes a pooled holder's payments from it, if its closing was repeated | CI | fixed | `TestATheftLeavesAHolderItsPaymentsThoughItsClosingWasRepeated` |
| [3580](3580-a-fed-price-is-quoted-after-its-end.md) | B | A quote gives a fed price after it has ended, if its connector has hung | an independent trial | fixed | `TestAFedPriceIsNotQuotedAfterItsEndThoughItsConnectorHasHung` |
| [3640](3640-a-starved-machine-pays-little-in-both-modes.md) | E | With a quarter of its cores, a network that carries both modes pays under 15% of its top rate | a benchmark | **open** | `TestAStarvedMachineStillPaysInBothModesAtOnce` |
| [3641](3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) | A | A ledger that is flooded on a machine with no CPU left keeps changing its leader, and a claim is late | a benchmark | fixed | `TestAStarvedLeaderUnderAFloodKeepsItsPlaceAndTakesClaims` |
| [3660](3660-a-closing-omits-settled-breaks.md) | B | A closing after a restore does not list the payments that the suspense account has made good | an independent trial | fixed | `TestAClosingDuringTheHaltListsOnceWhatASettledBreakHasPaid` |
| [3661](3661-a-repeat-pays-after-the-suspense-account.md) | A | A repeat pays a receiver again whom the suspense account has paid for a hop in doubt | an independent trial | fixed | `TestARepeatDoesNotPayAReceiverWhomTheSuspenseAccountHasPaid` |
| [3662](3662-a-later-backup-holds-the-only-hop.md) | A | A payment that only a later backup holds is not put back, though both its wallets have the signature | an independent trial | fixed | `TestAPaymentThatOnlyALaterBackupHoldsIsPutBackFromItsWalletsSignatures` |
| [3663](3663-payroll-retries-a-row-in-doubt.md) | A | A payroll sends a row again whose receiver the suspense account may have paid | an independent trial | fixed | `TestARowThatARestoreLeftInDoubtIsNotSentAgain` |
| [3664](3664-a-dismissed-order-blames-an-obstacle.md) | B | An order that is dismissed in doubt fails as `ledger_slow`, though its receiver was paid | an independent trial | fixed | `TestAnOrderThatIsDismissedInDoubtBlamesNoPassingObstacle` |
| [3665](3665-a-wallet-crashes-as-it-starts-into-a-new-era.md) | D | A wallet crashes if it starts after a restore, and finds a refund before its stream has begun | an independent trial | fixed | `TestAWalletThatStartsIntoANewEraReadsNoRefundBeforeItsStreamBegins` |
| [3680](3680-a-proxy-shortens-a-paid-key.md) | B | Behind nginx, a paid key that begins with a slash is read as `not_found` | an independent trial | fixed | `TestAPaidKeyInAPathIsNotDeniedThoughAProxyShortensIt` |
| [3681](3681-a-unit-beside-a-name.md) | B | A payroll is paid unasked though a column of names gives another currency | an independent trial | fixed | `TestAUnitBesideANameNeedsTheTotal` |
| [3682](3682-a-crash-hangs-on-a-stalled-log.md) | D | A node that crashes while its log is stalled hangs | an independent trial | fixed | `TestANodeThatCrashesEndsThoughItsLogIsStalled` |
| [3700](3700-upgrade-check-calls-a-sound-store-corrupt.md) | B | The upgrade's check calls a running replica's sound store corrupt | an independent trial | fixed | `TestATableThatARunningReplicaRemovesIsNotTakenForDamage` |
| [3701](3701-old-volumes-that-come-back-are-not-proven.md) | D | An earlier release's volumes that come back to a follower are never read | an independent trial | fixed | `TestNamelessVolumesThatComeBackToAFollowerAreLent` |
| [3702](3702-ledger-that-checks-old-keys-is-said-to-be-down.md) | B | A ledger that waits to check its old keys is said to be down | an independent trial | fixed | `TestALedgerThatCannotJudgeAKeyIsNotSaidToBeDown` |
| [3720](3720-two-lost-closings-of-the-last-release.md) | A | After a restore loses two of the last release's closings, a pooled account's holder is paid the returns of the one before | an independent trial | fixed | `TestTwoLostClosingsThatTheCoreDoesNotKnowAreTwoHolders` |
| [3721](3721-a-break-pays-the-next-holder.md) | A | An account can be closed while a break is owed to it, and the break then pays its next holder | an independent trial | fixed | `TestAnAccountIsNotClosedWhileABreakMayBeOwedToIt` |
| [3722](3722-a-thiefs-unrecorded-history.md) | C | A thief of a wallet's key can have its letters believed after the revocation | an independent trial | fixed | `TestAThiefsUnrecordedHistoryEndsAtTheRevocation` |
| [3723](3723-a-rise-in-demand-is-refused.md) | E | A rise in demand that the network can carry is refused, if payments take half a second | an independent trial | fixed | `TestARiseInDemandThatMeetsNoQueueIsNotRefused` |
| [3724](3724-orders-fail-after-a-long-pause.md) | E | After a receiver's wallet has been paused for most of their deadline, some orders fail that f2ee2c13 pays | an independent trial | fixed | `TestOrdersThatWaitOutAPauseOfTheirReceiverAreAllPaid` |
| [3740](3740-closings-repeated-out-of-order.md) | A | Lost closings of a pooled account that are repeated out of order name the wrong holder for good | a review | fixed | `TestLostClosingsThatWereRepeatedOutOfOrderCanBeMended` |
| [3741](3741-a-pooled-break-pays-the-next-holder.md) | A | A pooled account can be closed while a break is owed to it, and the break then pays its next holder | a review | fixed | `TestABreakOfAPooledAccountDoesNotPayItsNextHolder` |
| [3742](3742-a-doubt-is-ended-before-the-signatures-are-read.md) | A | An escrow in doubt can be refunded while a starting wallet is still reading its signature from the disk | an independent trial | fixed | `TestNoDoubtIsEndedBeforeTheWalletHasReadItsSignatures` |
| [3760](3760-a-slow-reader-is-not-passed-over.md) | E | A universal payment is refunded at a connector that does not read its stream, where release 4.2 went round it | a review | fixed | `TestAUniversalPaymentGoesRoundASlowReaderThatHasDustWaiting` |
| [3761](3761-a-refund-is-announced-again-after-a-restore.md) | B | A refund that a restore has lost is announced again, under a new webhook id | a long run | fixed | `TestARefundThatARestoreLosesKeepsItsWebhookID` |
| [3801](3801-an-attempt-follows-one-that-was-put-back.md) | A | A ledger takes a third attempt after the first has been paid over its refund | a review | fixed | `TestNoAttemptFollowsOneThatWasPutBack` |
| [3802](3802-a-break-is-listed-after-the-closing.md) | A | An account can change hands before another ledger's wallet has listed the break that is owed to it | a review | fixed | `TestNoAccountIsClosedWhileABreakMayYetBeListedForIt` |
| [3803](3803-a-false-alarm-while-notaries-start.md) | E | A lone replica asks for its clock to be put right while its notaries are still starting | CI | fixed | `TestNotariesThatAreSlowToStartCauseNoError` |
| [3820](3820-a-swamped-receiver-is-left-idle.md) | E | A receiver's wallet that a surge has made the bottleneck is idle for a third of the time | the simulator | fixed | `TestASurgeIsCarriedAtTheReceiversCapacity` |
| [3870](3870-world-is-slower-on-few-cores.md) | E | Payments between continents are slower than they were, on a machine with few cores | a benchmark | fixed | `TestADistantLeaderIsSlowToTakeABeatUnasked` |
| [3910](3910-a-restarted-wallet-keeps-its-ledger-shut.md) | D | A wallet that restarts during a restore keeps its ledger shut | the simulator | fixed | `TestAStartDoesNotWaitForARecordThatARestoredLedgerLacks` |
| [3930](3930-a-bill-is-not-counted-after-its-key-is-lost.md) | B | A payment that a wallet accepted just before its key was lost for good is never counted in its bill | CI | fixed | `TestAPaymentThatALostWalletAcceptedIsCounted` |
| [3970](3970-a-closing-during-the-halt.md) | A | A break pays the next holder of an account that changed hands during a restore's halt | an independent trial | fixed | `TestABreakDoesNotPayTheHolderThatCameDuringTheHalt` |
| [3972](3972-a-payout-strands-money-in-a-frozen-treasury-account.md) | E | A payout strands money in a frozen treasury account | an independent trial | fixed | `TestNoMoneyIsBroughtToAFrozenTreasuryAccount` |
| [4040](4040-a-starved-network-is-late-with-refunds.md) | B | A network with a fraction of the CPU that it needs refunds late, and misses some timely acceptances | a benchmark, a review (K15), and an independent trial | **open** | `TestANetworkThatIsFarShortOfCPUSettlesInTime` |
| [4080](4080-a-slow-route-on-a-full-machine.md) | E | On a full machine, most orders on a route that takes over 800 ms are refused, though to refuse them makes it no quicker | a review | **open** | `TestWhatIsMerelySlowIsAllPaidOnAFullMachineToo` |
| [4081](4081-a-starved-connector-pays-under-15-percent.md) | E | When a connector loses three quarters of its CPU at the top rate, under 15% of that rate is sometimes paid | the simulator | **open** | `TestAConnectorThatIsStarvedAtTheTopRatePaysFifteenPercentOnEverySeed` |
| [4120](4120-a-demotion-stalls-every-ledger.md) | E | Five seconds after a replica is lost, its ledger and every connector on it stall for a second | a benchmark | fixed | `TestALongerGapHasNothingSinceTheStartReadAgain` |
| [4200](4200-refused-orders-cost-nothing.md) | C | A customer with no money can add to its ledger's history without end | a review | **open** | `TestACustomerWithNoMoneyCannotFillItsLedgersDisk` |
| [4201](4201-the-shelf-stays-in-the-data-folder.md) | D | Open Payments' finished records stay in each replica's data folder for good | a review | **open** | `TestOldRecordsOfOpenPaymentsLeaveTheLedgersDisk` |
| [4202](4202-a-key-that-a-store-has-broken.md) | E | A closing or a volume stays on its node's disk if the store has broken its key | CI | fixed | `TestAnObjectWhoseNameIsBrokenTakesTheNext` |
| [4280](4280-payouts-keep-a-treasury-account-from-accepting.md) | E | Payouts keep a treasury account from accepting payments | an independent trial | fixed | `TestATreasuryAccountComesToAcceptPaymentsDuringAPayout` |
| [4320](4320-an-enquiry-gets-an-incoming-status.md) | B | A request for an outgoing payment's status gets that of an incoming one | an independent trial | fixed | `TestAnOutgoingPaymentIsNotGivenTheStatusOfAnIncomingOne` |
| [4321](4321-a-return-is-paid-after-it-was-called-unknown.md) | B | A return is paid after the gateway has said that it never will be | an independent trial | fixed | `TestAReturnThatWasCalledUnknownIsNeverTaken` |
| [4322](4322-a-receivers-word-settles-a-payment.md) | B | A receiver's word has the sending hub told that a refunded payment is settled | an independent trial | fixed | `TestAReceiversWordSettlesNothing` |
| [4323](4323-paid-unsigned-across-drivers.md) | B | A run on four drivers reported two payments as paid before they were signed for | a benchmark | fixed | `TestADriversSlowClockIsNoBreach` |
| [4560](4560-a-trace-holds-the-floor.md) | E | A ledger with a short horizon stops archiving for ten minutes at a time | a benchmark | fixed | `TestATraceDoesNotHoldUpItsLedgersArchive` |
| [4561](4561-an-empty-slot-is-sought-everywhere.md) | E | An old export or statement is slow if a receiver's record of one of its payments is missing or late | an independent trial | **open** | `TestAnOldSlotThatIsEmptyIsNotSoughtInEveryLaterVolume` |
| [4600](4600-a-lone-notary-forgets-its-last-verdicts.md) | A | One bad bit makes a committee of one forget its last verdicts, in silence | a review, and an independent trial (G18) | fixed | `TestACommitteeOfOneDoesNotStartWithoutTheEndOfItsLog` |
| [4620](4620-reload-answered-too-soon.md) | E | A reload is answered a moment before the wallet's HTTP server has the new directory | CI (G32) | fixed | `TestAReloadIsNotAnsweredBeforeItsNewsHasBeenPassedOn` |
| [4700](4700-six-hops-outlast-treacherys-limit.md) | E | A connector that stalls first on a universal route of six hops keeps the sender's money for 78 s, where `treachery` allows 70 | an independent trial | **open** | `TestTreacherysLongestRouteExpiresWithinItsLimit` |
| [5010](5010-a-hung-leader-under-load-keeps-the-lead.md) | A | A leader whose disk hangs under load keeps the lead for 14 s, and an honest connector loses money | an independent trial (G1) | fixed | `TestAHungLeaderIsReplacedWithinTheFailoverWhateverItsLoad` |
| [5020](5020-notaries-drop-timely-acceptances.md) | B | With a slow log, notaries drop timely acceptances beyond 32,768, and those payments are refunded | an independent trial (G2) | fixed | `TestTimelyAcceptancesAreKeptWhileTheLogIsSlow` |
| [5021](5021-a-lagging-or-full-notary-drops-acceptances.md) | B | A notary that is far behind, or nearly out of disk, drops timely acceptances | a review of the fix for G2 | **open** | `TestAcceptancesThatWereConfirmedBeforeARationAreKept` |
| [5030](5030-a-batch-confirms-an-acceptance-that-has-not-left.md) | B | A payment is refunded though its receiver's acceptance was confirmed seconds before the deadline | an independent trial (G3) | fixed | `TestNoCallConfirmsAnAcceptanceBeforeItHasLeft` |
| [5031](5031-an-answer-is-lost-with-its-link.md) | B | A payment is refunded though its acceptance was confirmed, if that had yet to leave a wallet that dies | a review of the fix for G3 | fixed | `TestAnAcceptanceIsNotConfirmedWhileItWaitsForItsLinks` |
| [5040](5040-a-connectors-totals-turn-negative.md) | B | A connector's status says that it has received and paid negative sums | an independent trial (G4) | fixed | `TestTotalsStayTrueBeyondSixtyFourBits` |
| [5050](5050-a-retry-during-a-start-goes-round-the-lists.md) | C | A wallet that has just started pays through a refused connector, and the payment may be impossible to return | an independent trial (G5) | fixed | `TestARetryDuringAStartWaitsForTheListsAndBearsItsHoldersMark` |
| [5060](5060-a-follower-far-behind-never-catches-up.md) | D | A distant replica that has missed 32 MiB of log never catches up, and one more failure stops the ledger | an independent trial (G6) | fixed | `TestADistantFollowerCatchesUpWithMoreLogThanALinkTakesAtOnce` |
| [5070](5070-an-overloaded-wallet-pays-nothing.md) | D | An overloaded wallet stops paying, and uses up its orders' keys | an independent trial (G7) | fixed | `TestABacklogOfLateOrdersIsRefusedWithItsKeysFree` |
| [5080](5080-a-clock-put-right-stops-the-committee.md) | D | A notary's clock is put right while another is down, and the committee stops for as long as the step | an independent trial (G8) | fixed | `TestAClockThatIsPutBackBetweenBlocksStopsNothing` |
| [5090](5090-a-stuttering-destination-slows-an-account.md) | E | One stuttering destination slows an account's payments to other ledgers | an independent trial (G9) | **open** | `TestAStutteringDestinationLeavesAnAccountsOtherPaymentsPrompt` |
| [5100](5100-a-slow-disk-keeps-the-lead.md) | E | A leader whose syncs take about a second keeps the lead for 20 s or more | an independent trial (G10) | fixed | `TestALeaderIsReplacedWhereverItsDiskLiesBetweenSlowAndHung` |
| [5101](5101-a-slow-leader-outlasts-the-failover.md) | E | A leader whose syncs take about a second keeps the lead for up to 3 s | an independent trial (G10) | **open** | `TestALeaderWhoseSyncsTakeASecondIsReplacedWithinTheFailover` |
| [5102](5102-late-acknowledgements-move-no-leader.md) | E | A leader that alone gets its followers' acknowledgements late keeps the lead | an independent trial (G10) | **open** | `TestALeaderThatAloneGetsItsAcknowledgementsLateHandsOver` |
| [5110](5110-a-restarted-wallet-decodes-what-it-refuses.md) | E | A busy wallet that restarts can be out for half a minute or more | an independent trial (G11) | fixed | `TestAWalletThatIsNotServingRefusesABatchUndecoded` |
| [5120](5120-a-wallet-has-a-notary-listed-as-missing.md) | E | One wallet has an honest notary listed as missing, and other wallets leave it | an independent trial (G12) | fixed | `TestBatchesThatOneWalletHidesFromAMemberAreNotShownToTheLedgers` |
| [5121](5121-forged-answers-lengthen-the-beat.md) | E | One wallet's forged answers put the whole network on a long beat | an independent trial (G12) | fixed | `TestOnlyAnswersThatALedgerHasCountedLengthenTheBeat` |
| [5130](5130-a-restarted-origin-claims-too-late.md) | A | A stalled connector loses a universal payment, though the sender's wallet is back in time | an independent trial (G13, K8) | fixed | `TestAnOriginThatIsBackJustBeforeAnExpiryClaimsInTime` |
| [5131](5131-a-signature-gets-no-spare.md) | A | A stalled connector loses a universal payment if the receiver's wallet dies just after claiming it | a review of the fix for G13 | fixed | `TestAnOriginClaimsThoughTheReceiversWalletDiedBeforeTheNewsOfItsClaim` |
| [5140](5140-a-replaced-standby-misses-payments-that-were-taken-over.md) | A | A connector loses a payment that it took over, though its other node is up and ready | an independent trial (G14) | fixed | `TestAReplacedNodeClaimsAPaymentThatItsPartnerTookOver` |
| [5150](5150-a-list-lets-a-repeat-pay-again.md) | A | A repeated Open Payments call pays twice once a list has been asked for | an independent trial (G15, K16) | fixed | `TestARepeatPaysOnceThoughAListHasShownItsPayment` |
| [5160](5160-a-price-with-a-slash-is-read-upside-down.md) | A | A price with a slash is read upside down | an independent trial (G16) | fixed | `TestAPriceIsReadExactlyAndOnlyOneWayUp` |
| [5170](5170-replacing-replicas-in-turn-loses-the-archive.md) | A | Replicas are replaced in turn by the guide, every command succeeds, and the archive is lost | an independent trial (G17, K39) | fixed | `TestReplicasThatAreReplacedAsSoonAsTheyMayStopKeepTheArchive` |
| [5190](5190-a-provider-has-the-desk-bring-all-its-money.md) | A | A provider has the desk bring it all the connector's money | an independent trial (G19) | fixed | `TestAProvidersNumbersDoNotDecideWhatIsBrought` |
| [5200](5200-a-rebalance-pays-a-frozen-or-reassigned-account.md) | A | A rebalance pays a frozen treasury account, or its next holder | an independent trial (G20) | fixed | `TestARebalanceGoesOnlyToAnAccountThatCanBeSwept` |
| [5210](5210-the-desk-refuses-a-key-that-has-paid.md) | B | The desk refuses a key that has paid | an independent trial (G21) | fixed | `TestAKeyThatMayHavePaidIsNeverRefused` |
| [5220](5220-one-payout-spends-anothers-money.md) | B | One payout spends another's money | an independent trial (G22) | fixed | `TestAPayoutLeavesAnothersMoney` |
| [5230](5230-a-timeout-is-told-as-a-refusal.md) | B | A proxy's timeout is told as a refusal, and cash commands hide their key | an independent trial (G23) | fixed | `TestOnlyTheWalletsOwnRefusalSaysThatNothingWasDone` |
| [5240](5240-a-signed-payment-is-said-to-await-its-receiver.md) | B | A payment is said to wait for a receiver who has signed, or has been paid | an independent trial (G24) | fixed | `TestAReceiverWhoHasSignedIsNotSaidToBeAwaited` |
| [5241](5241-a-trace-cannot-say-who-is-awaited.md) | E | A trace cannot say whether the receiver or the notaries are awaited | an independent trial (G24) | **open** | `TestATraceSaysWhetherTheReceiverOrTheNotariesAreAwaited` |
| [5250](5250-a-quiet-statement-behind-nginx-has-false-balances.md) | B | Behind nginx, the statement of a quiet, archived period has false balances | an independent trial (G25) | fixed | `TestAQuietArchivedPeriodHasItsBalancesBehindAProxy` |
| [5260](5260-a-backward-period-has-a-false-balance.md) | B | A statement whose period ends before it begins has a false balance | an independent trial (G26) | fixed | `TestNoReportIsGivenOfAPeriodThatEndsBeforeItBegins` |
| [5270](5270-search-denies-an-earlier-attempt.md) | B | A search denies an ID that the wallet gave out, once a second attempt has followed | CI, and an independent trial (G27, K17) | fixed | `TestTheIDThatAnOrderWasAnsweredWithFindsItAfterAnotherAttempt` |
| [5271](5271-a-receivers-search-denies-an-accepted-payment.md) | B | A receiver's search denies a payment that it has accepted, until that ends | an independent trial (G27) | fixed | `TestAReceiverFindsAPaymentBetweenItsAnswerAndItsEnd` |
| [5280](5280-a-filter-by-amount-misses-refunded-payments.md) | B | A search by amount misses refunded payments to other ledgers | an independent trial (G28) | **open** | `TestAFilterByAmountFindsARefundedPayment` |
| [5281](5281-a-search-says-that-todays-payments-are-archived.md) | B | Once an old volume has been moved, a search misses today's payments | an independent trial (G28) | fixed | `TestASearchFindsWhatIsAtHandThoughAVolumeIsAway` |
| [5290](5290-a-quote-denies-money-that-a-connector-has.md) | B | For 20 s after a top-up, quotes say that a connector lacks the money | an independent trial (G29) | **open** | `TestAQuoteCountsMoneyThatAConnectorHasJustBeenGiven` |
| [5300](5300-a-takeover-brings-back-a-replaced-price.md) | B | A takeover brings back a price that the feed has replaced | an independent trial (G30, K19) | **open** | `TestATakeoverDoesNotBringBackAReplacedPrice` |
| [5301](5301-a-limit-of-zero-is-no-limit.md) | B | A limit of zero is taken for no limit | an independent trial (G30) | fixed | `TestALimitOfZeroIsNotTakenForNone` |
| [5310](5310-the-treasury-counts-reserved-money-twice.md) | B | A connector's treasury shows more money than an account has | an independent trial (G31) | fixed | `TestMoneyThatIsSetAsideCountsOnce` |
| [5311](5311-hours-left-are-too-many-after-a-start.md) | B | For ten minutes after a start, a connector says that its money lasts too long | an independent trial (G31) | **open** | `TestAnAccountsHoursAreRightSoonAfterAStart` |
| [5312](5312-the-book-gives-a-pooled-name-the-whole-pool.md) | B | The operator's book shows a bank's whole pool as one customer's money | an independent trial (G31) | fixed | `TestTheOperatorsBookGivesNoPooledNameThePoolsMoney` |
| [5320](5320-an-early-webhook-is-lost-after-a-theft.md) | B | After a theft, a payment that ends just after the start never gets its webhook | an independent trial (G32) | fixed | `TestWhatEndsBeforeThePosterStartsIsPostedThoughAThiefWroteItOff` |
| [5330](5330-a-paid-payment-shows-hops-as-never-locked.md) | B | The console can show a paid payment's hops as never locked | an independent trial (G33) | fixed | `TestAHopThatWasNotTracedIsNotCalledNeverLocked` |
| [5331](5331-a-history-keeps-a-hidden-filter.md) | B | The console's history keeps a filter that it does not show | an independent trial (G33) | fixed | `TestAHistoryShowsTheFilterThatIsInForce` |
| [5332](5332-a-history-stops-at-25-rows.md) | B | The console's history stops at 25 rows, and does not say so | an independent trial (G33) | fixed | `TestAHistorySaysThatThereAreOlderPayments` |
| [5333](5333-a-blind-console-says-that-no-node-is-down.md) | B | A console that sees no nodes says that none is seen to be down | an independent trial (G33) | fixed | `TestAConsoleThatSeesNoNodesDoesNotVouchForThem` |
| [5340](5340-the-form-for-counterparties-forgets-its-list.md) | C | The console's form for counterparties can wipe or invert a list | an independent trial (G34) | fixed | `TestAnUntouchedFormOfCounterpartiesChangesNothing` |
| [5350](5350-a-customers-party-data-replaces-the-providers.md) | C | A customer's own party data replaces the provider's, and is never screened | an independent trial (G35) | fixed | `TestTheCoresDataBringsBackNoMemberOfTheCustomersThatItNeverSaw` |
| [5360](5360-a-standby-serves-a-barred-wallet.md) | C | A standby serves a wallet that its connector has barred | an independent trial (G36, K27) | **open** | `TestATakeoverDoesNotServeABarredWallet` |
| [5370](5370-verify-passes-a-receipt-under-a-revoked-key.md) | C | `relay verify` passes a made-up receipt under a revoked key | an independent trial (G37, K25) | fixed | `TestVerifyWarnsOfARevokedSigner` |
| [5380](5380-a-providers-answer-fills-the-connectors-memory.md) | C | A provider's answer fills the connector's memory | an independent trial (G38) | fixed | `TestAProvidersAnswerIsBounded` |
| [5390](5390-a-reading-token-checks-names.md) | C | A token that may only read checks names, and can stop a customer's named payments | an independent trial (G39) | fixed | `TestOnlyATokenThatMayPayAsksAboutAnotherProvidersCustomer` |
| [5400](5400-a-report-blocks-the-operators-freeze.md) | D | A report that is left open in a pager blocks the operator's freezes | an independent trial (G40) | fixed | `TestAReportThatWaitsForItsReaderHoldsUpNoFreeze` |
| [5410](5410-a-waiting-order-is-paid-without-the-required-data.md) | E | An order that was waiting is paid without the data that is now required | an independent trial (G41) | fixed | `TestARuleBindsAnOrderThatWasWaitingWhenItWasMade` |
| [5411](5411-transfers-with-a-connector-are-not-screened.md) | E | Transfers between a connector and a customer are not screened, or exported for the regulator | an independent trial (G41) | **open** | `TestATransferToAConnectorIsScreenedAndExported` |
| [5420](5420-an-old-disk-withdraws-a-connectors-pair.md) | E | An old disk, or a bad bit, withdraws a connector's pair until a person acts | an independent trial (G42) | **open** | `TestAnOldDiskWithdrawsNoPair` |
| [5430](5430-a-renewed-certificate-stops-the-treasury.md) | E | A renewed certificate stops the treasury | an independent trial (G43) | fixed | `TestARenewedCertificateIsBelieved` |
| [5431](5431-a-served-book-ignores-a-changed-key.md) | E | `relay book serve` stops answering after the operator's key is changed | an independent trial (G43) | **open** | `TestAServedBookOutlastsAChangeOfItsKey` |
| [5432](5432-a-short-disk-refuses-a-trial-balance.md) | E | A ledger that is short of space refuses the day's trial balance | an independent trial (G43) | **open** | `TestAShortDiskRefusesNoTrialBalance` |
| [5433](5433-sites-cannot-be-named-with-offline-identities.md) | E | `relay ledger replicas --site` is refused with `--identities` | an independent trial (G43) | fixed | `TestSitesAreNamedWithOfflineIdentities` |
| [5440](5440-a-payroll-with-many-wrong-names-names-none.md) | E | A payroll with many wrong names hangs, and names no line | an independent trial (G44) | fixed | `TestWrongNamesAreListedThoughNoMoreCanBeChecked` |
| [5441](5441-a-report-that-fails-says-only-eof.md) | E | A report that fails part of the way through says only "EOF" | an independent trial (G44) | **open** | `TestAReportOverAMissingVolumeSaysWhyItFails` |
| [5450](5450-send-keeps-the-last-memo.md) | E | The console's Send page keeps the last payment's memo | an independent trial (G45) | fixed | `TestAMemoIsForOnePayment` |
| [5451](5451-send-it-again-can-be-a-dead-end.md) | E | In the console, "Send it again" can be a dead end | an independent trial (G45) | **open** | `TestAnOrderInDoubtCanBeSentAgainBesideALikePayment` |
| [5452](5452-the-console-leaves-the-book-out.md) | E | The console leaves the operator's book out, and does not say so | an independent trial (G45) | fixed | `TestAConsoleSaysWhyItHasNoBook` |
| [5453](5453-unfreeze-hides-the-operators-freeze.md) | E | The console's Unfreeze does not say that the freeze is the operator's | an independent trial (G45) | fixed | `TestUnfreezeSaysThatTheFreezeIsTheOperators` |
| [5460](5460-an-expulsion-lets-a-key-pay-twice.md) | A | Expelling a silent connector lets a lost order pay again, with no waiver | an independent trial (G46, K3) | fixed | `TestAnExpulsionEndsNoDoubtAboutALostKey` |
| [5470](5470-paid-turns-refunded-when-a-waived-connector-returns.md) | A | A paid order turns into a refunded one when a waived connector returns | an independent trial (G47) | fixed | `TestAPaidOrderStaysPaidThoughItsLastHopWasRefundedAsInDoubt` |
| [5480](5480-a-restore-discards-confirmed-fees.md) | A | After a restore, one change of fees deletes all the others, if the wallet's key was ever revoked | an independent trial (G48) | fixed | `TestARestoreKeepsTheFeesThatWereConfirmedAfterAnOldTheft` |
| [5490](5490-paid-turns-pending-after-a-restore.md) | B | A paid order is told as pending after a restore | an independent trial (G49) | fixed | `TestAPaidOrderIsNotToldAsPendingAfterARestore` |
| [5491](5491-a-refunded-order-is-charged-after-a-restore.md) | B | An order that was told `refunded` is charged after a restore | an independent trial (G49, K37) | fixed | `TestARefundedOrderIsNotChargedAfterARestore` |
| [5500](5500-a-frozen-payer-makes-up-a-lost-hop.md) | C | After any restore, a frozen connector can empty its account | an independent trial (G50) | fixed | `TestAFrozenPayerMovesNothingOnItsOwnWordAfterARestore` |
| [5510](5510-an-old-restore-leaves-a-mark-for-good.md) | D | After one restore from an earlier release's backup, a later pool or waiver stops all payments | an independent trial (G51) | fixed | `TestAnEarlierReleasesBackupThatIsReconciledSpoilsNoLaterWaiver` |
| [6010](6010-a-restore-loses-what-only-its-ledger-had.md) | A | A restore loses the deposits, withdrawals, transfers and payments within one ledger that came after its backup | a review (K1) | **open** | `TestCashAndPaymentsWithinOneLedgerOutlastARestore` |
| [6020](6020-a-restore-lifts-an-operators-freeze.md) | C | A restore lifts an operator's freeze, and the frozen connector pays out again at once | a review (K2) | **open** | `TestAConnectorThatWasFrozenPaysNothingOutAfterARestore` |
| [6021](6021-confirming-all-revives-a-revoked-grant.md) | C | After a restore, `relay confirm --all` revives a grant that was revoked | a review (K2) | fixed | `TestAGrantThatWasRevokedStaysSoThoughAllIsConfirmedAfterARestore` |
| [6040](6040-a-late-break-pays-the-next-holder.md) | A | After a waiver, a payment that a restore had lost is paid to the account's next holder | a review (K4) | fixed | `TestABreakDoesNotPayTheHolderThatCameAfterAWaiver` |
| [6050](6050-unknown-keys-lets-a-key-pay-again.md) | A | After `relay ledger waive --unknown-keys`, a repeated order pays again | a review (K5) | fixed | `TestAKeyPaysOnceThoughTheOperatorWaivesUnknownKeys` |
| [6051](6051-old-keys-lets-a-key-pay-again.md) | A | After `relay ledger waive --old-keys`, a repeat of a very old order pays again | a review (K5) | fixed | `TestOnlyNewAccountsUseUndatedKeysWhileTheFirstVolumesAreGone` |
| [6052](6052-a-wrong-vouch-loses-transfers.md) | A | A wrong `--vouch` loses confirmed transfers | a review (K5) | fixed | `TestAWrongVouchLosesNoConfirmedTransfer` |
| [6053](6053-a-wrong-word-makes-two-ledgers.md) | A | A wrong `--old-machines-off`, or a clone of a running majority, makes two ledgers | a review (K5) | **open** | `TestAWrongWordThatTheOtherMachinesAreOffMakesNoSecondLedger` |
| [6054](6054-upgrade-anyway-can-cost-a-connector.md) | A | An upgrade with `--upgrade-anyway` can cost a connector a universal payment | a review (K5) | **open** | `TestAnUpgradeOnTheOperatorsWordCostsNoConnectorAPayment` |
| [6060](6060-refunded-turns-into-paid.md) | B | After a waiver or a dismissed doubt, an order that was told `refunded` can turn into `paid` | a review (K6) | fixed | `TestAnOrderThatWasDismissedAndToldRefundedIsNotThenPaid` |
| [6070](6070-a-closing-that-is-repeated-twice.md) | B | If a lost closing is repeated twice, the account's true holder is refused its own payments | a review (K7) | fixed | `TestAHolderKeepsItsPaymentThoughALostClosingIsRepeatedTwice` |
| [6090](6090-a-flood-can-make-a-claim-late.md) | A | A flood on a starved ledger can still make a connector's claim late | a review (K9) | **open** | `TestAFloodOnAStarvedLedgerCannotRobAConnector` |
| [6100](6100-a-slow-line-loses-claims.md) | A | A connector loses universal payments if its line suddenly slows while many are open | a review (K10) | **open** | `TestManyClaimsCrossALineThatFallsToTheStatedSlowest` |
| [6120](6120-a-slewed-lone-clock-expires-escrows.md) | A | A lone replica whose clock runs fast expires escrows early | a review (K12) | fixed | `TestALoneClockThatIsSlewedWithItsUptimeCutsShortNoEscrow` |
| [6130](6130-a-wiped-notary-misses-retired-committees.md) | E | A notary that has lost its folder may copy the closings of only some 500 retired committees until it starts again | a review (K13) | **open** | `TestAMemberThatLosesItsFolderHearsOfEveryRetiredCommitteeAtOneStart` |
| [6140](6140-an-untraced-double-payment-in-ci.md) | A | CI once reported a double payment after a restore of two ledgers, and its record is lost | CI (K14) | **open** | `lab/check/setbacks.py --seed 4 --seconds 1 --rate 30 --only restore:B+C:2` |
| [6180](6180-a-key-in-a-path-can-name-another-payment.md) | B | Behind nginx, a key in the path can be denied, or show another payment | a review (K18) | **open** | `TestAKeyInAPathIsNeverTakenForAnother` |
| [6200](6200-a-wrong-clock-still-gives-false-reasons.md) | B | A wrong clock can have a timely order refused, or an honest connector blamed | a review (K20) | **open** | `TestAWrongClockGivesNoFalseReason` |
| [6210](6210-refunded-is-said-of-an-order-that-locked-nothing.md) | B | An order that locked nothing can end as `refunded` | a review (K21) | **open** | `TestAnOrderThatLockedNothingIsRefusedEvenAfterARestart` |
| [6220](6220-too-expensive-while-a-connector-is-awaited.md) | B | An order is refused as `too_expensive` while a cheaper connector's prices are awaited | a review (K22) | **open** | `TestAnOrderIsNotTooExpensiveWhileACheaperConnectorIsAwaited` |
| [6230](6230-verify-passes-without-the-last-volumes.md) | B | `relay archive verify` passes an archive that lacks its last volumes | a review (K23) | fixed | `TestAnArchiveThatLacksItsLastVolumeDoesNotPass` |
| [6240](6240-the-audit-log-can-miss-a-revocation.md) | B | The audit log can lack a revocation, or list a deed that never happened | a review (K24) | **open** | `TestTheAuditLogHasARevocationThatWasMadeOnAShortDisk` |
| [6260](6260-an-expulsion-does-not-spread.md) | C | An expelled firm stays in wherever its expulsion was not installed | a review (K26) | **open** | `TestAnExpelledFirmIsSoonOutAtEveryMember` |
| [6280](6280-a-lost-disk-forgets-identities.md) | C | The keeper can pass an impostor for a known firm, at a node that has lost its disk | a review (K28) | **open** | `TestTheKeeperCannotPassForALedgerAtANodeThatHasLostItsDisk` |
| [6290](6290-anyone-learns-which-accounts-exist.md) | C | Anyone can learn which accounts exist at a wallet | a review (K29) | **open** | `TestAStrangerCannotTellWhichAccountsExist` |
| [6291](6291-a-replayed-request-shows-its-answer.md) | C | A replayed Open Payments request shows its answer | a review (K29) | **open** | `TestAReplayedReadShowsNothing` |
| [6292](6292-many-addresses-take-the-strangers-room.md) | C | Some 270 addresses can take all the room for Open Payments clients | a review (K29) | **open** | `TestSomeHundredsOfAddressesCannotTakeEveryStrangersRoom` |
| [6300](6300-a-crash-hangs-on-its-report.md) | D | A node that crashes can hang on its own report | a review (K30) | **open** | `TestANodeThatCrashesEndsThoughItHasNotSeenItsLogStall` |
| [6310](6310-a-node-that-restarts-alone-refuses-short-gaps.md) | E | A connector that restarts alone refuses universal payments that were planned before | a review (K31) | **open** | `TestANodeThatRestartsAloneKeepsItsShortGap` |
| [6320](6320-a-proxy-hides-a-cut.md) | E | Behind some proxies, a cut link takes up to 6 s to notice | a review (K32) | **open** | `TestACutThatAProxyHidesIsGoneRoundWithinASecond` |
| [6330](6330-a-freeze-in-mid-call-holds-a-payouts-money.md) | E | A freeze in the middle of a payout holds its money in the treasury account | an independent trial (K33) | limit | `TestAFreezeInMidCallHoldsOnePayoutsMoneyUntilItIsLifted` |
| [6340](6340-a-replayed-listing-hides-a-cheap-connector.md) | E | A hostile wallet can hide a cheap connector with an old listing | a review (K34) | **open** | `TestAListingThatIsShownAgainAfterItsWrongDateHidesNoConnector` |
| [6350](6350-a-first-search-takes-minutes.md) | E | The first search of a large account takes minutes, after every start | a review (K35) | fixed | `TestASearchReadsOnlyMarksAndPausesWithoutSkipping` |
| [6360](6360-a-slow-machine-makes-payments-late.md) | E | With one slow leader, wallet or notary, many payments take over a second | a review (K36) | **open** | `TestPaymentsArePromptSoonAfterAMachineTurnsSlow` |
| [6380](6380-an-escrow-in-doubt-stays-locked.md) | E | After a restore, a universal escrow stays locked past its expiry until the operator acts | a review (K38) | **open** | `TestADeclinedUniversalEscrowThatARestoreHoldsAgainIsRefundedByItsExpiry` |
| [6400](6400-a-dropped-voter-stops-the-ledger.md) | D | An entry that drops a voter outright can stop the ledger | a review (K40) | fixed | `TestAnEntryThatDropsAVoterAndOneFaultDoNotStopTheLedger` |
| [7000](7000-torn-disks-on-a-starved-machine.md) | E | On a starved machine, six power cuts in a row become one outage that outlasts a deadline, and timely acceptances are refunded | a review | **open** | `TestTornDisksLoseNothingOnAStarvedMachine` |
| [7011](7011-a-hung-leader-beside-a-near-follower-is-replaced-late.md) | E | A hung leader with one near follower and one far is replaced after the published failover | an independent trial (V1) | fixed | `TestAHungLeaderWithANearFollowerAndAFarOneIsReplacedWithinTheFailover` |
| [7012](7012-a-slow-disk-keeps-the-lead-after-a-planned-restart.md) | E | After a planned restart, a new leader with a slow disk keeps the lead for a minute | an independent trial (V2) | fixed | `TestALeaderWithASlowDiskHandsOverSoonAfterAPlannedRestart` |
| [7013](7013-the-lead-goes-round-among-distant-disks-that-stall.md) | E | The lead goes round without end among distant replicas whose disks stall by turns | an independent trial (V3) | **open** | `TestDistantDisksThatStallByTurnsMoveTheLeadOnceAtMost` |
| [7014](7014-removing-lacks-forgets-what-is-being-fetched.md) | A | Removing `.lacks` by the guide ends a new replica's fetch, and `may-stop` lets the other copies go | a review, in an independent trial | fixed | `TestRemovingTheListOfWhatIsLackingWaivesNothingThatIsBeingFetched` |
| [7050](7050-a-provider-aims-the-treasury.md) | C | A provider aims the treasury at the connector's own machine | a review | fixed | `TestAProviderCannotAimTheTreasuryAtItsOwnMachine` |
| [7061](7061-a-large-payout-is-not-put-back.md) | E | A payout of nearly all a connector's money is not put back | an independent trial | fixed | `TestAPayoutOfNearlyAllTheMoneyIsPutBack` |
| [7062](7062-a-new-payout-loses-its-money-to-a-lost-one.md) | B | After a restore, a new payout fails because a lost one has taken its money | an independent trial | fixed | `TestANewPayoutWaitsForTheMoneyThatALostOneHasTaken` |
| [7063](7063-a-mistyped-payout-is-unavailable-for-ever.md) | E | A mistyped payout is `unavailable` for ever | an independent trial | fixed | `TestMoneyThatWasBroughtOnlyForARestoreLeavesNoDoubt` |
| [7064](7064-a-payout-repeated-after-the-horizon-is-too-old.md) | B | A payout that was never made is `too_old` if it is repeated much later | an independent trial | fixed | `TestAPayoutWithAPlainKeyIsPaidThoughItsSweepIsBeyondTheHorizon` |
| [7065](7065-verify-passes-a-receipt-from-within-a-theft.md) | C | `relay verify` passes a receipt from within a theft whose time was corrected | an independent trial | fixed | `TestATheftIsDatedByTheEarliestWordOfIt` |
| [7066](7066-commands-get-no-refusal-while-a-node-is-cut-off.md) | E | While a wallet's first node is cut off, commands never get a refusal | an independent trial | fixed | `TestANewClientGetsARefusalThoughTheFirstNodeIsCutOff` |
| [7067](7067-verify-counts-a-stolen-notary-twice.md) | E | `relay verify` fails a good receipt because it counts one stolen notary twice | an independent trial | fixed | `TestANotaryThatTwoDirectoriesRevokeCountsOnce` |
| [7068](7068-a-dry-run-passes-a-price-that-the-payout-refuses.md) | E | A payout's `--dry-run` shows a price that the payout then refuses | a review | fixed | `TestAQuoteIsRefusedAsItsPayoutWouldBe` |
| [7069](7069-a-treasurers-life-waits-for-a-frozen-payers-break.md) | E | A test's operator waits for ever for a frozen payer's break | a review | fixed | `TestATreasurersLife` |
| [7112](7112-a-brief-freeze-makes-a-break-unpayable.md) | E | A freeze, though lifted at once, makes an honest connector's break unpayable | an independent trial | fixed | `TestAKeyThatHasPaidAgainHasItsConnectorPaidWhateverElseHappens` |
| [7113](7113-a-frozen-payers-lost-payment-pays-twice.md) | A | A frozen payer's lost payment can only be dismissed, and its key then pays again | an independent trial | fixed | `TestATrueHopThatNobodyWitnessesGoesBackAfterTheFreeze` |
| [7115](7115-a-dead-replica-lets-a-frozen-connector-pay.md) | C | With a replica dead at the upgrade, a frozen connector still empties its account | an independent trial | fixed | `TestAFrozenPayersHopIsHeldBackWhileADeadReplicaKeepsAnEarlierFormat` |
| [7116](7116-an-earlier-break-outruns-a-freeze.md) | C | Until a ledger has switched to format 4.4, a break from before a freeze still takes the frozen account's income | a review | **open** | `TestAnEarlierBreakTakesNoFrozenIncomeAtFormat43` |
| [7131](7131-a-paid-bill-shows-nothing-while-volumes-are-away.md) | B | A paid bill shows that it has received nothing, while old volumes are away | an independent trial | fixed | `TestVolumesThatAreAwayHoldUpOnlyWhatIsOlderThanTheCount` |
| [7134](7134-two-restores-hide-an-open-payment.md) | A | Two restores hide an Open Payments payment that was put back, and its repeat pays again | an independent trial | fixed | `TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount` |
| [7136](7136-a-backup-passes-without-a-volume.md) | E | A backup passes though the store has lost every object of a volume | an independent trial | fixed | `TestABackupDoesNotCountWhileAListedVolumeLacksItsFiles` |
| [7137](7137-a-statement-searches-hours-of-volumes.md) | E | A statement can take minutes after a restore, if the archive has many small volumes in a store | an independent trial | **open** | `TestAnOldSlotIsNotSoughtInEveryVolumeOfTheHoursBeforeIt` |
| [7138](7138-new-bills-wait-for-old-volumes.md) | B | New bills show that they have received nothing, while volumes from a pause in Open Payments are away | a review | fixed | `TestABillIsCountedBeyondVolumesThatTheCountWaitsFor` |
| [7139](7139-a-bill-omits-a-payment-in-a-volume-that-is-away.md) | B | A bill shows too little while its payment is in a volume that is away | a review | **open** | `TestABillDoesNotShowTooLittleWhileItsPaymentIsInAVolumeThatIsAway` |
| [7140](7140-a-local-networks-settings-race-with-its-files.md) | E | A local network's settings are changed while its files are being written | a review | fixed | `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted` |
| [7150](7150-a-payment-matches-a-thiefs-name.md) | C | After a theft, a payment that names its receiver is offered to an account with a name that the thief wrote | a review | fixed | `TestANamedPaymentWaitsWhileItsReceiversNameIsSuspended` |
| [7160](7160-paid-past-an-expired-hop-turns-refunded.md) | B | A universal order that was told `paid` turns `refunded` after a restore, if a middle hop had expired | CI | fixed | `TestAPaidOrderWhoseMiddleHopExpiredIsNotRefundedAfterARestore` |
| [7200](7200-a-list-waits-for-a-lost-wake.md) | D | An Open Payments list now and then times out at a quiet wallet | a review | fixed | `TestAReadOfTheShelfIsSentThoughItsRoundBringsTheAnswerToAWrite` |
| [7201](7201-a-put-back-payment-is-not-found.md) | A | After a restore from a backup older than its Open Payments, a wallet denies payments that were put back | a review | fixed | `TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount` |
| [7202](7202-a-failed-write-leaves-a-notary-hanging.md) | D | A notary whose disk fails a write may hang where it should stop | a review | fixed | `TestAFailedWriteStopsTheNodeThoughItsStoreNeverCloses` |
| [7300](7300-a-test-takes-gossip-for-an-answer.md) | E | A test takes the directory's gossip for a ledger's answer, and panics | CI | fixed | `TestPaymentsGoOnAndNoOtherMoneyMoves` |
| [7301](7301-a-lease-restarts-the-look-that-it-holds-up.md) | E | A test's lease restarts the call that it is meant to hold up | an independent trial | fixed | `TestAReloadIsNotMisledByANodeThatStartsBetweenItsLooksAtTheLock` |
| [7302](7302-a-log-line-breaks-a-tests-json.md) | E | A line of a command's log breaks a test that reads its JSON | an independent trial | fixed | `TestLedgersReconcileUnderLoad` |
| [7303](7303-a-cheat-may-never-throw-one-of-its-kinds.md) | E | A test demands every kind of cheat, and dice may leave one out | an independent trial | fixed | `TestPromisesHoldWithACheatingCarrier` |
| [7304](7304-the-console-wipes-an-id-as-it-is-typed.md) | E | The console wipes a payment's ID from its search field within a second | CI | fixed | `internal/console/browser/run` |
| [7305](7305-a-test-misses-a-bill-that-was-shelved.md) | E | A test takes a bill that has just been shelved for one that has perished | a soak | fixed | `TestAnAcceptedOfferKeepsItsBillFromPerishing` |
| [7306](7306-a-wait-loses-its-reason.md) | E | `relay admin wait` says that it cannot reach a node that had just told it why it is not ready | a soak | fixed | `TestAWaitThatEndsDuringATryGivesTheLastReason` |
| [7310](7310-a-slow-backup-destroys-the-latest.md) | A | A slow backup to a store destroys both of the backups that the store keeps, and exits 0 | an independent trial | fixed | `TestABackupThatOthersHaveOvertakenLeavesThemWhole` |
| [7311](7311-a-backup-passes-with-a-hole-in-the-store.md) | A | A backup to a store passes though the store lacks some of its history | an independent trial | fixed | `TestABackupDoesNotCountWhileOnlyOtherReplicasHaveItsHistory` |
| [7312](7312-a-backup-hides-a-failed-upload.md) | E | One missing file makes a backup send no volume, and pass | an independent trial | fixed | `TestABackupSendsTheSoundVolumesAndFailsForOneThatLacksItsSeal` |
| [7313](7313-a-drill-hides-the-ledgers-payments.md) | B | After a restore drill that used the ledger's store, statements lack its payments | an independent trial | fixed | `TestADrillThatUsesTheLedgersStoreHidesNoneOfItsPayments` |
| [7314](7314-an-abandoned-era-hides-payments.md) | B | After a restore from an older backup and then from a newer one, statements lack payments | an independent trial | fixed | `TestAVolumeOfAnAbandonedEraHidesNoPaymentOfANewerBackup` |
| [7315](7315-a-slow-store-holds-up-payments.md) | E | Repeats of old orders and a slow store hold up other customers' payments | an independent trial | fixed | `TestOldKeysThatWaitForTheArchiveLeaveRoomForOtherReads` |
| [7316](7316-check-passes-a-corrupt-lone-replica.md) | E | `relay check` says ok for a lone replica that is marked corrupt | an independent trial | fixed | `TestACheckFailsForACorruptReplicaOnlyIfThatIsAlone` |
| [7317](7317-a-stray-object-blocks-a-restore.md) | E | A stray object beside a store's backups blocks their restore | an independent trial | fixed | `TestAStrayObjectBlocksNoRestore` |
| [7318](7318-verify-is-misled-by-a-drill.md) | B | `relay archive verify` can miss a lost volume after a restore drill | a review | **open** | `TestVerifyingFindsALostVolumeThoughADrillHasUsedTheStore` |
| [7319](7319-an-old-seal-hides-an-abandoned-era.md) | B | Statements can lack payments after three restores under format 4.2 | a review | **open** | `TestAVolumeThatNamesNoEraHidesNoPaymentThoughItsEraBeganSoonAfterAnother` |
| [7350](7350-two-releases-link-and-misread-each-other.md) | D | Nodes of release 4.3 link with later ones, and then stop or misread them | a review, and an independent trial | fixed | `TestAnUpgradeOfARunningNetworkLosesNothing` |
| [7401](7401-a-gateway-denies-an-order-that-is-then-paid.md) | A | After its database is restored, a gateway rejects a payment that is then paid | an independent trial | fixed | `TestAnApprovedOrderThatHasYetToLockOutlivesTheDatabase` |
| [7402](7402-a-rotated-token-returns-at-the-other-node.md) | C | A rotated token pays again after a restore, if the wallet's other node serves | an independent trial | fixed | `TestARotationStaysIfTheWalletsOtherNodeServesAfterARestore` |
| [7403](7403-many-pending-payments-keep-a-gateway-shut.md) | D | A gateway does not start while its wallet has over 10,000 payments pending | an independent trial | fixed | `TestAGatewayStartsHoweverManyOtherPaymentsArePending` |
| [7404](7404-a-late-return-pays-the-next-holder.md) | A | A hub's late return pays the next holder of a closed account | an independent trial | fixed | `TestAReturnFromBeyondTheHorizonDoesNotPayTheNextHolder` |
| [7405](7405-a-gateways-account-cannot-be-closed.md) | E | A pooled account behind a gateway cannot be closed | an independent trial | fixed | `TestAnAccountBehindAGatewayCanBeClosed` |
| [7406](7406-a-purpose-in-the-group-header-is-dropped.md) | E | A gateway drops a purpose that is in a message's group header | an independent trial | fixed | `TestWhatAMessageSaysOfAllItsTransactionsIsPassedOnOrRefused` |
| [7407](7407-a-return-of-a-return-is-declined-unseen.md) | B | A hub is told that the receiver declined a payment which the other hub never saw | an independent trial | fixed | `TestAReturnCanBeReturnedAndAMemoMakesNoReturn` |
| [7408](7408-a-pending-screening-of-cash-gets-3-seconds.md) | E | A core that takes over 3 s to screen cash is called down | an independent trial | fixed | `TestAPendingScreeningOfCashIsGivenTenSeconds` |
| [7409](7409-a-moved-volume-keeps-a-gateway-shut.md) | D | A gateway does not start once an old volume of the archive has been moved away | an independent trial | fixed | `TestARepostNeedsNoVolumeFromBeforeThePool` |
| [7410](7410-a-shelved-bill-stays-in-doubt.md) | E | After a wallet's key is revoked, an old bill stays in doubt for good | an independent trial | fixed | `TestShelvedBillsCanBeConfirmedAfterATheft` |
| [7411](7411-bank-check-fails-a-core-that-answers-pending.md) | E | `relay bank check` fails a core that answers `pending` | an independent trial | fixed | `TestACoreMayAnswerPendingBeforeItDecides` |
| [7412](7412-a-lost-offer-is-never-ended-at-the-hub.md) | E | After a gateway loses its database, its hub is not told that some offers have failed | an independent trial | fixed | `TestAnOfferThatTheRowsHaveLostIsEndedAtTheHub` |
| [7421](7421-a-pooled-orders-changed-data-is-paid-unscreened.md) | C | A pooled order's changed sender data is paid unscreened | an independent trial | fixed | `TestAReservedOrdersChangedDataIsScreenedAndKeepsTheCores` |
| [7423](7423-bank-check-passes-a-core-that-misorders.md) | E | `relay bank check` passes a core that carries out calls out of order | an independent trial | fixed | `TestACoreThatPutsOffANewReserveBreaksTheRuleOfOrder` |
| [7424](7424-removed-data-goes-with-a-waiting-order.md) | E | Data that a provider has removed still goes with a waiting order | an independent trial | fixed | `TestDataThatIsRemovedDoesNotGoWithAWaitingOrder` |
| [7425](7425-a-return-of-a-return-is-an-invalid-message.md) | B | A hub gets an invalid pacs.008 when a wallet sends its return back | an independent trial | fixed | `TestAReturnOfAReturnIsKnownWhateverItsPartyDataSays` |
| [7426](7426-a-return-of-a-return-is-declined-after-a-rebuild.md) | B | After a rebuild, a return of a return is declined by a hub that never saw it | an independent trial | fixed | `TestAReturnOfAReturnIsKnownWhateverItsPartyDataSays` |
| [7427](7427-after-a-theft-a-gateway-needs-old-volumes-again.md) | D | After a theft, an idle gateway needs old volumes of the archive again | an independent trial | **open** | `TestACoreIsToldHowFarItHasEveryPaymentAfterATheftThoughAVolumeIsAway` |
| [7428](7428-a-return-of-a-plain-transfer-has-the-wrong-words.md) | E | A hub's return of a plain transfer is refused with the wrong words | an independent trial | fixed | `TestAReturnOfAPlainTransferIsRefusedWithThatCause` |
| [7500](7500-a-wallets-repeats-rob-a-connector.md) | A | A wallet's repeated records stall its ledger, and an honest connector loses money | an independent trial | fixed | `TestCommandsThatNameOldEscrowsKeepEveryRoundShort` |
| [7501](7501-repeats-of-old-orders-stall-a-busy-ledger.md) | D | Repeats of old orders stall a busy ledger, and put its wallet out | an independent trial | fixed | `TestCommandsThatNameOldEscrowsKeepEveryRoundShort` |
| [7502](7502-a-confirmed-order-hangs-on-a-full-disk.md) | D | A confirmed order neither ends nor can be read while its ledger is short of disk | an independent trial | fixed | `TestALedgerAtItsFloorEndsAnOrderThatItsWalletHasConfirmed` |
| [7503](7503-a-busy-ledger-that-is-restored-never-opens.md) | D | A busy ledger that is restored never opens | an independent trial | fixed | `TestCommandsThatAShutLedgerRefusesDoNotHoldUpAWalletsRows` |
| [7511](7511-new-escrows-stall-the-leader.md) | A | A wallet's new escrows stall each leader in turn, and an honest connector loses money | an independent trial | fixed | `TestShowingAWalletNewEscrowsReadsNoneOfItsOldRecords` |
| [7512](7512-new-orders-below-the-floor.md) | D | New orders are written below a full ledger's floor, until its replicas stop | an independent trial | fixed | `TestAnOrderWhoseRowIsOnItsWayDoesNotPassForConfirmed` |
| [7513](7513-locked-order-on-a-short-disk.md) | D | An order that has locked its hops at once hangs while its ledger is short of disk | an independent trial | fixed | `TestAnOrderWhoseLocksHaveLeftEndsOnAShortDiskAndNoOtherLocksAtOnce` |
| [7550](7550-the-regulators-export-alters-party-data.md) | B | The regulator's export alters party data | an independent trial | fixed | `TestTheRegulatorsExportKeepsTheValuesOfPartyData` |
| [7650](7650-a-reload-passes-with-a-revocation-unheard.md) | C | After a theft, `relay admin reload` exits 0 though the revocation has reached nobody | an independent trial | **open** | `TestAReloadDoesNotPassWhileARevocationHasReachedNobody` |
| [7651](7651-timely-acceptances-are-refunded-untraced.md) | B | A burst of timely acceptances waits in our own queues, and part of it is refunded | an independent trial | fixed | `TestABurstOfAcceptancesLeavesInTheRoundThatTakesIt` |
| [7700](7700-a-dismissed-hop-of-a-lost-account-pays-twice.md) | A | A lost payment's key pays again if its account was lost too, and its break is dismissed | an independent trial | fixed | `TestADismissedHopOfALostAccountKeepsItsKeyFromPaying` |
| [7701](7701-a-dismissed-open-payment-pays-twice.md) | A | An Open Payments payment whose break was dismissed is denied, and its repeat pays again | an independent trial | fixed | `TestALostPaymentWhoseBreakWasDismissedIsNotDenied` |
| [7702](7702-confirming-waits-for-old-volumes.md) | E | After a restore, no grant, key or bill can be confirmed while volumes from a pause in Open Payments are away | an independent trial | **open** | `TestConfirmingDoesNotWaitForVolumesThatAreOlderThanTheBackup` |
| [7703](7703-a-backup-passes-without-the-evidence.md) | E | A backup passes though the store has lost a volume's evidence | an independent trial | **open** | `TestABackupDoesNotCountWhileAStoredVolumeLacksItsEvidence` |
| [7720](7720-a-late-repeat-does-not-free-a-new-payout.md) | E | A lost payout that is repeated late does not free the new one whose money it took | an independent trial | **open** | `TestALostPayoutsRepeatFreesTheNewOneAfterARestart` |
| [7721](7721-a-gateway-fails-on-tables-of-its-own-format.md) | D | A gateway never serves from tables that an earlier build made, though their format is its own | an independent trial | fixed | `TestAGatewayUsesOrRefusesTablesFromBeforeTheColumnPaid` |
| [7722](7722-a-repeat-of-the-same-order-is-key-reused.md) | B | A repeat of the very same pooled order is refused as `key_reused` | an independent trial | fixed | `TestARepeatWhoseSendersDataHasChangedIsNotToldThatItsKeyIsReused` |
| [7820](7820-a-burst-outruns-a-wallet.md) | B | A wallet that is short of CPU is late with part of a large burst of acceptances | a review of the fix for 7651 | **open** | `TestAllThePaymentsInFlightCanBeAcceptedInTheirLastSecond` |
| [7860](7860-the-lead-moves-twice-among-slow-disks.md) | E | When all of a ledger's disks stall by turns, its lead can move twice within a minute | CI | fixed | `TestAReplicaThatWinsInPlaceOfASlowLeadersHeirKeepsTheLeadAsThatWould` |
| [7920](7920-a-loss-that-no-registrar-heard-of.md) | A | A ledger serves on from old disks if no notary heard of what they lack, and a repeated order can then pay twice | a review (K5, K12) | **open** | `TestALedgerWhoseDisksGoBackByUnderASecondServesNoOldBalance` |
| [7921](7921-a-majority-that-restarts-waits-for-the-third.md) | A | Two sound replicas wait for an operator if one of them restarts before the third has been demoted | a review (K22) | **open** | `TestASoundMajorityServesUnattendedThoughTheThirdNeverReturnsFromAPowerCut` |
| [7940](7940-an-untraced-payment-pays-again.md) | A | If the operator opens a ledger that lists an `untraced` payment, a repeat of that order pays again | a review (K5) | **open** | `TestAKeyPaysOnceThoughTheOperatorOpensWithAnUntracedPayment` |
| [7960](7960-sparse-lanes-keep-a-network-late.md) | B | Wallets of a large network go on locking payments while all are late, and so keep it late | a benchmark | fixed | `TestSparseLanesDoNotKeepAFullMachineLate` |
| [7961](7961-a-busy-node-is-taken-for-a-lossy-line.md) | E | A node that is only busy is taken to be on a lossy line | a benchmark | fixed | `TestRepeatsThatWereNotNeededAreNoLoss` |
| [7990](7990-a-refunded-order-never-ends-again.md) | D | An order that was told `refunded` never ends again after a restore | a review, and an independent trial of the fixes for 5491 and 7940 | fixed | `TestARefundedOrderThatTheBackupLacksIsToldRefundedAgain` |
| [7991](7991-a-final-answer-is-lost-with-the-wallets-disk.md) | B | A universal order's final answer can change after a restore, if its wallet's disk is lost too | a review (G49, K37) | **open** | `TestARefundedOrderIsNotChargedThoughItsWalletsDiskIsLostWithItsLedger` |
| [7992](7992-a-paid-order-is-listed-as-pending.md) | B | After a restore, the list of payments under way has orders that were told `paid` | an independent trial (G49) | **open** | `TestAPaidOrderIsNotListedAsPendingAfterARestore` |
| [7993](7993-a-slewed-clock-with-no-notary-to-ask.md) | A | A lone replica whose clock runs fast while its notaries are down expires escrows early | a review (K12) | **open** | `TestALoneClockThatIsSlewedWhileItsNotariesAreDownCutsShortNoEscrow` |
| [7994](7994-a-restart-forgets-a-dropped-voter.md) | D | After an entry drops a voter, a replica that starts cannot rejoin, and the change never ends | a review, and an independent trial | fixed | `TestADroppedVoterStillCountsAfterTheOtherHasRestarted` |
| [7995](7995-a-takeover-waits-after-loss-or-load.md) | E | On a busy machine, a standby takes 9 s to replace the second node that hangs in a minute | a review | **open** | `TestASecondHangInAMinuteIsMetInTwoSecondsOnABusyMachine` |
| [7996](7996-a-receivers-wallet-hides-a-payment.md) | A | After `relay ledger waive --unknown-keys`, a receiver's wallet that hides a lost payment can have it paid again | a review (K5) | **open** | `TestAKeyPaysOnceThoughItsReceiversWalletHidesItAfterAWaiver` |
| [8000](8000-a-silent-origin-delays-every-webhook.md) | E | One silent sender's wallet keeps all of a receiving wallet's webhooks 3 s late | a review of the fix for 2684 | fixed | `TestAnOutcomeThatIsHeldUpDelaysNoOther` |
| [8002](8002-a-long-order-has-no-stub.md) | A | A restore cannot put back a payment whose order was long, and a repeat may pay again | a review (K5) | fixed | `TestALongOrderIsPutBackFromItsLastHop` |
| [8003](8003-the-next-holder-hears-of-a-payment.md) | B | An account's next holder is told of the last holder's payment | an independent trial of the fix for 2684 | fixed | `TestTheNextHolderIsNotToldOfTheLastOnesPayment` |
| [8004](8004-a-last-holders-key-pays-twice.md) | A | A last holder's key pays again, with the next holder's money, once its break is closed | an independent trial of the fix for 6040 | fixed | `TestALastHoldersKeyStaysUsedOnceItsBreakIsClosed` |
| [8005](8005-a-next-holders-payments-are-blocked.md) | A | A second restore takes a new holder's own payments for the last holder's | an independent trial of the fix for 6040 | fixed | `TestALaterRestorePutsBackTheNextHoldersOwnPayments` |
| [8006](8006-a-hop-in-doubt-frees-a-key.md) | A | After `--unknown-keys`, a payment whose last hop is in doubt can be paid again | an independent trial of the fix for 6050 | fixed | `TestAKeyWhoseLastHopIsInDoubtPaysOnceAfterAWaiverOfUnknownKeys` |
| [8007](8007-two-restores-within-an-hour.md) | A | A new holder's own payments wait for the operator if a second restore loses them within an hour of the first | an independent trial of the fix for 8005 | **open** | `TestANextHoldersPaymentIsPutBackThoughASecondRestoreFollowsWithinTheHour` |
| [8008](8008-the-audit-calls-a-true-doubt-false.md) | E | The simulator's audit reports a true doubt as a breach | a run of the slow tests | fixed | `TestTwoRestoresPutEveryHopBackThoughTheHorizonIsShort` |
| [8009](8009-no-break-for-a-payment-that-came-back-late.md) | E | A sender is charged after a waiver, and no break says that its receiver is unpaid | an independent trial of the fix for 8006 | fixed | `TestASenderThatIsChargedAfterAWaiverHasItsPaymentListedAsUndelivered` |
| [8020](8020-listed-notaries-keep-a-ledger-from-starting.md) | E | Notaries that are listed and never run can keep a ledger from starting | an independent trial | **open** | `TestNotariesThatNeverRunKeepNoLedgerFromStarting` |
| [8021](8021-a-restart-waits-for-notaries.md) | E | After all its replicas restart, a ledger takes no payment while its notaries and one connector are down | an independent trial | **open** | `TestALedgerRestartsWhileItsNotariesAndAConnectorAreDown` |
| [8022](8022-a-restart-beside-a-demoted-replica-waits-for-notaries.md) | E | With one replica lost, a ledger stops if another restarts just as its notaries go down | an independent trial | **open** | `TestAVoterRestartsBesideADemotedReplicaAsItsRegistrarsGoDown` |
| [8023](8023-a-fresh-notary-denies-a-recall.md) | A | After notaries get fresh stores, one old replica disk can lose confirmed transfers | an independent trial | fixed | `TestRegistrarsThatHaveLostTheirStoresDoNotDenyARecall` |
| [8040](8040-another-sites-loss-delays-takeovers.md) | E | Loss on another site's line delays every takeover by 4 s, even after a kill | an independent trial | fixed | `TestAnotherSitesLossDoesNotMakeAReplicasLineSeemFull` |
| [8041](8041-an-unheard-connector-delays-takeovers.md) | E | One connector that no wallet has heard from makes every wallet's takeover miss 2 s | an independent trial | fixed | `TestAConnectorThatNobodyHasHeardFromDoesNotDelayAWalletsTakeover` |
| [8060](8060-a-hung-destination-jams-a-starved-wallet.md) | E | On a wallet that is short of CPU, one hung destination delays or refuses payments to a quiet, sound one | an independent trial | **open** | `TestAHungDestinationLeavesAQuietOnePromptOnAWalletThatIsShortOfCPU` |
| [8061](8061-a-starved-wallet-sheds-a-stuttering-lane.md) | E | A wallet that is short of CPU refuses about half of a light demand for a destination that keeps stopping | an independent trial | **open** | `TestAStutteringDestinationsLightDemandIsTakenOnAWalletThatIsShortOfCPU` |
| [8062](8062-one-late-batch-makes-an-idle-wallet-busy.md) | E | One batch of orders that are past their deadlines makes an idle wallet answer `busy` | an independent trial | **open** | `TestOneBatchOfExpiredOrdersKeepsNoTimelyOneOutOfAnIdleWallet` |
| [8070](8070-a-paid-bill-shows-nothing-received.md) | B | A paid bill shows nothing received while another payer's wallet is down | CI | fixed | `TestABillDoesNotShowTooLittleWhileTheCountIsHeldBack` |
| [8080](8080-two-lost-machines-make-a-large-network-late.md) | B | The loss of two machines makes a large network late for half a minute, and timely acceptances are refunded | a benchmark | **open** | `TestANationalNetworkOutlastsTwoLostMachines` |
| [8090](8090-an-early-rebalance-is-refunded.md) | E | A rebalance just after a treasury is set up is refunded | CI | fixed | `TestARebalanceNeedNotWaitForTheFirstSweep` |

<!-- lab/bugs/list ends here. -->
