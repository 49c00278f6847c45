# Sharing a wallet

**Problem.** A wallet served its customers in one line, and spent one standing with each ledger, connector and notary for all of
them. One customer with only its own token could delay the others by seconds, or have their payments refused, at no cost to itself.

**Decision.** Every bound in the wallet is now divided among accounts, and a caller pays for an API call before it is served.
[Sharing a wallet](../docs/wallet.md) lists the bounds. Three mechanisms carry the result, and the attack fails without any one of them.

The table is `TestOneCustomerCannotSlowTheOthers` on an 8-core VM, one run for each column. For 6 s of each attack, another customer makes
40 payments a second. A cell gives how many were paid within a second, and their median in ms. Bold cells miss the mark of 99%.

| The attacker sends | 774206f | New | No part of the window | No charge for calls | No look at the balance |
|---|---|---|---|---|---|
| Payments that it cannot afford | **166 of 240**, 416 | 239 of 240, 9 | all, 7 | all, 116 | **232 of 240**, 7 |
| Dust that is accepted, and unread streams | **109 of 240**, 774 | all, 11 | all, 12 | all, 184 | all, 7 |
| Dust with one deadline, through a connector | **151 of 240**, 465 | all, 31 | all, 9 | all, 162 | all, 8 |
| Orders to nobody | **222 of 240**, 456 | all, 12 | all, 28 | all, 114 | all, 7 |
| 6,000 orders a second, by the provider's token | not run here | all, 81 | **227 of 240**, 564 | all, 27 | all, 31 |
| Quotes, traces and statements | all, 165 | all, 109 | all, 79 | all, 45 | all, 11 |
| 500 connections | **1 of 199**, 3,825 | all, 98 | all, 58 | **1 of 238**, 4,912 | all, 19 |
| 500 connections with no token | **1 of 227**, 4,872 | all, 90 | all, 22 | **0 of 240**, 5,288 | all, 10 |

The medians are noisy: in two earlier runs of the new code, those of the last three rows were 6 to 10 ms. On 16 cores, 774206f passed
the provider's row, with a median of 99 ms.

`corridor` at 14 million an hour, for 20 s on the same VM, cost the wallets 0.198 and 0.201 ms of CPU a payment, against 0.201 at 774206f.

With the balance rule below in its final form, every bystander's payment was paid within a second, in two runs on 8 cores and one on 2.

`grief` at 2 million an hour is too much for that VM, and misses its marks there with either code. 774206f paid 81.2% of honest payments within
a second, and had 36 late refunds. The new code, with the other nodes' new defences too, paid 96.1% and had none. The mark is 98%.

## Choices

**A part of the window, and not a fair queue in front of it.** In overload the [gate](gate.md) lets the newest payment in first, so that
those which are paid are prompt. Most accounts have one payment waiting, so serving accounts in turn would be first come, first served,
and every payment would be late. We kept the stack, and take out of it the payments of an account that already has its part. Those wait in
lines, which take turns when the stack is empty. This was reasoned, and the other design was not built.

**A bound on open payments.** A committee aborts some 10,000 payments a second, and a connector carries some 90,000 for one wallet. Both
belong to all of a wallet's customers. So an account may have 8,448 open. The first 256 of each account are outside the shared room, because
a room in which each party may take half of what is left is used up by some fifteen parties that never give anything back.

**Calls wait, and are not refused.** A refusal that comes at once is the cheapest request to repeat. A caller in debt waits, and one that
is to be refused waits up to a second to hear so.

**The balance is read only sometimes.** A customer with no money could keep a connector's whole allowance for its wallet's proposals taken,
because the ledger sees the balance only after the connector has reserved. A read for every payment would close that, and add a round trip to each.
We read when the sender asks for over an eighth of what the connector has free, or has lately wasted a proposal.

## Wrong guesses

- We first read the balance only after a wasted proposal, and then also for large amounts through a connector that had told us its room. Each
  let the attacker's first batch through, and cost a bystander a payment: that is the 239 in the table. An unknown room now counts as none.
- A call that was waiting when the wallet stopped was answered `busy`. `TestPromisesHoldWhileWalletsFailUnderLoad` caught it. Such a call is now cut off.
- Bystanders first saw payments of 1.1 to 1.3 s under 500 connections. The attacker ran on the same kernel with unbounded send buffers. With those at
  64 KB the slowest was 112 ms. We take the cause to be the kernel's socket memory, and did not confirm it.

## Found by reading

Each has a test of the core, which fails with its fix taken out.

- One overdue verdict made the wallet refuse every incoming payment under that committee. It now refuses that sender, and a wallet only once two of its senders are overdue.
- A sender chose the list of ledgers in our submission to the notaries, and could make it too long. The list is now checked.
- One sender's complaint made everybody avoid a connector, though a connector may rightly serve a flood last. It now takes two senders.
- Webhooks and Open Payments listed every open offer at each new one, in the core's turn. They now follow changes.
- An inquiry that named one connector 256 times was answered 256 times.

