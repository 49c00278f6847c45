# The second attack review

**Problem.** We had mended five attacks that broke the promises, and added [fair queues](taking-turns.md) and [rules against a fork](forks.md). Only their authors had tested them.

**Decision.** Reviewers who wrote none of the code attacked the running system, and reported each finding as a failing test. We mended what they found, and reviewed again.
What is left is in [the threat model](../docs/threat-model.md#not-defended).

| Review | Attacks that worked | The worst | Left |
|---|---|---|---|
| [The notaries](#the-notaries) | 6 | No verdicts after a power cut. No way to two certificates. | None |
| [The notaries, again](#the-notaries-again) | 5 | A collector and a caller held up honest verdicts. No way to two certificates. | None |
| [The wallets](#the-wallets) | 8 | Others' payments were late, dearer, or lost at their deadline. | Two, and two more now need more accounts |
| [The ledgers and connectors](#the-ledgers-and-connectors) | 4 | **A member that runs a ledger took an honest connector's money.** | None of the four. A ledger can still fill a connector's memory. |
| [The wallets, again](#the-wallets-again) | 3 | One connector failed everybody's payments for good. | One is mended only in part |
| [The ledgers and connectors, again](#the-ledgers-and-connectors-again) | 5 | **24 members together took an honest connector's money.** | That, and a stranger who delays a member's dialling |
| [Published bounds and times](#published-bounds-and-times) | 2 | **One absurd bound in the directory let a member rob a connector.** | None |
| [A ledger against the notaries](#a-ledger-against-the-notaries) | 2 | **One ledger held up other ledgers' refunds for as long as it liked.** | A lying ledger and its wallet can slow a busy committee |

## The notaries

Up to f notaries attacked, helped by a hostile caller and by honest members that restart. No way was found to two certificates, to a
halt or to a panic. Six ways were found to hold up money or a member, and all are mended. The first five tests run real cores over the
modelled log, and each has a control; the last runs real processes.

| Attack | Before | The mend | Test |
|---|---|---|---|
| A liar keeps requesting endorsements of a page that no honest member has sealed. Members asked for votes only for idle pages. | The liar could pay the receiver, and another ledger had no certificate after 30 s | A member asks every 250 ms, by its own clock | `TestALiarCannotKeepAPageFromBeingSealed` |
| A caller tells each member of 12,000 different payments, and the power fails. A flush waited for room, which only members that had caught up could free. | No member caught up, with no faulty notary at all | A flush covers only what the member has signed for, and waits for nothing | `TestACommitteeWithABacklogComesBackFromAPowerCut` |
| A collector uses up one member's allowance for flushes, and two others restart | No verdict in the 4 s that the test waits; the flush goes at 200 payments a second | The same | `TestMadeUpPaymentsDoNotHoldUpAFlush` |
| A proposer fills the honest members' parts of its block with copies of their old entries, and times the log so that their new ones come in its turn | No refund in 10 s | The newest entries come first, and copies get nothing | `TestOldEntriesDoNotSilenceTheirAuthors` |
| A liar offers only the oldest checkpoint, and sends each piece just in time | The member had not caught up in 30 s | Sources take turns | `TestASlowSourceCannotKeepAMemberOut` |
| A wallet withdraws 1,000 made-up payments a second from another, whose declines use up its credit | 570 of 719 honest payments were paid within a second, and the slowest took 10 s | Bars earn credit, and repeats of decided payments need none: 720 of 720 | `TestWithdrawalsDoNotDelayAnotherWalletsSignatures` |

The first mend of the flush let the count hold all that a member could have observed: 73,728 tallies each, in place of 16,384. Two liars
could then make each checkpoint 11 MB, and 180 to 310 ms to encode on a busy machine, against 2.5 MB and 40 to 90 ms. So instead a member marks on its disk the
observations that it signs for, and signs for at most 7,168 that lack a verdict (the next review changed that limit). `unanimous.pml` and `fork.pml` check the narrower flush.

Read and found sound, but not tested further: the count's use of a member's memory, which could have made honest members part; false histories
in a seal; replayed rejoins; and a liar's wishes for the charter.

The older tests were checked too. The power-cut attack gave both certificates in 2 runs of 2 with the journal's repair and the sync before an endorsement
both taken out, and its control passed. The test of disks lost in turn is unchanged. The story of p8 had come to show a verdict after 4 s, which was no regression:
the one member that knows the ledger pushes only if the root picks it, and before the changes 5 of 8 such payments also waited for the question.
The story now asks after 140 ms.

## The notaries, again

A second reviewer began with the narrower flush, and found no way to two certificates. Every signature on a batch follows a synced mark, or a page that is
filed, and is made in the batch's own epoch. `TestAMarkOnAnOlderObservationOutlivesARestart` now pins the hardest case, and fails if the mark is not written.
The models take a mark to be as durable as its observation, and have no rooms, so they could not have found what follows. All the tests run real cores over the modelled log.

| Attack | Before | The mend | Test |
|---|---|---|---|
| A collector has made-up payments sealed and keeps the seals from the log. A seal freed their room. | At 10,000 a second, which a caller's repeats then allowed, a member held its limit of 524,288 payments after 60 s, and 10 of 10 lapses got no verdict in the 0.5 s allowed. At 1,000 a second it held 56,401 after 80 s. | Such a payment keeps the collector's room until it is filed, and batches stop at half of the memory | `TestSealsThatNeverReachTheLogKeepTheirRoom`, `TestBatchesLeaveMemoryForCallers` |
| While one member is down and another is catching up, a collector uses up the third's open tallies with rumours, has it sign, and the power fails | Its flush could not be counted, so the other two did not catch up | A member keeps room in the count for all that it has signed | `TestRumoursLeaveRoomForAFlush` |
| A collector and a caller tell each member of different payments for 40 s | 1,991 of 2,000 honest payments had no verdict after a second | Rumours and batches may claim only 10,240 of a member's 16,384 tallies: none of 2,000 | `TestRumoursLeaveRoomForOtherCallers` |
| A caller asks about the collector's made-up payments, and so takes over their room without limit | The two held 65,535 places of 65,536, and another wallet's signature was ignored | A caller takes over only what fits its part | `TestACallerTakesNoMoreRoomFromTheCollectorThanItsOwn` |
| A wallet has one member repeat a founding 200 times a second, which uses up that member's allowance at the others | It could not fetch a snapshot, and had not caught up in 5 s | It repeats a founding every 250 ms at most | `TestAWalletCannotUseUpAMembersAllowance` |

The first mend of the flush had one limit for all sources, and counted a flushed payment twice. A collector alone could then have held a member at that limit, so callers have a higher one.

Read and found sound, but not tested: the log's packets and shares, a liar's say in a block's time, charter renewal, and false `Arrivals`.

One test had been deleted because a member could no longer run short of open tallies. It can, so the test is back as `TestAMemberShortOfRoomStillHelpsTheOthers`;
it allows a second and not 100 ms, since rumours are now always paced. When checks pile up, no deadline passes a signature that is waiting: with every check held until
0.7 s after the deadline, 20,000 of 20,000 executed. But one caller may have only 32,768 waiting. Of 36,000 that were never repeated, the last 3,232 aborted.

## The wallets

A customer with one or two accounts, another wallet and a stranger attacked. Reading found no way to a wrong or changed answer, a key that pays twice,
a lock beyond `max_lock_ms` or a panic. What broke was sharing. Figures are from real processes on an 8-core VM; rows without any are tests of one package.

| Attack | Before | The mend | Test |
|---|---|---|---|
| Two accounts send dust that expires in one second. The connector agreed to more than it could take, refused the escrows, and was avoided for everybody. | 69 of another customer's 105 payments paid a fee of 50 for one of 2; with one account, none | A proposal takes its place among those that expire together: none of 104 | `TestTwoAccountsCannotFrameAConnector` |
| A stranger opens 6,000 connections a second, and the wallet took 2,000 | 26 of 240 payments on new connections were paid within a second | Only handshakes are paced, by address: 240 | `TestAStrangersNewConnectionsDelayNobodyElses` |
| Two accounts send dust to a merchant that declines each offer | 258 of 558 payments were paid within a second, and 64 were lost at their deadline | Accepting has an allowance and places of its own: all 559 | `TestACallerWaitsOnlyForItsOwnWork`, `TestACustomerWhoseCallsAreAllOpenCanStillAccept` |
| The same, to a merchant that lists its offers | 521 of 558 | A listed offer costs a quarter as much: all, the slowest in 0.46 s. More accounts would still delay it; the stream does not have this fault. | `TestDustDoesNotDelayAMerchantThatListsItsOffers` |
| Two accounts pay a wallet that is down, while their own has a narrow window | They held 64 places of 64 | An account may hold what it leaves free, or an eighth. It now takes four. | `TestAFewAccountsCannotFillANarrowWindow` |
| Orders with an hour's deadline that wait in line, and withdrawals that the ledger refuses | A timer kept each in memory for 30 to 60 minutes, outside every room | Short timers, and none before the bar | `TestAPaymentThatWaitedInLineIsForgottenSoonAfterItEnds`, `TestAWithdrawalThatOurLedgerRefusesIsForgotten` |

Two are left, and are in the threat model. A stranger who opened 30,000 to 40,000 connections a second, on the wallet's own machine, overflowed the kernel's queue:
65 of 240 payments were prompt, and 27 with eight goroutines accepting, which we dropped. And two accounts can raise everybody's quote for 10 minutes. Letting other
senders' successes outweigh them would let a false price fail a steady part of all payments, which is worse.

These held. With 11,487 payments open through a connector, each wallet was killed and was back in 0.25 s; all 640 other payments were prompt, and refunds at the
dust's deadline came within 0.35 s. Eight accounts that overloaded a wallet got no connector avoided, in two runs. One account whose receivers
take their time starts only some 730 payments a second.

The older tests were checked too. The test of withdrawals had come to bound only one sender, and passed with a wallet's own bound taken out, so a new one pins that.
The attack on refunds did not assert why its dust was refused, and now does. The attack on letters is as sharp as it was.

The 64 KB cap on the attacker's send buffers hides no fault that we could find. Without it the slowest payments took 1.6 and 1.7 s, and TCP held 2 GB, which is 500 send
buffers of 4 MB, against 140 MB. No packet timed out and no queue of connections overflowed. The test's own ticker missed a second of ticks, so the stall was in the
process that both attacks and measures.

## The ledgers and connectors

An ordinary member attacked, and then one that also runs a ledger, X. The member alone got nothing. With X it took an honest connector's money on two
honest ledgers in four ways. In the first three the connector needed no pair with X: a parked letter that named X made it watch X at its next start.
The times are from the thief's claim to the connector's, which had 5.8 s. Each is one run on real processes, on 8 cores.

| Attack | Before | After | The mend | Test |
|---|---|---|---|---|
| X reports that an escrow on B was refunded, and the connector hands back on A | **robbed** | 2 ms | An escrow must be on the ledger that shows it. A ledger that only a letter named is heard about that payment alone. | `TestALedgerRobsAConnectorOnOtherLedgers` |
| X reports executions with forged signatures, until A answers all the connector's claims `busy` | **robbed** | 4 ms | The first forgery ends the claims on X's word, and a debt for forgeries lasts half a second | The same |
| X makes up 800,000 executions that expire first | **robbed** | 92 ms | A queue and a window for each outgoing ledger | The same |
| The connector forwards 88,000 cents that fall due at 4,000 a second, while X's wallet and five replicas flood A with voids that carry long notes | **robbed** | 8 ms, by the first mend alone | A connector's claims have the urgent share. Other ledgers' replicas have no turn, and a limit on their rate. | `TestOthersCommandsLeaveAConnectorsClaimsMostOfTheLog`, `TestAnotherLedgersReplicasGetNoTurns` |

The last attack takes 40 s on real processes, so only its two small tests are kept. A forgery closes one pair, and does not condemn the ledger that
the signature came from: a liar could otherwise answer `bad_signature` to a true claim, and have us stop claiming for an honest ledger.

Three more things had no bound, and were shown only on cores: the forged charters that X could have checked, what a client remembers of X's stream, and the escrows
that wait for a ledger that has never answered. A ledger with which a connector has a pair can still fill its memory.

These held: the forwarded dust with the member's own flood alone (1 ms), or with six floods of claims (7 ms) or hand-backs (45 ms); and five replicas flooding a
leader and a connector, under which the slowest payment took 454 ms, and 267 ms once their rate was limited. Read and found sound, but not tested further: streams
across a failover or a full backlog, queued expiries, and the client's lanes. The limit on handshakes is by host, so a stranger at a member's own address can keep it from dialling; that was not tried.

The older tests were checked too, and all 27 planted bugs were caught. The first attack on a connector had come to run only with the connector down, and now runs
both ways: with it up, the claim takes 5 ms. `resume-from-present` had come to plant two bugs, and no test caught the first alone; now one does.

## The wallets, again

A connector and another wallet attacked, on real cores in the simulator. No attack took money or changed an answer. Three let one connector with the lowest
price fail everybody's payments for good, because the wallet never came to avoid it.

| Attack | Before | The mend | Test |
|---|---|---|---|
| It lists a way through a ledger that does not answer the sender's probes, and stalls | Blame needed every ledger's word, so all four payments stayed locked, and each went the same way | The wallet also times the furthest hop by its own clock. The first atomic payment is paid by another route within 6 s, and the next goes round. | `rerouting.txt` |
| It leaves its changes unread and goes on agreeing, so that the sender's ledger refuses escrows to it | The payment was refused, and no other route tried | One more try without that connector | `TestAConnectorThatTheLedgerWillNotPayCannotFailOurPayments` |
| The same in the second hop, after 9,000 payments | Twelve minutes later a payment still failed, and the honest first connector was blamed | A ledger does not shield a payee that takes over 10 s to read a window, so the stall is seen to be its own | `TestADeafConnectorCannotFrameTheOneBefore` |

The last mend is partial. A sender cannot tell a payee that reads slowly from a payer that floods it, so one that reads just fast enough can still have some escrows
refused and their payer blamed. We did not try that. Blaming the payee on the payer's word would let any connector frame the next.

These held. In 3,000 seeds with the usual faults, one connector or wallet also sent false and repeated answers, progress, invitations, withdrawals and
signed listings with absurd gaps, rates and trust. Nothing panicked, and the audit's only complaint, in 12 seeds, was that the liar itself had been blamed.
That fuzzer is not kept. Open Payments and webhooks were read and not attacked, and no fault was found.

## The ledgers and connectors, again

Another reviewer looked for faults in those mends, and at what they had not reached. Three small faults are mended, each shown on one package. **Two larger ones are not,** and their tests are not in the tree.

| Attack | Before | The mend | Test |
|---|---|---|---|
| Another ledger answers a wallet's probes, but never the question that comes before an accusation | 100 questions of 100 waited, each keeping its payment in memory, with no bound | They take the probes' room | `TestAnotherLedgerCannotMakeQuestionsPileUp` |
| Twenty senders at one wallet fill its room for withdrawals at another | No other sender's withdrawal was heeded | A reserve | `TestAFewSendersCannotUseUpAWalletsWithdrawals` |
| Twenty-six addresses fill the strangers' room in Open Payments | A newcomer was refused as `busy` | A reserve | `TestAFewAddressesCannotTakeEveryStrangersRoom` |

**Many members can rob a connector.** We repeated the attack with 88,000 forwarded cents, while other members with accounts each claimed an escrow of their own 3,000 times, and then the next.
With one such member the connector claimed in 1 ms, and with six in 4 ms. With 24 it was **robbed**: its escrow was refunded, 14.5 s after it had paid. These are single runs on real processes,
with the attackers on the same 8 cores. Giving repeats no urgent share would stop this form, but not members who park escrows first. A mend must reserve a rate of claims for each connector, which then takes on no more than that.

**A stranger at a member's own address delays its dialling.** With 2,000 empty connections a second from that address, the member got through in 2.0 to 2.1 s, after two to four dials, in three runs.
From another address it took 2 ms. A connector that restarts could spend its gap on that. A mend needs a cheap proof of membership in the dialler's first message, which changes the handshake.

The rest was only read. We found no way for an ordinary member to close a pair with `bad_signature`: both escrows have the same terms, and single and batched checks follow the same rules.
Nor did we find a way for a third party to make a link look silent. A ledger that lies about a hop can have a wallet avoid a connector that has a pair with it, on all of that connector's pairs.
Some seventy accounts can hold all of a wallet's streams of events. A hostile ledger against notaries was not attacked again.

## Published bounds and times

A third reviewer attacked as one party at a time. Both faults came from believing any bound that a ledger publishes.

| Attack | Before | The mend | Test |
|---|---|---|---|
| A ledger publishes a commit of 292 years, and the gap of a connector that trades there wraps round | On real processes an ordinary member **robbed** the connector, with an incoming escrow that expired 3 s before the outgoing one. With ordinary bounds it was not forwarded. | A directory with a bound of over a day is refused | `TestMistakesInADirectoryNameTheirLine` |
| A ledger on the way publishes a commit of a minute, and the cheapest connector stalls | In the simulator the payment was still locked after 16 s, and the next went the same way | Such a ledger is believed as far as the two ends, or for an eighth of the time left. The first payment is paid within 20 s of its 30, and the next goes round. | `rerouting.txt` |

One wallet's many accounts got nothing, since the ledger gives a wallet one share. With 2,000 accounts it had a connector forward 88,000 cents that fell due at 4,000 a second,
and made 1.17 million claims of its own. The connector claimed in 14 ms and lost nothing, in one run on real processes. A ledger's false times in escrows and sightings were only read for, and no fault was found.

One atomic refund on a starved machine had been dated 0.08 s before its deadline, though its receiver never answered. The notaries go by their own clocks, and a leader dates an entry by its
replicas' reports of the time when those are too far behind its own. Late reports therefore date a timely refund early. The simulator shows that with 200 ms between the replicas, and not with 20 ms.
We did not have that run's logs, so this is a likely cause and not a proven one.

## A ledger against the notaries

One hostile ledger, with its replicas and its wallet, attacked a committee of four on real processes and 8 cores. Honest customers made 100 or 400 accepted payments a second,
and left as many unanswered. After each attack one notary was restarted and another killed. No notary crashed, and each came back.

**A trickle did what a flood could not.** Each replica asked each member about different made-up payments, 330 a second, and so never had more than 32 waiting.
Such a caller could have 4,352 published whatever the others had, so two of them could overfill the room of 8,192. An honest caller that once had more than 32 waiting then got
nothing until the room drained, at the pace of rumours. Now the allowance is 256 beyond the caller's own part, and anyone may have 256. Each figure is one run.

| | Longest refund before | After |
|---|---|---|
| Three replicas; 100 deadlines together each second | 15.7 s | 0.06 s |
| Five replicas; 400 deadlines a second | Over 30 s, and 19 of 3,600 accepted payments were seen paid | 0.13 and 0.19 s, and all were paid |
| No attack; 400 deadlines a second | 0.10 s | |

`TestLightCallersCannotShutOutABusyOne` repeats it on real cores, and fails without either half of the mend. With only the 256 for anyone, five replicas filled the count instead.
Our first run of this attack passed, because its honest deadlines came singly. The attack on real processes takes a minute, and is not kept.

These held at 100 a second, before the mend, with no refund later than 0.52 s: five replicas that filled the room for undecided payments one after another (and seven, at 400 a second); and a wallet
with false `Arrivals` that submitted 10,000 payments a second, the same to all, different to each, or only to the collector. At 400 a second, with different ones to each and the attackers on the
same cores, a tenth of the accepted payments took 1.15 s or more, and the slowest 1.55 s. In a run after the mend, which was not aimed at this, those were 0.70 and 0.95 s.
We count it as left. The log's adversary passed 5,000 new schedules, from seed 7,300,001.

The tests that changed with [the fixed share](fixed-shares.md) and with the links' rate caught 15 of 16 faults that we planted in the rules that they cover. The last took out a condition that a later one implies.
