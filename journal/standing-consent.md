# Standing consent, and waiting one's turn

**Problem.** [Rationing](liquidity.md) keeps a griefer to its corridors, but nothing tells a new account that will stall from one that will not. A griefer with
endless new accounts therefore made about half of the honest payments on those corridors fail. An honest burst that met a limit was refused at once, though the money came free a second later.

**Decision.** A payment to an account that accepts automatically is *prompt*. Connectors count such payments apart and keep a reserve for them, and a wallet under load admits them before a griefer's orders.
A payment that meets a passing limit waits its turn at a connector. [docs/liquidity.md](../docs/liquidity.md) has the rules, and [docs/workloads.md](../docs/workloads.md) the workloads.

| Honest payments on the corridors attacked | Before: paid | After: paid | After: within 1 s |
|---|---|---|---|
| `fresh` at 250,000 an hour | 54.7% (141 of 258) | 285 of 285 | 100% |
| `fresh` at 1 million an hour | not run | 1,079 of 1,079 | 97.4% |
| `fresh-wide` at 250,000 an hour | 40.4% (194 of 480) | 508 of 508; 524 of 524 | 99.8%; 99.4% |
| `rush` at 500,000 an hour: the payroll | 39% (78 of 200) | 200 of 200, twice | |

All are single runs of real processes on eight cores. "Before" is seed 12, and "after" is seeds 22 and 24 to 26, so the networks differ; the table below has seed 12 throughout. The two runs of `fresh` are from just before the last fixes.
These counts are too small to show 99.9%. **The sieges were not run at their default rate,** which needs a larger machine.

## The workloads

The first version was the model's exactly: payments of ordinary sizes, which took 6,500 orders a second for `fresh` and 9,700 for `fresh-wide`, with the hostile wallet's. On eight cores the old code then paid 12.8% and 6.1%, but mostly
because the machine was swamped. So the griefer's orders now become fewer and larger as `--rate` falls, for as much money, and those to the hostile wallet are four times the ordinary size. At 250,000 an hour the old code does somewhat worse
than it did in the model (61% and 54%), so the smaller version is no easier.

## What it took

Each row adds to the one before. Figures are the percentage of besieged payments that were paid, and paid within a second. Other work on the protocol landed between the rows, so small differences mean little.

| | `fresh`, seed 12 | `fresh-wide`, seed 12 | `fresh-wide`, seed 22 | `rush` |
|---|---|---|---|---|
| Before | 54.7; 53.1 | 40.4; 34.0 | | 39 |
| The prompt class, the reserve and the queue | 98.5; 83.3 | 88.3; 65.6 | | 100 |
| Not asking connectors that are far too full, and resting after a wasted turn | 100; 96.5 | 98.8; 86.9 | | 100 |
| Admitting last the orders that may wait, if their ledger is besieged | | 100; 85.4 | 100; 93.7 | |
| Admitting a payment again after it has waited | | | 100; 100 | **79.5** |
| Taking only a lasting backlog for overload | | | 100; 99.8 | 100; 100 |

**After the second row, no besieged payment failed for want of money.** All that failed were `busy`. A griefer's orders cost CPU too, and a wallet shares its admission window by account, which means nothing against new accounts.
Waiting made that worse, since each of the griefer's orders now proposed again after every turn. The same fact that protects the money protects the window: a griefer's orders cannot be prompt.

We did not measure the reserve apart from the class on real processes. In `TestTheReserveFollowsPromptPayments` a wide siege leaves under 20% of an account free without it, and 25 to 85% with it.

## Room, and the late no

A connector tells every wallet its room. The design told only recent users, but then a wallet's first payment through each connector needs a proposal, and an idle wallet's figure goes stale. Sending bad news at once and good news seldom
keeps every figure on the safe side, and bounds the messages. On `meridian` at 3 million an hour, 300 connectors sent 40 wallets 500 to 850 of them a second, and spent under 2% of one core on working them out. We did not measure this at 30 million.

| Without proposals | Honest payments that needed a second attempt |
|---|---|
| `meridian` at 3 million an hour | 0 of 25,000 |
| `grief` at 500,000 an hour, 100 s | 2 of 14,164 |
| `grief` at 2 million an hour, 100 s | 20 of 55,931 |
| `inflight` at 2 million an hour, 70 s | 0 of 38,890 |
| The sieges and `rush` | At most 4 of 4,367 |

