# A remittance in one step

**The problem.** A provider could not say "send 5,000 shillings", charge for it, check a name, carry the travel rule's data, screen first, or send a payment back.

**The decision.** All of it is [fields of one order](../docs/guides/remittance.md). Nothing new is stored beside the ledger's records and the wallet's rows, and a plain payment carries only nil pointers.

| A plain payment at the wallets, by `lab/cost` | Before | After |
|---|---|---|
| Allocations, atomic and universal | 80.3, 77.5 | 80.3, 77.5 |
| Bytes allocated | 21,558, 16,202 | 21,958, 16,602 |
| Bytes sent | 1,776, 1,365 | 1,776, 1,365 |

Digests, messages and commands are the same too. The 400 bytes are larger structures, such as the public `Order` and `Payment`. `meridian` was not run by turns. A quote does cost more: one round trip to the receiver's wallet.

## Where it differs from the plan

None of the plan's versions was built. They lost on paper, for these reasons.

| The plan | What is built | Why |
|---|---|---|
| An escrow pays a fee to a third account. | A fee that is paid becomes a transfer of its own, in a slot that no caller can fill. | The export, the audits, the bank's comparison and the index of history all take a record to have two accounts. None of them had to change. |
| The fee's account is named in each command. | It is `provider-fees`, and the ledger opens it. | Otherwise a restore that lost its opening would block every reinstated payment. |
| A return adds to its original's `returned`. | It leaves a mark, in a slot that is named by the original. | A settled record cannot change, and a table would need a checkpoint and pruning. Marks are later than their original, so the horizon takes them after it. |
| The first sender's wallet looks up the original. | The return's letter has the original's terms and details. | A wallet can find its payments only by key. |
| A `Leg` cites the listing that is firm. | A connector honours every price that it replaced less than `firm` ago. | A wallet could cite any of them, so the citation protected nobody. |
| An invitation carries party data, and a wallet declines a payment that skipped it. | `Confirm` comes before the order joins the queue, and the payment is screened again when it arrives. | An invitation has 750 ms and holds a place in the window, and a core may take seconds. To remember invitations would not survive a takeover. The one message also serves quotes and name checks. |
| Party data has a `format`. | It is a JSON object, with its fields sorted. | A repeat from another JSON library is then the same order. |

Party data is sealed in the sender's note, so that a later attempt has it after a crash. It is not in the stub, which every hop stores. So after a restore of the sender's ledger only the receiver's provider has it, and such an order makes no further attempt.

The search for a fixed amount to send asks the usual search for one unit more than the best route so far delivers, until none can. Open Payments used to bisect, with 53 quotes.

## A wrong turn

I made every `auto` payment within one ledger universal, so that it would never depend on a notary that had hung unnoticed. The outside check holds `auto` to be atomic whenever a committee answers, as the documents promise, so I took that back.
Such a payment falls back as soon as the wallet's links to a quorum are down.

## What was tried

| | |
|---|---|
| The simulator's seeds from 10^12, which have fees, fixed sends, names and party data | 200 with faults and 200 with restores passed. One of 200 with a horizon failed, because that kind of run had not been given the customers' names. With those, seed 1000000000289 fails: a receiver's wallet files a payment's record again after its ledger has forgotten the first, and the audit takes that for a change of history. |
| Each feature through the API, for an account on the ledger and a pooled one, with lost disks and with restores at either end | These are in `wallet/bank/remittance_test.go`. |
| A firm quote across a rise in price, on real processes | `examples/firm/run` |

The simulator makes no returns, takes up no quotes and has no screening core. The outside check uses none of this.

## An independent trial

A tester built two ledgers of three replicas, a wallet's standby, a connector with a standby and a screening core from the guides. Then 48 clients sent orders with every option in both modes, while the tariffs changed and a feed set 20 prices a second.
Some had a wrong name, a watched party or another customer's quote, and returns raced for the same originals. Each answered order was repeated at the end.
The answers were checked against balances, statements, the fees' account, a chain of exports, the receivers' party data and the desk's trades. That script is not in the repository.

| Faults | Orders | Breaches |
|---|---|---|
| None | 1,348 | 0 |
| 8 kills, pauses and lost disks, of wallets, the connector and a replica | 9,122 | 0 |
| A restore of each ledger, losing 4 s | 4,284 | 0 |
| 6 faults, and a horizon of 4 s | 8,786 | 1,525: [bug 1802](bugs/1802-party-data-gone-at-the-horizon.md) |
| 7 faults and that horizon, after the fix | 8,734 | 0 |

No node's disk or log had any party data or name in clear. All of 183 altered quotes were refused, and a guesser of names was stopped after 30.
The lesser finds are [1801](bugs/1801-repeat-passes-for-another-order.md) and [those of the desk](desk.md#an-independent-trial). The provider's guide had not said that a new account accepts nothing by itself.
Three returns were refused as `no_original` in the run with restores. One's original was lost for good, one came just after the restore that had lost its original for a moment, and one came 22 ms after the original's sender was told. Two more in the last run were not traced.
Pooled accounts with these options under load, routes of several connectors, and the console in a browser were not tried.

The bank's benchmark ran by turns, with 20,000 orders on four cores that other work shared. The noise is larger than any loss from the look-up. Each cell has the payments a second in three runs.

| | 0f8143a6 | With the look-up |
|---|---|---|
| No core | 3,762, 3,183†, 4,855 | 3,950, 6,045, 5,786 |
| The senders' core | 2,350†, 2,121, 4,121 | 3,630, 4,498, 4,176 |
| Both cores | 1,756†, 1,779†, 2,931 | 1,698†, 2,243†, 3,454 |

† From 3,500 to 7,700 orders were left unpaid, and we did not find out why. Four later runs of the new code with both cores, not by turns, paid 3,725 to 4,278 a second and left none.

## What is weak

- A connector keeps its replaced prices in memory. A restart or a takeover within the firm time breaks its word, and the payment then fails and costs nothing.
- A quote knows connectors' money only within a factor of two. It could ask them, but any customer could then find their exact balances.
- Each payment to a bank now waits for a `Confirm` and a `look_up`. One run of 20,000 on four very busy cores paid 2,876 a second with the senders' core and 1,270 with both, where [it was](pooled-names.md) 3,225 and 2,366.
  In that run the network with no core left half unpaid, so it shows little, and should be repeated on a quiet machine.
- A restore can lose the revocation of an account's own token. Orders are halted until the provider confirms, but the token can read meanwhile.
- Open Payments still keeps its ended payments and paid bills as rows for good (bugs [1080](bugs/1080-rows-are-all-in-memory.md) and [1100](bugs/1100-paid-records-fill-the-rows.md)). To let them expire would lose their clients' metadata, which nothing else has.
  They could be sealed into the ledger's history once they pass a budget. Lists, repeats of a quote and the rows under `op/paid/` would each need a way to go on without them.
