# 5070. An overloaded wallet stops paying, and uses up its orders' keys

- State: open
- Class: D
- Takes: twice the orders that a wallet can carry, with party data and short deadlines, and as a rule a restart
- Found by: an independent trial (G7)
- Tests: `TestAnOverloadedWalletStillPaysAfterARestart`

**How it shows.** One wallet is ordered 7,000 payments a second, each with 2 KB of party data and 3 s to run. It is down for 4 s. From then on it pays nothing for as long as the demand lasts. It ends orders for good as `too_little_time`, where `busy` would leave their keys free. The trial also saw this with no restart.

On four busy cores the trial's script showed it both in release 4.3 and in the present code. In each, none was paid from 25 to 40 s, and some 58,200 ended in that way. The test failed there too, with none of 119,000 paid. An earlier run of the script, which paid 6,900 a second before the restart, did not show it.

**Cause,** by reading. An order that is already late still passes the door. It gives its credit back in `byBothClocks`, and then voids its slot with the whole order as the note. That write costs nearly as much as a payment, and holds no credit.
So no line forms, and the door sees no overload. The callers' backlog grows faster than the wallet works it off, and every order is late when it is read.

**The fix to try.** Keep the credit until the void is saved, so that a line forms and the door refuses orders unread. We have not tried it.

**What to do meanwhile.** Have callers drop the orders whose deadlines have passed, or pause them until the wallet has caught up.