With no automatic acceptance, `inflight` passed at 500,000 and at 2 million an hour, and `grief` at 500,000, where it paid 99.86% in its worst ten seconds. All were shortened. **`grief` failed at 2 million an hour on eight cores,**
which it saturated: 88.6% were paid within a second, against a mark of 98%. Of the 701 honest payments that were refused, 696 were `busy` and 5 were `over_limit`.
Version 1 passed the same run, with 99.8% and the same CPU for each payment. The new code's median was already 0.5 to 0.8 s before the first griefer came. We have not found the cause.

## Departures from the design, and wrong guesses

- **The reserve needs no shares of its own.** The design gave each destination and origin a part of it. Prompt payments are simply a third class under the limits that there were.
- **A prompt deadline may be three times `brief`.** An order's default is 30 s, so with `brief` itself no default order would have been prompt.
- **Being prompt could make a payment worse off.** One wallet that called everything prompt shut large prompt payments out while the other classes had room. They now fall back on those.
- **A connector's bucket is not enough against a wallet that stalls.** The sender's wallet went on calling the griefer's orders prompt, and gave them the places that it keeps for such payments. It now stops believing that wallet.
- **One long wait at one connector** would leave the link's other connectors unused, so a payment waits in turns of up to 4 s.
- **A full window is not overload.** A payroll's own burst filled it for a moment, and a fifth of the payroll was refused.
- A listing says only whether *all* accounts accept automatically. Nothing needed the difference between none and some, or the connector's `prompt` time.

## What still works

- Payments that wait for their receiver share a queue with the griefer's. Up to 5% of the `slow` class failed in the sieges, over all corridors.
- A payment can get its turn a second before its deadline, which may leave its receiver no time. It is then refunded.
- A waiter that does not fit blocks nobody, so a large one can wait in vain while small ones pass. One honest payment off the besieged corridors did so in each run of `fresh-wide` on seed 22.
- A prompt payment that is refunded within 2 s costs its corridor nothing. Charging for it would let any customer take the privilege from two honest wallets, by paying an account that does not exist.
- A later connector or a committee that stalls prompt payments drains their corridor's bucket at the other connectors.

## At the full rate

The runs above were on eight cores, with fewer and larger hostile orders. At its default rate `fresh` sends one wallet 2,800 of them a second, and it **failed.** Connectors kept money
for the honest payments as they should, but the sender's wallet ran out of room and then of CPU. All these runs are of seed 1407, on 32 cores that builds also used at times.

| Code | Paid, of 2,180 besieged | Within 1 s | What we then found |
|---|---|---|---|
| As above | 86.0%, then 95.5% | 82.4%, 95.1% | Queued hostile orders filled the 8,192 places for starting payments, so honest ones were refused as `busy`. |
| The siege's queue is bounded | 98.9% | 97.3% | Honest orders were pushed out of it before their receivers' wallets had answered. |
| It waits for those answers | 95.5% | 84.9% | The wallet's thread was full, so answers timed out, and it took the receivers' wallets for silent. |
| One invitation for each attempt | 86.1% | 75.1% | It was still full: 94% of a core. What it saved, it spent on more hostile orders. |
| **A busy wallet takes on less of a siege** | **100%** | **100%** | 76% of a core. |

**The root was a signal that had died.** A wallet took long rounds as the sign that it was behind. [Reserved claims](reserved-claims.md) had capped every round at 16 ms, so it never saw one.
It now measures the part of its time that it spends on inputs. Most hostile orders also fail before they count against the admission window, so the window could not slow them. They now have
a rate, which halves while the wallet is busy. Our wrong guess, twice, was that making each hostile order cheaper would help. Under open-ended load it does not.

## The rules at 9f295ec1

| For prompt payments | |
|---|---|
| Limits | The same as above, and counted apart, for deadlines up to three times `brief`. One that does not fit there is tried as if it might wait. |
| A reserve | The other classes count it as not free. It is four times what prompt payments have lately held, between a quarter and three quarters of the account. There is none until one has executed, and none a minute after the last. |
| A wallet that stalls | A payment that is held for longer than `prompt` counts against its *way* (its corridor and next hop), in value × seconds, until its deadline or our escrow's expiry. After 5 s of the whole account, the way's payments are served as if they might wait. It earns back 1% of the account each second. One origin's ways to one destination together have 26 s and earn back 1%, as do those by one next hop. All its ways have 47 s, and earn back 2%. |

A griefer's accounts are new each time, so a wallet's shares by account do not slow it. A ledger counts as *besieged* while more than eight payments a second find every route to it full. Orders to it that are not
[prompt](../docs/liquidity.md#standing-consent) are then admitted last, and only into half of the window. While one waits, the wallet asks whether its receiver accepts automatically, and if so it joins the others.
When 2,048 wait, the oldest is refused as `busy`, so that they leave room for new orders. Fewer are admitted while the wallet's inputs wait for over 5 ms.
