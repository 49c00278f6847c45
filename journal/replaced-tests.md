# Tests that were replaced

Eras, reconciling, rows, demotion and the window on a line each replaced a mechanism, and 233 of the tests of 701b10d5 went with those. A test may go only if another covers its promise as strictly, about the money and the answers.
A reviewer who wrote none of the changes checked that. **Two fixed bugs had come back, unseen because their tests were gone.** Both tests are restored, and both bugs are fixed again.

| Found | What was done |
|---|---|
| [Bug 667](bugs/667-wrong-cursor-inside-a-skip.md) was back: a stream missed a whole era's outcomes. Its author had called the replacement weaker. | The test is restored, with declared restores, and now also reads an event at a time. The bug is fixed. |
| [Bug 559](bugs/559-late-payment-in-wrong-period.md) was back: a payment that was put back counted in a grant's later period. The replacement tested `Add`, and the caller chose the period. | The test is restored, through that caller. The bug is fixed. |
| [Bug 946](bugs/946-replay-gets-unpaid-events.md) had been closed, and its test still failed on busy cores. | The path that was missed is fixed. The test is unchanged. |
| Nothing checked that the ledger cannot match or move sealed values (bug 891). | `TestTheLedgerCanNeitherMatchAValueNorMoveItToAnotherRow`. It passed. |
| No replacement had a restore and *then* an old disk, for a limit, a quote or a new key (bugs 511, 556, 826). | The three tests are restored. The limit's confirms its grant first, and it and the key's passed. The quote's is described below. |
| Two attacks had left CI as timed, though they only want a call to take *at least* a round. | They are back in CI. |
| 62 pages of fixed bugs named tests that were gone. | They name the successors. CI does not insist on that, since it would punish every renaming. |
| The changelog did not tell of four things that are weaker by design. | It does. |

Most deleted tests were some bug's, and a list of those bugs says better than a list of names what a replacement must cover.

## How it was checked

We listed every `Test` function that had gone, and compared the body of every test and helper that had kept its name. We read the changes to `lab/check`, `lab/audit`, `lab/attacks`, `lab/sim`, `lab/models/check`, `.ci` and both lists of promises.
The authors' own lists accounted for every deleted test. No story, planted bug or check of a model has gone.
We did not read every deleted test beside its successor. We did so for the bugs of classes A and B that looked least covered, and judged the rest by family.
The pages of classes A and B that were newly fixed named 77 tests, and all exist. We ran 75, which passed. The two on a shaped line are judged on time, and we did not run them.

## Verdicts

