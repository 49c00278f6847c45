# 5070. An overloaded wallet stops paying, and uses up its orders' keys

- State: fixed
- Class: D
- Takes: twice the orders that a wallet can carry, with party data and short deadlines, and as a rule a restart
- Found by: an independent trial (G7)
- Tests: `TestABacklogOfLateOrdersIsRefusedWithItsKeysFree`, `TestOneSendersLateOrdersKeepOutOnlyItsOwn`, `TestAnOverloadedWalletStillPaysAfterARestart`

**How it showed.** One wallet was ordered 7,000 payments a second, each with 2 KB of party data and 3 s to run. It was down for 4 s. From then on it paid nothing for as long as the demand lasted, and ended each order for good as `too_little_time`. The trial also saw this with no restart.

**Cause.** An order that was already late passed the door, gave its credit back, read the ledger's time, and voided its slot with the whole order as the note. That costs nearly as much as a payment, and the wallet did 3,900 a second. No line formed, so the door saw no overload. The callers' backlog grew, and every order was late when it was read.

**The fix.** The wallet counts the orders that have run out of time and have yet to end. While 256 senders have some, or an order's own sender has 1,000, a new order with under 2 s left is refused as `busy`, with no read or write. The backlog drains at that pace, until orders come with time to spare, and the door then does its usual work.
The bound is on those under way, and not on a rate, so it suits a wallet of any speed. It counts senders, so that one customer's stale orders cannot shut out another's short deadlines.

| One run each, on six cores | Paid a second before the restart | From 20 to 40 s | Ended as `too_little_time` |
|---|---|---|---|
| Before | 2,760 | 0 | 212,562 |
| After | 2,610 | 2,900 | Not counted |

**What we turned down.** This page had proposed to keep the credit until the void is saved. By our reading no line would form even so: a late order that finds no credit is at its last chance, and is voided at once without one.

**Cost.** A batch of expired orders from over 256 senders has the rest refused as `busy`, and not as `too_little_time`. The repeat of an old order can get `busy` then too. A customer with 256 accounts can have others' orders refused, if those have under 2 s to run.
