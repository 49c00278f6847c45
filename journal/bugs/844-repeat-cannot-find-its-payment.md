# 844. After the sender's ledger is restored, a repeat that cannot work out the lost payment's terms pays its receiver twice

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: the developer of the fixes of bugs 794 and 840
- Tests: `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`

**The fix.** The wallet no longer looks for the lost payment. Any hop that survives brings back a sealed stub of the order, and the ledger fills no empty slot until every connector has reported. So the repeat finds its own slot paid. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** Only the sender's ledger is restored, and an order with a deadline of its own is repeated before that deadline. The sender is charged once, the receiver is paid twice, and a connector bears it. The test shows the first case below. Real processes have shown a later attempt and another route. The rest is by reading.

| The lost payment | Why the repeat misses it |
|---|---|
| Followed a skip that both the ledger and the wallet's folder have lost, or that is more than seven skips back | Its nonce was made from that skip |
| Had a nonce from the time: under the last release, or after [its ledger went back with no skip](843-going-back-soon-after-a-skip.md) | Nothing recorded that time but the lost escrow |
| Was paid at its second attempt, or a later one | Its nonce and its escrows' IDs come from a later slot |
| Took another route, mode or committee, or had early connectors that are not among the guesses | The wallet asks only about the plan that it has now |

**Promise broken.** The [ledger's guide](../../docs/guides/ledger.md#restore-a-ledger-from-a-backup) says that a repeat on the same route and terms "pays the receiver once". To a customer, the first three rows are that.
The guide calls a repeat on another route or in another mode a new payment, as it does any repeat with no deadline of its own. Those go against P2 and P15, though the promises assume that most of a ledger's disks survive.

**Cause.** A ledger answers a probe only about an escrow and a payment that the asker can name. What named them was in the lost escrow, so the wallet has to guess.

**What was tried.** The fixes of bugs [791](791-repeat-settled-by-a-lost-verdict.md), [794](794-repeat-after-two-skips.md) and [840](840-repeat-is-prompt.md) are the attempts, and each added guesses.

- No guess can mend the first two rows, since the nonce came from a time in microseconds that nothing has kept. A nonce that needs no such memory is the same after every restore. That was bug 791, in which the sender is charged and the receiver gets nothing.
- For a later attempt and another route we built two more fixes, and **kept neither**. Another mode or committee was not tried: those could only be more guesses, at the same price as routes.

The first is *replay*. The receiver's ledger already tells a probe that a payment is barred, as a withdrawn attempt is. The repeat then makes that attempt again, has it refunded, and so reaches the lost payment's slot. That needs no more probes.
The second replays refunded attempts too, and adds *routes*: each guess is also made on up to two other routes, whether or not their connectors are up.

We ran both on real processes, with a cheap connector and a dear one, and 12 orders in each case. The cheap one was paused to bring about a second attempt. Each cell is one run, but for the first two of the top row, which were two in each mode.

| The lost payments | Then the cheap connector | As it is | Replay | Replay and routes |
|---|---|---|---|---|
| Second attempt, either mode | Had gone on | Paid once | **12 paid twice** | Paid once |
| Second attempt, atomic | Is down | 12 paid twice | Paid once | Paid once |
| Second attempt, atomic | Is restarted | 12 paid twice | 12 paid twice | Paid once |
| By the cheap one, atomic | Is down | 12 paid twice | Not run | Paid once |
| By the cheap one, universal | Is down | 12 paid twice | Not run | **12 told `refunded`, though the receiver has the money** |

So replay alone mends one case and breaks another. With routes it mends most, but gives a wrong answer in the last row, and brings back [bug 846](846-guesses-overload-the-wallet.md).
After three skips, with three connectors at each step of a route of four ledgers, it refused 2,876 of 6,000 new orders as `busy`. Without it all were paid.
By reading, replay is also unsafe if the receiver's ledger was restored first. It may have barred a payment whose signature it lost, and that signature would settle the repeat, as in bug 791.

**A way to fix it.** The receiver's ledger could index its escrows by a tag that is made from the sender's key for the order, and return the terms. That changes the protocol and the store.
