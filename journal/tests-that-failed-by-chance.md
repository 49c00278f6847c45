# Tests that failed by chance

A test that fails now and then stops a change from landing, and so does the test of an open bug if it passes now and then.
Where the fault was the system's, it has [a bug's page](bugs/README.md). This page has those where it was the test's.

**The test of [bug 845](bugs/845-going-back-unseen.md) passed in 2 runs of 169.** It compared the IDs of a lost payment and of its repeat.
An ID covers whether the payment is prompt, which depends on whether the receiver's latest listing has reached the sender. In the pass that we traced,
only the repeat was prompt, and the nonces were equal. The test now compares the terms without that flag, and failed in 360 runs of 360.
`TestARepeatIsANewPaymentIfBothLedgersGoBackSoonAfterASkip` shares the comparison, so it can no longer pass by that luck.

**The test of [bug 551](bugs/551-default-off-and-nowhere-to-write.md) passed in 15 runs of 701,** on busy cores. It needs a wallet that has no anchor, but wiped the ledger under a process that had found one.
In the pass that we traced, the later processes found that anchor on the new ledger, probably by a write that was under way at the wipe. It now also wipes the ledger before that process starts, and failed 717 runs of 717 beside the others.

**Two runs of `lab/check` could share their loopback addresses.** Each chose one of 250 subnets by its process ID, and CI starts two side by side.
With equal IDs forced on two runs, one stopped with "the proxy did not start". A run now claims its subnet by listening on it, and both passed.

**A test could take the ports of a network that `relay init` had just written.** Nobody holds those until the network starts, and hundreds of tests
took one of the same 352 blocks for a network of `lab/pocket`. One such test failed with "address already in use" on a busy machine. We did not find
who had its port, so this cause is from reading. `lab/pocket` now takes blocks that `relay init` never chooses. `loopback.Address` and
`local.Create` still choose among the 352, for far fewer tests.

The next three showed under the race detector, with some twenty test processes on four cores.

**The tests of [bug 772](bugs/772-bill-overpaid-on-an-old-disk.md) said "both offers were accepted" in 25 runs of 314.** They meant to restart the wallet
once its claim had reached the ledger, but counted any answer, and a prompt attempt had often been handed back before. The claim was then lost with the process,
the first offer was refunded, and the second was rightly paid. No run that we traced overpaid the bill. They now count from the claim. They passed 351 runs of 351, and fail 10 of 10 without the fix.

**`TestOffersThatTheEndpointHangsOnDelayOnlyTheirSenders` waited for 1,000 offers that never came.** It sent them as one batch, and a starved wallet
refused 64 to 175 of them as `unavailable`, as it may. That happened in 4 runs of 4. It now sends the same orders 50 at a time, and passed 12 of 12.
A reviewer broke the sharing of the webhook's places in three ways, and the old test and the new failed alike. The new one no longer shows that a wallet takes a full batch whole.
A wallet that was made to stop at 512 orders passed it, and failed `TestALateConnectorDelaysFewPayments`.

**`TestHonestMembersDecideOnTheOtherOfTwoBlocks` once decided no block in a minute,** in some 330 runs. It has one member down and one cheating, of four, so the log
need not go on. By reading, one late message can leave an honest member locked on a block for which the cheat never votes again. It and its sibling now run in simulated time, and each passed over 2,000 runs.
They also run on one thread. On eight, Go 1.26.8 crashed once in 1,700 runs, with SIGSEGV under `timer.maybeRunChan`: the timers of a `synctest` bubble share one context of the race detector.
A reviewer confirmed the stall: with seeds 0 and 2, losing one link's packets for 0.3 or 2 s stopped the log in 12 schedules of 72, and in none when nobody cheated.
Seeds 1 and 3 decide nothing even without a loss, so the test rests on seed 0. Only timers that are due as they are set can crash so. The tests of `internal/notary/comet`
have the same guard, and a runtime that was made to report such timers found none in the bubbles of the other packages.

## After CI had lost one or two jobs in most runs

Each run of some 400 jobs failed on different ones. Four causes were found, and none was a limit that was too tight.

| Test | What happened | Whose fault | Now |
|---|---|---|---|
| `TestAReloadGivesOpenPaymentsTheWalletsNewURL` | The reload was answered before the HTTP server had the new directory. | The product's: [bug 4620](bugs/4620-reload-answered-too-soon.md). | A reload waits for its round's end. |
| `TestPaymentsGoOnAndNoOtherMoneyMoves` | It took whatever a link brought for the reply, and the directory's gossip came first. | The test's. | It picks out the reply. Every other test with a link of its own already did. |
| `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown` | By reading, the other wallet can hold a later listing, since a connector lists afresh when its delays change. The limits of that one are unknown, so the quote is `unavailable`. | The test's. | The other wallet forgets its listings first. |
| `TestAnOutageDoesNotMakeAutoUniversalThoughEveryWalletRestarts` | The same, by reading. It also slept for 2 s instead of waiting for the write. | The test's. | The same, and it waits. |
| `TestLedgersReconcileUnderLoad` | A command logged "changing route" on a busy machine, and the test read both of its outputs as JSON. | That of every test in `lab/e2e` that decodes or compares an answer. | Their terminal drops that line. |

We nearly changed the product for the third, so that hearsay with the same prices would keep the old limits. But a connector that lowers its largest amount also lists the same prices afresh,
so that would have brought back a part of [bug 3220](bugs/3220-a-quote-forgets-a-connectors-limits.md). `unavailable` is the true answer.

**The hunt.** We ran 414 tests of real processes and real clocks once each, seven at a time on five cores, with the race detector wherever CI has it. Only the last in the table failed.
We then ran the quick tests of 20 packages as crowded, 35 runs in all, while threads and whole processes were put in the idle class at random for 0.3 s. None failed.
So one pass finds about as much as one run of CI does, and there are probably more at that rate. The examples and `lab/check` were not part of it.

**By reading,** we mended nine more that had not failed. Six gave something that must happen only 0.5 to 15 s, where the fault that they guard against never ends. Two listened on a port that they had let go,
and one took a backup of a follower a second after a payment, without asking whether it had that. Those whose limit is the very thing that they assert were left alone.

**An independent trial's `blank` setback missed a line of a log** on a starved machine. A replica complains at most once in 100 ticks, and had just logged another cause.
That is the product's fault if the first was a warning of a silent peer, so the first error is now logged at once. We did not reproduce the miss, and the check is unchanged.

**`TestEachCustomerIsDebitedOrCreditedOnceWhateverFails` looked hung, and was slow.** Six runs on crowded cores had not ended after 330 s. The five whose stacks we took were in the audit, and in no call for as long as a minute.
It reads each order in turn, and a slower run has more of them. Alone it read 15,000 at 2.4 ms each, and on crowded cores a few reads by hand took 6 to 73 ms. Its limit in CI is 20 minutes, so it is unchanged.
