# 7651. A burst of timely acceptances waits in our own queues, and part of it is refunded

- State: fixed
- Class: B
- Takes: tens of thousands of acceptances at one wallet, a second before one deadline
- Found by: an independent trial
- Tests: `TestABurstOfAcceptancesLeavesInTheRoundThatTakesIt`, `TestABurstDoesNotWaitForTheBeat`, `TestAnAcceptanceThatIsNearlyDueDoesNotWaitBehindRepeats`, `TestCallsGoAheadOfSettlementsOnlyWhileABurstIsNearlyDue`, `TestANotaryReadsAWalletsBurstOfAcceptancesWhileItIsBusy`, `TestABurstOfAcceptancesASecondBeforeOneDeadlineIsPaid`

**How it showed.** With no fault, 30,000 receivers accepted a second before one deadline. In one run 5,652 were refunded, and in another 10,774. Nobody reported a dropped answer.

**Cause.** Nothing was dropped. We logged when each batch came to the wallet's front end, reached its core, left, and was read by each notary. The acceptances were late, after five waits that none of them needed.

| It waited | For | Now |
|---|---|---|
| At the wallet, for the beat | Up to 200 ms, with the notaries idle. The list that it waited in was grown afresh each time, which was a third of the wallet's CPU. | 2,048 answers leave at once, and the list is used again. |
| For the wallet's allowance with the notaries | Its burst was 25,000, and the rest left at 1,024 in a round. | It is 50,000, the payments that may be in flight. |
| Behind the burst's own repeats | Those fall due at half of the time left. While any waited, each new acceptance took its turn behind them. | One that is within 2 s of its deadline passes, while the allowance is ample. |
| For its call's turn | The first thousands were being settled and told, with an equal share of each round. | During such a burst, calls have 25 ms more of each round. |
| In the notary's socket | A link's window held some 1,300 answers. The rest were read only as fast as the notary did all its work for them, and an answer has arrived only once it is read. | A wallet's link to a notary has a window of 8 MB. |

| Refunded of 30,000, on four cores of a busy machine, by turns | First pair | Second pair |
|---|---|---|
| Before | 5,180 | 0 |
| After | 0 | 0 |

Those runs are few and noisy, so the tests count what leaves in a round. In a trace after the fix, 33,000 had left 300 ms after the first call. We did not time the five changes apart.

**Wrong guesses.** We suspected the notaries' room and their credit. Neither was reached. The front end's rescue is no help either, since it is limited to about 2,600 a second.

**Cost.** A notary may hold 8 MB of one wallet's unread messages, where it held one message of up to 4 MB. A wallet that floods it can hold back the lapse of a payment that it names for as long as those take to read. Payments that it does not name wait no longer.
Dust that is accepted by hand can put twice as much ahead of another's answer in the links. Events of settled payments come later during a burst.

**What is left.** A wallet with one thread can still lack the CPU for 50,000 in a second. That is [bug 7820](7820-a-burst-outruns-a-wallet.md), which also has the two other kinds of run that were first listed here.

**Why it was missed.** The simulator and `lab/check` never have so many acceptances due at once, and the simulator has no sockets. The audit did report it, but no workload has such a burst: `storm`'s 20,000 are never accepted.
