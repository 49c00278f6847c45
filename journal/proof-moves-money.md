# After a restore, proof moves money, and all else is listed

**Problem.** Of 31 open bugs that lost money or answered wrongly, 20 needed a ledger that had gone back, and patching them one by one had stopped shortening the list. The code guessed at what was lost.
The plainest guess was a timer. A universal escrow in a backup is frozen, and was refunded 10 s after its ledger opened. A proof that came later paid it after all ([2415](bugs/2415-a-final-answer-changes.md)). A hop that was lost altogether, with its signature, was refunded on the other ledgers and nobody was told ([2684](bugs/2684-a-spare-signature-is-lost-too.md)).

**Decision.** Keep all the healing that rests on a proof, and remove the inferences. What no proof decides is one new kind of break, `in_doubt`, which the operator ends. A frozen escrow stays held until then.

| Option | What it ends | What it costs | |
|---|---|---|---|
| Delete all reconciling | One of the 20 | 3,365 lines go, and promise 11 with them. An operator would have thousands of breaks for each lost minute. | Reasoned |
| Delete the spare signatures, or the traces of prices | None | 515 and 246 lines go, and bugs 2773 and 2789 come back. | Reasoned |
| A witness outside the ledger, for every commit | The restore itself | It is a second layer of replication. Voters at three sites already lose nothing with one. | Reasoned |
| Refund when the payer has finished | 2415 | Two ledgers can wait for each other. The model's `WAIT_FOR_FROZEN` never ends. | Modelled |
| Ask the origin about each frozen escrow | 2415 | A silent origin locks a connector's money. An attempt let a cheat that underpays do the same. | Tried earlier |
| **List it, and let the operator end it** | 2415, and the silence of 2684 and 2991 | That money waits for an operator, whom the halt after a restore awaits already. | Built |

## The rule

- Once the ledger is open, each escrow that is still frozen is a break. It is not stored, but read from the escrow. So it ends with any thaw, execution or handing back, and is right after a second restore, with no code for either.
- No connector waits for a frozen hop. That breaks the cycle, since a ledger can now finish while it has one.
- The ledger refuses a refund while one of its connectors has neither finished nor been waived. It cannot see other ledgers, so waiting for those is the operator's part, and a refund counts as a waiver. The model's `OWN_LEDGER_ONLY` shows that the part is needed.
- A refund is a `Settle` of one break, by its ID. So it touches nothing that was not listed, and no key.
- A hop that is gone is listed by whoever has a record of the refund before it: the sender's wallet, or the connector that paid it.

A repeat of a `Settle` or a `Prove` moves nothing. A new leader has the same list, since all of it is in the book. A later restore takes a refund back with everything else, and the escrow is listed again.

This deleted the 10 s timer, a second timer of 5 s that gave the wallet its turn for payments within one ledger, and the connector's watch that kept a freeze from ending. Ten lines remain to replay older logs.

## What it costs, and what each part gains

These are the same seeds of `relay-lab sim --restore`, from 1001. The runs differ in detail, since other changes have moved their random choices.

| | The release before, 500 seeds | With the rule, 500 seeds | With the connectors' signatures too, 2,000 seeds |
|---|---|---|---|
| Restores | 661 | 671 | 2,686 |
| Hops put back with no operator | 2,637 | 2,611 | 10,606 |
| Other breaks | 43 | 55 | 188 |
| `in_doubt` | | 330 | 1,423 |
| Of those, paid from the suspense account, since a customer had been told `paid` | Not counted | 3 | 5 |

So the list is nearly all noise: about one entry for every two restores of some 20 orders, and under 1% real. Nothing that survives can tell the real ones from the rest, which is why one command dismisses them all, and the guide sends the operator to its own records first.

Each part was taken out by itself, to see what needs it.

| Without | What fails |
|---|---|
| The end of the lapse | The test of 2415. The audit of 200 seeds still passed with a refund as soon as the ledger had finished, so that bug is rare in random runs. |
| The origin's list | A receiver is listed nowhere on its own ledger if the ledger before is lost too. |
| The connector's list | Nothing is listed if the sender's ledger is lost too. |
| The connectors' signatures | A paid payment over two lost ledgers is in doubt, once both wallets are lost. |

## Wrong guesses

- **That the connector's list was enough.** It names the connector's own payout, and so reaches the receiver's operator only if the last connector's incoming hop survives. The origin knows the whole route, and already checked its deliveries.
- **That the break should be stored when the ledger opens.** Its ID would be that of the hop's `unpaid`, `blocked` or `undelivered` break, and one escrow can need both. A frozen one is named by its escrow's ID instead, and is kept under the hop's ID once it is closed, so the suspense account pays a hop only once.
- **That nothing else leaned on the timer.** Three things did.
  - A claim of a frozen escrow was answered `busy`, and repeated every 50 ms. With no lapse it never ended, and its connector stayed out of universal mode. It is now `expired` once the escrow can no longer thaw.
  - A connector left a lost key to the payer of its frozen incoming hop. When the earlier hops expired, one connector took its break back 0.2 s before the next had looked, and the ledger opened. The lapse had hidden that race. A connector whose payout is frozen now speaks for the key itself, if the hop before can expire. Two fixes that put this on its payee kept a ledger shut that had lost nothing, which the test of restoring an old release's backups caught.
  - Other ledgers' wallets were asked to check their deliveries at the lapse. They are now asked at the opening.
- **That a frozen hop needed no stub.** If the sender's backup is the earlier one, its ledger has no first hop to freeze. An independent trial found that the wallets' signatures then went unused ([3662](bugs/3662-a-later-backup-holds-the-only-hop.md)), and that a repeat paid a receiver whom the suspense account had paid ([3661](bugs/3661-a-repeat-pays-after-the-suspense-account.md)). Such a first hop is now listed too, and holds its key.
- **That the simulator would find the rest.** The first run on real processes found [3500](bugs/3500-an-order-never-ends-after-a-waiver.md), which is older than this rule.

## Not built

- **Paying on a connector's signature alone.** A signature has no date, so a connector and a receiver could have a refunded sender charged. The last ledger's word would date it, but the ledger would have to sign that for connectors too, in every round.
- **Syncing a signature before the answer `paid`.** [2991](bugs/2991-every-copy-of-a-signature-is-lost.md) has the reason. The receipt, which the operator can now present, costs a payment nothing.
- **Handing back a frozen escrow whose onward hop's refund is final.** It would shorten the list, but an earlier hop may have executed, and the refund would be a guess again.