| Family | Verdict |
|---|---|
| A connector's payouts, takings and setbacks | Stricter about money: a lost hop must be paid again or be a break, where a line in the log used to do. Earnings are **weaker by design**, and start again in a new era. |
| A repeated key after a restore | Stricter: it must find its payment on any route or attempt. |
| Skips of a ledger's cursors | As strict, through declared restores. A silent loss must now stop the ledger. |
| Running beside an earlier release, and rolling back | Gone with the feature, as the changelog says. `lab/upgrade` opens both releases' folders. |
| Restarts beside a lost replica | Stricter, but for one case that is **weaker by design**: [a voter is lost before a demoted replica is back](demotion.md#what-no-rule-can-do). Promise 8 says so, and the refusal and the way out are tested. |
| A frozen majority | **Weaker by design** in [one case](bound-disks.md#what-is-left-and-why), which takes a false word or a clone. Five tests of safety that used to pass became two. |
| A lone replica's clock | As strict. The old tests run unchanged where there is no notary, and bug 1200 is open for that case. |
| Claims on a line | Stricter. The test of a line that has become slow is not weaker, as its author feared: in the old one, too, the fast traffic had long ended. A line that collapses in use is beyond the bounds, and no test had that. |
| A starved connector (bug 862) | **Weaker by design**, as P60 now says. Both sides of the bound are tested. |
| Streams and webhooks | As strict, with bug 667's test restored. |
| Choices of `auto-accept` | As strict that nobody is paid unasked. **Weaker by design** in that a lost choice to accept is not put back. |
| Open Payments on an old or lost disk | Stricter: a seeded model checks every answer after every call. |
| Open Payments after a restore | As strict that nothing ended works, and that no limit is exceeded. **Weaker by design** in that the wallet's disk puts nothing back. A second grant that asks to pay a quote whose payment was put back is shown that payment, where it got 409. The money moves once. |
| An acceptance for a bill on a starved wallet | The test is unchanged, and fails. That is open bug 1101. |
| `lab/check` | As strict, with two exceptions that follow the product. A `pending` order may have no route yet, but must then end. And `auto` may be universal within one ledger in an outage, so **P22 is narrower than it was**, as the changelog says. |
| [The checker's six changed rules](promises-checked.md#where-the-check-was-changed) | Sound. Two are those above. The excuse for `auto` is wider than the documents were, since it takes any fault of the wallet and a change of its key, so they now speak of the wallet's reach. It never excuses a payment through a connector. Three others apply only after a restore, and the last only to a loud refusal. |
| A proof that comes after a restored ledger has opened (bug 1252) | As strict. Nothing may move until the operator settles, and the balances must then be the same as before. |
| A waiting order that is called pending (bug 1263) | Stricter: the same answers, and none to a read before the term is confirmed. |
| The clocks in `lab/upgrade` | Judged by its author's account alone, which is that no assertion changed. |
| `lab/audit`, the attacks and the models | No limit, seed or assertion is changed. Attacks that are judged on time moved to `lab/long`, and with them most of the thefts from a connector. |
| The simulator's `settle`, which waits up to 1 s for a loss to be reported | As strict. A loss that is never reported still fails the story. |
| The story `connector-restarts`, and the tests of a paused twin | As strict. Each change removes a race in the test, or a step that the fence now forbids. |
| The two fixes to the wallet's property test | Sound. It leaves out only refunded attempts that were never offered, and still compares each order's end and the balances. |

No fixture of an upgrade has two grants that raced for one quote, which was bug 558's case.

## The story of a backlog

Its sender kept asking while the committee was healed, so whether one more refusal was printed depended on the draw. The sender is now paused across the healing. The story has the same times and outcomes, and also wants no refusal after the verdict.
With 200 other seeds for the simulator's draws, the old story failed 48 times, and the new one never.

## The tests that changed with the fixes of bugs 1255, 1257 and 1267

A reviewer who wrote none of them read 30fcf9a7, 294ec099, b9ef0136, 43d81492 and 1b6c8cc2, and ran the first two rows with faults planted in the wallet. The rest were only read.

| Test | Verdict |
|---|---|
| `TestARepeatedAnswerDoesNotErase…` (run) | It passes, and still catches bug 1260, **but by hanging**. With that fix undone, the erased offer comes back, and the last `Decline` waits for it to end, so the test times out before its assertion. It should check the list first, or bound that call. It no longer covers declines, which were the bug's harm. A scratch test showed that an erased answer of either kind comes back without the fix, and neither with it. |
| The two `TestNoAnswerChanges…` (run) | Both pass, with the same seeds, counts and comparison. **Narrower by design**: a decline of an older offer is never made while the ledger is held, since it would now wait. On two planted faults they are stricter. A wallet that forgets saved declines passed all of the old workload, and fails seed 11 of the new. One that forgets saved accepts failed seed 12 of the old, and fails 10 and 11 of the new. Both of those runs of the new were cut off at 65 s, before their last seeds. The quick test catches neither fault, with either workload. |
| `TestAKeyWhoseLostPaymentHasNoStub…` | As strict while the ledger is shut, and now in both modes. The balance is not checked again after the waiver or the dismissal. |
| `TestSettlingEveryBreakPaysNone…` | The same assertion, but **it proves less**: it asks `Vouched` and so settles nothing. No test was found that fails if the command `settle --all` pays a connector's break again. |
| `TestLedgersReconcileUnderLoad`, `lab/check/setbacks.py` | As strict about the money. The first now names every break that is left, so it no longer shows that `--all` closes any. |
| `TestALedgerAndItsWalletsKeysAreRecoveredByTheGuides` | As strict. It gains the waiver that the ledger now needs. |
| `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`, `TestALeaderWhoseRoundsAreShorter…` | As strict. Each gains one line of set-up, and no limit or assertion changes. |

## The tests that changed with the data path

A reviewer who wrote none of them read the difference of every test under `internal` and `protocol` that changed between f9aad36b and d3d1e0a4, and those of the driver, the audits and the outside check. Later changes were read only where the table names them.
Four test functions have gone, and the authors' lists had all four. The rows marked *run* were tried; the rest were only read. [The runs of that check](checking-the-data-path.md) have their own page.

| Test | Verdict |
|---|---|
| `TestWithNoNotaryTheTimeIsRightAsSoonAsTheConnectorsHaveAnswered` (run) gained a wait of 400 ms | The first version was wrong: it paid at the instant that the replica asked, and no answer had come 13 ms later, when it judged. But the new one waited for its own conclusion. **Made strict again:** it waits for the answer. A replica that hears the answer and does not judge it at once now fails. |
| `TestALineWhosePaymentsAreTurnedAwayIsForgotten` (run) moved to the gate | It closed its payments itself, so nothing showed that the sender gives their places back. **Restored** as `TestASenderWhosePaymentsAreTurnedAwayLeavesTheGate`, which passes. The four other moved tests have the same assertions. |
| `lab/check/cheat.py` (run) | **It had stopped working,** unseen, when the stub moved into the route: it could open no letter. CI does not run `--cheat`. It is ported. |
| `aftermath.breaks` (run) | The check was wrong: [bug 1461](bugs/1461-a-break-is-counted-twice.md). |
| The simulator's restore audit: a `blocked` break counts only for its own hop | As strict. Each unpaid payout still needs exactly one break with its amount, and another hop's no longer stands in for it. |
| The same: an order may wait behind an open `blocked` break | Weaker by design, as the guide says, but only until the operator settles. Then no break may be open, and every call must have ended. |
| The same: the operator dismisses an unproven break if a connector is gone | It follows the guide, and only then. The checks of money and answers come afterwards, unchanged. |
| The same: an `undelivered` break is explained if the sender was charged and that hop has not executed (run) | A new kind of break, which passed with any amount or payee. **Made strict:** both must be the order's. |
| The simulator's "every replica catches up" accepts a tail of records (run) | It no longer showed that a follower has a wallet's last records, since no stream shows those. **Made strict again:** each replica must reach its peers' cursors. |
| `TestAReplicaComesBackFromOneBadBit/filter` became `history` and `state` | **Weaker in one way:** a start finds both. Damage that a running replica finds is now tried on simulated disks. |
| `TestCacheGrowsWithHistory`, `TestFieldsOutOfOrderCostMore` | Gone with their mechanisms. The limit on a decoder's allocations is now twice as strict. |
| `TestAnEventIsWrittenAsTheEncoderWouldWriteIt` | Its successor makes the same comparison on random events. |
| `TestALoneReplicaWaitsOnlyAMinuteForAConnectorThatIsGone` | It pinned the cause of bug 1200. Stricter about money, and weaker by design about how soon a rebooted ledger serves. |
| `TestAForwardThatWasGivenUpIsNotRedone`, `TestAHopWithNoEvidenceIsABreak…`, `TestEachPartySeesOnlyItsOwnSide` | Each still wants an exact result. The first two had pinned bugs 1001 and 1259. |
| `TestAKeyWhoseSlotIsFilledInTheBackupDoesNotPayAgain` no longer wants the ledger shut | Stricter about money: two repeats, past the deadline, pay the receiver once. The sender's charge is checked only where no break is left. |
| `TestASiegeStaysInItsCorridor`, the three tests of `Express`, `TestWhatCouldSpoilABatch…`, `rotHistory`, `TestNewLinksGainNoLoadAfterAPause` | As strict. |
| Two tests of dust, `votersBesideCrooks`, the `padding` flood | Their sizes follow limits that grew, with the same assertions. A round may now sign for four times as much dust. |
| The driver of `bench` | The workloads, the marks and the audit's rules are unchanged, and latency still runs from each row's start. **It differs in ways that help a score:** receivers accept by ticket unless `--by-id` is given, and it takes less CPU from the nodes. So a comparison with 701b10d5 includes the driver's gain. |
| The network of `lab/cost` changed in 44e6c8c9 | Budgets from before and after that commit cannot be compared. |
| `TestAnIDThatHasEndedIsNotOfferedAgainWithATicket`: its made-up ledger now sends `recorded` | As strict, together with `TestAWalletIsToldWhichPaymentsItHasRecorded`, which shows that a real one does. No test joins the two. A ledger omits it for escrows up to the watch's `after`, but by our reading a wallet has seen those or takes them as inherited, and gives them no ticket. |
| `TestAnEntryThatTheLastReleaseSkippedIsSkippedAgain` | The same assertion, and its liar now also claims to have upgraded. |

## Since f2ee2c13

Independent readers compared each changed test with its predecessor. They planted seven faults in the new rules for restores: seeds caught two, and scripted tests the other five. These are the tests that are looser, or gone.

| Test | What changed, and why |
|---|---|
| `TestANetworkIsRolledAcrossASwitchOfFormatUnderLoad`, and three tests of mixed releases | Deleted, since two releases no longer link. The gate of a revision keeps its unit tests, and no test rolls a network across one under load. |
| `TestAPaymentThatCannotGoOnAfterARestore…` | It allows `in_doubt` breaks that lock nothing, where it allowed no break. |
| The marked test of 2991 over two ledgers | The payment is made on the operator's word, where the test wanted none. |
| The throttle's and the stragglers' tests | Deleted with their mechanisms. One long wait no longer swamps a wallet, and a backlog of eight seconds' demand is now refused in part. |
| Four payroll titles, such as "Salaries in DOGE" | They ask for the total, where they were refused. Nothing is paid unasked. |
| `TestASlowReaderCannotFrameTheOneBefore` | Its wallet now ignores its credits, which otherwise keep back the dust that the test needs. |

The simulator's seeds do not catch a lost hop that goes unlisted, and never pay a doubt from the suspense account. Only scripted tests cover those.