`TestOneWalletCannotSlowAnothersCustomers` sends 100,000 made-up invitations, withdrawals and listings a second. It passes at 774206f too, so it guards
the bounds that a peer already had, and proves nothing new.

## The test's margins

The test once failed in CI. The one cause that we could reproduce was [bug 945](bugs/945-hanging-up-gets-unpaid-events.md), and not a lack of CPU.
The table gives the slowest of the bystanders' payments since that fix, in ms. The mark is 1,000, and no payment missed it.

| The attacker sends | 8 cores, 2 runs | 2 cores, 12 runs | Six at once on 8 cores, 24 runs | Two at once, and a busy loop on each of 8 cores, 6 runs |
|---|---|---|---|---|
| Payments that it cannot afford | 92 | 122 | 179 | 518 |
| Dust that is accepted, and unread streams | 27 | 290 | 291 | 287 |
| Dust with one deadline, through a connector | 84 | 191 | 163 | 379 |
| Orders to nobody | 39 | 120 | 129 | 219 |
| 6,000 orders a second, by the provider's token | 166 | 433 | 585 | 621 |
| Quotes, traces and statements | 84 | 304 | 374 | 454 |
| 500 connections | 128 | 307 | 365 | 511 |
| 500 connections with no token | 95 | 311 | 456 | 784 |

Dust with one deadline is a stronger attack when it is run alone, probably because its token is otherwise still in debt for the streams. The slowest payment then takes 250 to 350 ms
on 8 cores, and up to 470 ms beside the busy loops. With five at once it failed in 4 runs of 10, and in 9 of 10 at bd3c8e13. The delay comes as thousands are refunded together,
and the wallet's profile shows no one cause.

## Left

- Shares are by account. Whoever has hundreds of accounts at one wallet gets hundreds of shares.
- A letter is opened as its escrow is read from the ledger's stream, without being charged to anyone in the wallet. The ledger shares that stream.
- A customer with real money can still lock a connector's, as far as [rationing](liquidity.md) allows, and that narrows its wallet's corridor for the other customers.

## The bounds at 9f295ec1

Most are *rooms*, in which a party may hold no more than it leaves free. The first are for each sending account, whichever token ordered the payment.

| What is shared | One account gets | Beyond that |
|---|---|---|
| The admission window: the payments that the wallet lets move at once, which it [narrows under overload](../docs/wallet.md#overload). A payment leaves it when it is paid or has reached its receiver, and while it waits for a peer to come back. | As much as it leaves free, or an eighth if that is more, and at most 256 payments. If fewer than 32 accounts have filled it, any other may have one payment beyond it. | Its orders wait in its own line, oldest first. One that still waits about 2 s before its deadline is refused as `busy`. |
| Orders that have yet to fill a slot | 4,096, out of 65,536 | `busy`, and nothing is recorded. |
| Payments under way | 256, and half of a further 16,384 | `busy`, and nothing is recorded. |
| Payments that wait for a peer to come back | 512 that are prompt, and as many that are not | They look again less often. Once 16,384 do that, its new orders to their ledgers get `busy`, and nothing is recorded. |
| Payments that [wait their turn](../docs/liquidity.md#waiting-ones-turn) at a connector | Half of 2,048 that are prompt, and as many that are not | They are refused at once. |
| Reads of the ledger | Half of 4,096 | `busy`. |
| Timers that fall due together | Its turn, among 256 in each round | They fire in later rounds. |

Each wallet that pays our customers has its own bounds, and one of its senders may have half of each: 256 receivers that are being
looked up, 256 bars that wait for the ledger, 16,384 withdrawn payments, and 1,000 withdrawals a second.
A withdrawn payment is remembered until its deadline, so a further quarter of that room is kept for senders that have fewer than 16.
All those wallets also share a room of 131,072 bars, with a reserve, so that they cannot use up the ledger's. A bar keeps its place until the ledger has lifted it.

**Open Payments** serves 256 requests at once, and one address may have half of them. Long answers that their callers have not yet read share 64 MB in the same way.
The pages of lists are read one at a time, and addresses take turns at that. Grants without consent, requests for consent and unpaid incoming payments share a room of 200,000 units.
Each takes a unit, and another for each kilobyte of its length. Each wallet's clients have a part of the room, and so do all strangers together. Within that, each
account or address has a part, so that one alone gets 50,000, and a further quarter is kept for those that have few. Offers to incoming payments are answered in their senders' turns.
A wallet fetches 400 keys and bills a second in all, which is less than another wallet allows it, and its callers' addresses take turns at that.

**Webhooks** have 32 places each for offers, for outcomes and for repeated outcomes. The payments from one ledger may take 16, and those from one sender 8.
The wallet keeps 4,096 new outcomes in hand, of which one sender may have half. Any others, and those that keep failing, stay in the ledger's history.
The wallet's rows say which stretches of that are owed, and an outage of any length is one stretch. Beyond a million stretches, some outcomes that were delivered are sent again.
