# The third attack review

Reviewers who wrote none of protocol 2 attacked it. Each finding has a test that failed before its fix, with a control that passed.

## Claims, the directory and the decoder

| What broke | Test | Fix |
|---|---|---|
| A lying ledger made up executions, and a standby or a new connector claimed them with false signatures. That used up the one reserved claim of a payment between two other ledgers, even while the connector itself was running. | `TestALiarCannotWasteAReservedClaimThroughAStandbyOrAStart` | They check the signature first, and the claim names the payment. |
| A connector put a name of 4 MB in its listing. An honest wallet passed that on in a message too long for a link, so its peer would hang up. | `TestAConnectorCannotCutTheLinksBetweenWallets` | Names in a listing are bounded. |
| A lying ledger did the same to a connector's links, with a refusal or a letter of 4 MB. | `TestALiarCannotCutOurOtherLinks` | Refusals are bounded as they are read, and a route before it is forwarded. |
| A firm gave the nodes one entry, and the keeper a later one that could not follow it. No node could start or reload on that file, so the firm could not be expelled. | `TestATwoFacedFirmStopsNoNodeAndCanBeExpelled` | The node keeps the earlier entry, and takes the rest of the file. |
| Each new entry made every wallet forget which committees it had asked for. A notary that refused its seat and signed an entry every 10 s was never passed over. Entries also put off inquiries about connectors that were down. | `TestNewEntriesDoNotKeepAWalletAskingTheSameNotaries`, `TestNewEntriesDoNotPutOffInquiries` | Both outlast a reload, and a founding is known by its members' names. |
| Seventy firms of 400, each within its limit, used up what honest peers allow each other. A revocation had not crossed one link after two minutes. Thirty were not enough. | `TestManyNoisyFirmsHoldUpNoRevocation` | A peer pays only for entries that are not taken, its list is answered every 10 s whatever it owes, and pages take turns. |

These tests drive real cores, and not processes. The first shows the reservation used up, and not the theft that a flood could then make of it.

**The floods had been blunted, but not by the ledger's cap.** With the cap ten times higher, the planted bug `news-in-order` was still missed on the first twelve seeds, and either way it was first caught at seed 25. The cause is that a connector now hands universal junk back
at once, so none is left to fall due. Dust that it must forward did not catch the bug in four seeds, and was slow. Atomic dust cannot be handed back, so the simulator now aims that at a connector in half of its seeds,
and half of `lab/flood`'s dust is atomic. The bug is caught at seeds 7 and 16 of the first 24, as a late refund, and the same seeds pass without it. Since the later change to whom a leader favours, it is caught only at seed 10 of those, and narrowly.

**The cap and honest use.** This is counted from a workload, and was not run. In `universal` at 30 million an hour, some 6,200 payments cross the busiest ledger in each period. Those that end there are not counted,
and the busiest wallet's own 1,700 count twice, so refusals would begin at about 35 to 40 million. One customer can have 2,048 universal payments through connectors with one deadline. `storm` is atomic, and is not affected.
A refusal for want of room costs nobody money.

**What held,** on reading unless a number is given. The keeper cannot speak for a firm or roll it back. A receipt needs grants by the identities that its verifier chose. An unknown enum value ends only its sender's link,
since no node of this release can decode one to pass it on. Members of one release all skip the same entries of a log. Neither is safe across releases, unless the later one waits until all can read what it writes.
The decoder agreed with the protobuf library on 154,000 fuzzed inputs.

**Not attacked:** a connector with few escrows due and a full link still waits its turn among hundreds of flooding members. The [threat model](../docs/threat-model.md#known-gaps) lists it.

## Locking in parallel

No attack made an honest connector lose money, charged a sender twice, or had an order called refused after money was locked. These broke other things.

| What broke | Test | Fix |
|---|---|---|
| A receiver's wallet restarted while a connector was down. A payment that it had offered could not be accepted, and the sender withdrew it. | `kept` and `standing` in the story `consents` | The ledger keeps an offer's consents (`Offered`). |
| A connector consented before it was paid, so the verdict passed a slow sender's ledger ahead of the escrow. The receiver was paid, the sender's receipt was left to the ledger's question at the deadline, and nobody was blamed. | `hasty` in `parallel` | A ledger remembers executes that matched nothing, as it did aborts. |
| A connector helped another wallet to fill the next connector's slot, in four ways, and the honest one was blamed and avoided. A wallet's own `Lock` from before a crash could spend the slot too. | `squatting`; `TestTheTermsThatFindTheirSlotSpentAreToldSo` | The connector says `key_reused`, and the payment goes hop by hop with no blame. |
| One receiver's wallet that ignored a payment stopped its connectors from locking early for every destination. | `bystander` in `parallel` | The penalty is for that destination, until there are three. |
| With 4,000 parked escrows, a wallet had a receiver's wallet send an honest connector 196,000 reminders in 10 s. | `TestRemindersAreBounded` | Reminders are limited by origin and sender. |
| A connector that said that its queue was full ended a payment that could have waited at another. | `TestAFullQueueAtOneConnectorDoesNotEndTheWaitAtAnother` | Only that connector is dropped. |

An offer does not wait for `Offered` to commit, since that would add a commit to every payment that a customer accepts at once. So a small gap remains, which the threat model names.
Putting the origin into the onward slot's key would stop squatting outright. But two wallets could then have one link locked twice under one consent, unless the link named the origin as well. The fix above changes no rule about money.

**What held.** An early escrow that reached its ledger after the abort came back at once (`overtaken` in `parallel`).

**Not fixed.** A stalling connector, with a receiver's wallet that ignores withdrawals, emptied the sender's wallet's allowance at the next connector with two payments, each 15% of that account and held for 19 s.
That costs speed and no money. A bucket for each destination would let a hostile origin multiply its own allowance.

**The simulator rarely locked in parallel.** 6,000 ordinary seeds locked 3,113 escrows early. The seeds of `--locks` let wallets learn first that commits are slow: 9,000 of them locked 20,061, and all passed.
After the fixes, 5,000 more of those and 4,000 ordinary ones passed.

**Real processes,** on 8 cores shared with the simulator at low priority. Each run lasted 150 s, with 40 ms added to every commit. In `amnesia` one receiver in seven took 3 to 5 s, and two thirds of `treachery` was atomic.

| Workload | Network | Code | Result |
|---|---|---|---|
| `chaos` | Meridian's, 150,000/h | before the fixes | Passed. All 6,250 honest payments were paid. |
| `race` | the same | before | Passed. |
| `treachery` | the same | before | Passed. 99.5% of honest payments were paid. |
| `amnesia` | the same | before | **Failed** after the power cut: 23 escrows were held too long, and 91.5% were paid where the mark asks for 99.5%. All 470 processes restart there, and their first start took 18 s on that machine. That is the likely cause, and was not proved. |
| `amnesia` | `corridor`'s, 400,000/h | all but the last fix | Passed. All 16,667 were paid. |
| `treachery` | the same | with the fixes | Passed. |

**Seen in passing.** When all of a ledger's replicas lose power and come back at once, a connector with an idle link to it notices only by TCP's keep-alive. In the simulator that took longer than three attempts, so a payment failed and two honest connectors were blamed.

## The tests that changed

A reader who had changed none of them compared the tests with those of version 1. The question for each was whether it had been wrong, or the behaviour was changed on purpose, and whether what replaced it is as strict.

| Change | Was it justified? | As strict? |
|---|---|---|
| `partial-cuts`, `bereft`: a passing `ledger_slow` was excused. | No: a race is no reason to drop an assertion. | **Restored.** The step that excused it is gone, and the story passes on each of twelve seeds. |
| `withdrawals`, `lost`: the receiver is restarted too. | Yes. A cut only delays a message, so the story never played what it said. | Yes. The trace shows the first `Withdraw` lost and the second answered, and the output is the same. |
| `distance`: one more payment before a member is replaced, in two stories. | Yes. They were new, and had recorded that nobody was replaced. A dead member takes 1.5 s, and a silent one 4.8 s. | **Tightened.** They showed only that a committee was founded. Now the next payment must go to it, and be paid in 200 ms. |
| The simulator's audit allows `refunded` with only a voided slot. | Yes, after a `Lock`, or just after a restart. | **Tightened.** Any restart had excused every later order that was not universal. Now the order must cross ledgers, with a deadline that the earlier process could have acted on. |
| An unknown account on another ledger ends `refunded`. | Yes: proposals are optional, and money was locked. | **Restored.** No story still showed the refusal. `refusals` now shows that the next such payment is refused, and locks nothing. |
| Two thefts pack their 35,000 cents under the ledger's cap. | Yes. With one expiry, most would be refused and the attack would be weaker. | As strict as the cap allows: all must be taken, and the last fall due at the same moment. Only 4,095 fall due together, and a ledger's test covers the refusal. |
| `TestManyMembersRobAConnector`: 8,000 cents for 88,000. | In part. It gained members, false claims and a check of every cent, but lost the 22 s of claims with which the theft was found. | **Restored,** as a second case. The ledger takes 45,520 of the 88,000, and the connector is paid for all of them. |
| A ledger that understates its delay wins its first payments. | The test is new. That line checks that the lie works at all. | It allows the liar 2% of 20 minutes' payments, which is **less than "no gain"**. No such liar has run on real processes. |
| `TestARealPaymentDoesNotWaitAmongMadeUpOnes` takes any verdict, and starts 10 ms later. | Yes: a member's word no longer leads to a yes. | **Tightened.** At most 250 of the 1,000 may be decided by then. |
| `counting`: `p8` aborts, and `p9` executes. The latter was not announced. | Yes. Only a `Submit` leads to a yes, and either verdict is right for a receiver that says both. | Yes. |
| A silent member is first waited for 400 ms, and not 300, in three tests. | On purpose. | They pin the new time, which is 100 ms worse. |
| The collector's tests were removed or renamed, and that of version 1's notes removed. | Yes: their subjects are gone. | Those about a voter or a carrier have successors. |
| `unseen` takes two attempts, `griefing` waits its turn, `keys` waits 100 ms for a link to end, and two networks are `roomless`. | Yes: optional proposals, and waiting one's turn. | Yes, but `keys` no longer covers an order in the instant that the receiver dies, which now locks money. |
| `lab/audit` allows early escrows with nothing before them. | Yes. | Yes. Each allowance has a doctored history that must fail. |
| A flooding notary need be on the committee in use only when it starts. | Yes: leaving that committee is a fair defence. | **Only with `flood-seated`,** in which nobody can leave. `flood` alone is now a weaker test, so both must be run. |
| `TestDustCannotFillOurPlaceOnALedger` uses many valid routes for one huge letter, and the connector's tests and the lying ledger sign their executions. | Yes. The old inputs are now refused before they reach what was tested. | Yes. Forged signatures keep their own case, and the share is now checked from below too. |
| The floods' dust is half atomic. | Yes: a connector hands universal dust back. | Yes. It catches a planted bug that the old dust missed. |
| `counting`: `p8` loses its `Shown`. `liars`: 2 ms for 401. | Yes: on purpose. | Yes, and the second is stricter. |
| `thefts` waits a second, and `patient` has a deadline of 41 s. | Yes. A message had strayed into the next block, and the limit is now 40 s. | Yes. |
| Two tests of the log forgive their traitor, and the adversary follows the turns. | Yes: a skipped traitor attacks nothing. | Yes, with the same limits. **Restored:** the forger's blocks bore their first author's name, which members had begun to check. Most now bear its own. |
| A cheat that censors does nothing else until it has censored once. | Yes: it had no turn otherwise. | Yes for the test, which still needs every other cheat to be counted. In a benchmark those now begin only after its first censored block. |
| The wallet's tests count `Propose` for `Invite`, and the window follows the part of its time that it is busy. | Yes: on purpose. | Yes. The numbers are the same, and long rounds are busy ones. |
| `lab/check` allows a refunded early escrow with nothing before it, and an onward escrow beside a false letter. | Yes: a `Lock` does both. | Yes. Both need consents in the terms, and either is a breach if it executes. |
| `lab/check` needs no accept from a receiver that may have been automatic. | Yes. | Yes for all other receivers. |
| `lab/check` allows `refunded` after a void alone. | Yes. | **Weaker.** It cannot see a `Lock`, so it allows this for any order across ledgers that is not universal by choice. Only the simulator's audit checks that one left. |
| One form of `TestMadeUpPaymentsDelayNobody` was dropped, unannounced. | No: it alone has ledgers vouch for payments that differ for each member. | **Restored.** |
| `TestManyMembersKeepAClaimFromBeingRead` lost its form "by detours". | **No. The test was right, and the system fails it** on two cores. | **No.** It was kept as a patch, which nothing ran. It is now back in that test, for eight cores. |

Running every check found these.

| What failed | Cause | Fix |
|---|---|---|
| The test of the guides, under the race detector: two universal payments were refunded. | A ledger loosened its bounds while they were on their way. Its wallet handed them back without a word, and the sender gave up. | The wallet says `too_little_time`, and the sender withdraws and tries again. `overtaken` in `refusals` ended `refunded` before. |
| `TestAHandshakeIsChargedToItsSource`, on a busy machine. | The API judged a call and charged it under separate locks, so calls that came together could all overdraw. | One lock. |
| The planted bug `acceptance-unchecked` was missed in 300 seeds. | The audit never verified an escrow's acceptance, and no story had a carrier forge one. | It does, and `votes` has. |
| So were `refused-after-lock`, `refused-after-restart` and `route-forgotten`; the last two in 1,000 seeds as well. | Few seeds have a ledger refuse an escrow after `Lock`s have left, or a look that comes after a hand-back. | `expired` and `forgotten` in `parallel`, and the last story of `framing`. |
| `TestPromisesHoldWithACheatingCarrier`, under the race detector: no block was censored, though all were paid. | The log skips the turns of a member whose votes go missing, so the cheat often had none. | It votes honestly until it has censored once. Censoring at half its turns still failed 7 runs of 12, and at all of them 2 of 8. Now 10 of 10 pass. |
| Package `comet` under the race detector, once in two runs. | The detector stopped on an assertion of its own (`ThreadSanitizer: CHECK failed`), and reported no race. It is a bug of Go's, [explained below](#skipping-proposers). | Under the detector, simulated clocks get one thread. |
| `sim --flood` took 7 GB. | Its largest live heap was 0.8 GB, and 0.2 GB a seed later, so nothing leaks from seed to seed. The sweep lets the heap grow ninefold. Version 1 reached 1.5 GB live, and died at a limit of 12 GB. | Floods let it double. With the atomic dust that was added since, twelve seeds peak at 2.5 GB. |
| `TestCommandsForPeople`, earlier: two refusals for one payment. It did not recur. | Most likely a connector's tighter limits reached wallets late, which had since been mended without a test. | `TestTighterLimitsAreToldAtOnce`. |
| `TestABacklogCostsLittleMore…`, once, with other hashes. | It is deterministic. Of 32 choices of hashes and dead member, 27 cost 8,513 observations, four about 10,250, and one 11,109, against a limit of 11,000. A live member that was a spare for three blocks was taken for silent. | No more than f are passed over. Of 256 choices with a dead member, 39 had cost over 10,000, and 6 were over the limit. Now all cost under 8,600. |
| `TestAMemberVotesWhileItsCoreIsBusy`, in about one run of a hundred on a busy machine. | The test stopped a second member of four before a third had joined. | It first waits for that one to catch up. |

## The second round

| What broke | Test | Fix |
|---|---|---|
| **A connector was robbed.** One member parked 16,000 escrows that fell due with the connector's one, which left that almost no favour, and had it fill its link with voids. 300 others flooded the replicas. The claim had not been read when its escrow expired, 5.9 s later, in both runs. | `TestManyMembersKeepAClaimFromBeingRead` | A pressing claim is copied to the followers, which pass on one for each escrow. It then took 1.6 and 2.0 s, and 1.0 to 2.1 s in four runs with 600 members. |
| A whole ledger lost power and came back. An idle connector missed its incoming escrow and was blamed, or missed an execution and **lost the money.** | `after-the-cut` and `across-the-cut` in the story `losses` | A new leader announces itself unasked to its wallet and its connectors. |
| A destination is on the origin's word, so one wallet had a bucket of standing consent for every ledger. Naming 100, it kept 40% of an account idle for good. Under a siege 4% of honest prompt payments then fitted, against 97% when it named one. | `TestNamingManyDestinationsGainsAWalletLittleOfTheReserve` | The origin has a bucket too, and 93% fit. |
| A dozen wallets took every place in a connector's queue, each half of what the last had left. | `TestADozenWalletsCannotFillTheQueue` | The queue has a reserve. |

Only the first was shown on real processes, on 8 cores. The second is simulated, and the others drive a connector's own code.

**Why the followers.** The ledger cannot tell a connector that has been made to send junk from a member that chooses to, so no rule of favour is free of the number of members. A smaller window in the link would cost distant connectors their rate.
The links to the followers were there already, and idle. The attack did not bite until the favour was diluted: with one escrow due on the whole ledger, the claim was in time against 600.

**The origin's bucket is a compromise.** With five corridors' worth, one wallet still cost 14% of honest prompt payments. With less than one overdraft's room, a single hostile destination could spoil an honest origin.
Three hostile origins that start together with full buckets still left only 9% of honest prompt payments fitting, from the 100th second to the 600th. Before the fix they left none.

**A late refund.** With the greeting's new timing, seed 1 of the simulated floods refunded 2.35 s late, though 33 seeds had passed without it. Settling 8,000 large escrows made a leader's rounds last 180 ms,
and it read only about one page of verdicts a round from each notary. It now favours the notaries while any escrow is overdue. That refund takes 1.73 s, and 24 of the first 25 seeds pass. Seed 17 refunds 2.09 s late. It passed before this round's changes, and the third round traced it.

**Tried, and not kept.** With 600 members sending through the followers' detours, a transfer once took 19 s. A limit on all of them together gave 3.4 and 4.1 s, but other runs without it gave 2.9 to 4.9 s.
It would also have let two members use up the detours of all the others.

**Left to the third round.** With everything on two cores, the flood through the detours stalled the ledger for 24 s and the connector was robbed, while the direct flood did no harm. Two other limits on all relaying together, shared among those who use it, did not help:
the stall was 16 s with each. So the cause is not known, and may be only the want of a processor. That form of the attack passes on 8 cores, and was kept as a patch until it returned to the suite.

**What held.** On real processes, a wallet had one connector lock early twice on each of two routes under the same terms. It paid for one route or neither, left a link out of the terms, or named one twice, and no unpaid escrow executed
(`TestAWalletRobsAConnectorThatIsTwiceOnTwoRoutes`). These held on reading only. A ledger in the middle of a route cannot show another ledger's escrow, and the link names the ledger that showed it. A connector that lies in `Room` is asked first
after its first no, and is blamed if it keeps a universal escrow. Only the payee's wallet can send `Offered`, once for each escrow, and its size is bounded.

## Direct votes

We found no way to two certificates, or to an execution without the acceptance and every consent. That rests on reading, on the committee's slow tests and on three new cases in `TestNoYesWithoutEveryConsent`.
A fast seal's height cannot be altered: `Seal.Checks` refuses any but zero. These broke. The tests drive real cores, and not processes.

| What broke | Test | Fix |
|---|---|---|
| Forty wallets told each member of different acceptances, with deadlines two hours off. Nobody else could take those up, so the rooms stayed full, and an honest acceptance and an honest refund got no verdict. | `TestWalletsThatSplitTheirBatchesCannotFillACommittee`, `TestAnAnswerThatReachesOneMemberIsDecided` | After a second a member shows the rest the answer and its consents, and every caller has a reserve. |
| An answer that waited for credit kept its whole batch, though the other 255 took no room: 110 kB each, and a caller may have 32,768 waiting. | `TestAWaitingAnswerDoesNotKeepItsBatchInMemory` | Only a batch that may get a vote keeps its tree. |
| A wallet told one member first and the rest later. Their timers then kept each decided payment and its page until the deadline, at over a kilobyte each and with no bound but the rate. | `TestADecidedPaymentIsNotKeptUntilItsDeadline` | No timer is longer than 5 s. |
| A member could leave a leaf of 3 MB with a ledger for each payment that it holds. | `TestALeaderKeepsNoPaddedLeaf` | Paths are bounded on arrival. |
| A carrier that withheld its leaves cost each of its batches up to 0.4 s. | `TestACarrierThatKeepsItsLeavesCostsOnlyAQuestion` | With all n votes and no leaf, a ledger asks at once. It still cannot name the carrier. |

Two hostile ledgers that vouch for their wallets' 10,000 made-up payments a second, with or without seven false consents each, broke nothing on real processes. In two runs the longest payment took 0.87 s, and the latest refund came after 1.22 s.

**Overload broke two promises.** `meridian` at 6 million an hour on eight slow cores left 136 escrows held too long, and 4 timely signatures unpaid. The votes were not the cause. Senders took connectors that were waiting for a CPU
for stallers, 764 times. Their probes, withdrawals and second attempts, and the searches for detours round links that were only slow, starved the hubs' leaders. What still moved reached its receiver in the last second or two, at a wallet whose rounds took as long.
Now those waits grow with a node's own wait for a CPU, and a payment that has been held up is neither locked nor offered with too little time left. Lending wallets a second thread did not help.

The machine's speed varied by a factor of two between runs, so we took cores away to be sure of overload. Each row is one run of 20 s at 6 million an hour, with seed 21, on five cores. The last three also have other changes that save CPU.

| | Paid, of 33,501 | Breaches |
|---|---|---|
| Version 1 | 14,748 | 0 |
| Before | 7,812 | 12 |
| Patient with connectors | 8,249 | 9 |
| And no late locks | 8,141 | 3 |
| The same, and a second thread for wallets (not kept) | 5,193 | 4 |
| And patient with pings | 10,108 | 31; all that we looked at were at one wallet |
| And no late offers | 7,260 | 35 |
| And a wait for a CPU ends nobody's turn | 20,879 | 0 |

The last cause was in the inbox. An input during which the process lost its CPU ended its sender's turn, so a starved wallet took one or two of its customers' calls a round, and acceptances waited behind orders.
At 8 million with seed 23, mending that took the breaches from 45 to 1. **So one timely signature was still unpaid,** with three quarters of all payments refused. The machine was also faster in the last row's run, so single runs prove little.

## Skipping proposers

**Two notaries of seven could censor the log for good.** Three turns apart, the first skipped to the second, and the second to the honest member before the first. It kept its block from that member, whose round then failed, so the turn came straight back.
They decided blocks of their own all the while. With members 80 ms apart no honest entry got in for the 10 s that we ran it (`TestCensorsCannotKeepTheTurnByStarvingOneMember`).

Now only a first round's block may skip, and a new block must name its own round's proposer, since naming the failed one also handed the turn back. To keep the turn, two members must fail three honest rounds in a row.
The table has the longest wait of an entry in 10 s on a simulated clock, for the worst of three placings, with one or two members starved.

| Delay | Starving, with no skips | Skipping too, before | After | After, three of ten |
|---|---|---|---|---|
| 1 ms | 0.56 s | 2.94 s | 0.96 s | 1.72 s |
| 20 ms | 0.74 s | 1.02 s | 1.44 s | 1.74 s |
| 80 ms | 1.60 s | never | 2.56 s | 2.50 s |

So starving still costs time, which the notary's bound leaves out. A starved member learns that it is behind only once the next round has timed out, and telling it sooner is the next thing to try.

**What held.** The adversary passed 20,000 schedules before this change, and 20,000 others after it. Each of the five planted bugs was caught in 1,000 schedules, both before and after, though their script had stopped building.
The turn follows from the last block alone, so a restart or a snapshot cannot change it.
On real processes five wallets hid their batches from one member, to put every wallet in a hurry, while two more flooded. The slowest honest payment took 0.60 s, against 0.52 s when they hid nothing. Honest load was only twenty payments a second.

**The race detector's crash** is [Go's issue 78156](https://github.com/golang/go/issues/78156). All the timers of a simulated clock share one context in the detector, and a timer that is already due fires on the goroutine that reads it, so two can use that context at once.
Eight goroutines that only read such timers crashed it in three runs of three, once with our very message. With one thread, or with timers of 1 ns, they passed three of three.

## The third round

| What broke | Test | Fix |
|---|---|---|
| **Four members stalled a ledger on 8 cores.** They had the followers relay lists of empty verdicts, which cost a follower nothing and the leader much. The followers' answers to the log waited behind those in the same link. A transfer took 3.1 s, against 0.14 s when the same flood went directly. | `TestAFewMembersStallALedgerThroughItsFollowers`, `TestWhatIsRelayedHoldsUpNeitherTheLogNorOtherDetours` | A follower keeps only a window of relayed messages in the link, and their senders take turns for it. The transfer took 0.14 s. |
| An honest refund came 2.13 s after its deadline. The verdict had been sent after 0.4 s. The leader's rounds took 200 ms, and it spent the notaries' time on six copies of each page of dust. | `sim --flood --seed 17` | The notary that last brought a new verdict is read as fast as all together were. That refund takes 0.93 s, and the first 35 seeds pass. |

**The flood of 300 through the detours** went the same way. No rate could mend it, since a starved leader, which had a third of a core, reads more slowly than any rate that honest detours need. A window follows the leader's real pace.
Its price is that all detours through one follower carry at most 512 KB in a round trip between the replicas. Each row is on two cores, shared with the attackers.

| | A transfer took | The connector |
|---|---|---|
| Before | 41 s and 19 s | was robbed in one run of two |
| The leader queues each relayed message under its origin (not kept) | 12 s | was robbed |
| A window at the follower | 4.9 s and 4.2 s | was paid, after 1.6 s and 2.4 s |
| The same, flooded directly | 3.4 s | was paid, after 2.3 s |

The second row stopped the four members, but not those who fill the link faster than the leader can decrypt it. In four further runs, one of them with the window, the thief was too late with its own claim, so they show nothing.

**What held,** on reading only. A copied claim uses only its own escrow's reservation, so it jumps no queue that the direct one would not. A follower passes one for each escrow, but one a round for an escrow that has expired and is still held.
`Shown` cannot carry a lapse, needs the receiver's signature and every consent, takes up only payments that the log has brought, and is charged before its signatures are checked.
The charge of at most 50 µs on a starved machine lets one sender have 40 small inputs a round whatever they cost. That was not attacked, and the threat model lists it.
