# 3060. Accounts that each have over 256 payments under way get `busy` well before their 8,400

- State: open
- Class: E
- Family: griefers
- Takes: two accounts of one wallet with thousands of payments open
- Found by: an independent trial
- Tests: `TestHeavyAccountsDoNotNarrowEachOther`

**How it shows.** Thirty accounts were refused at 23,563 open payments in all, or 785 each. Two get 5,717 each. The API's document promised one account some 8,400, and that others are not affected.
The refused orders' keys stay free. The brief's 50,000 in flight are not at stake: one wallet took and settled that many from 250 accounts, and 150 are enough for its gate.

**Cause.** Beyond its first 256, an account may have half of what the others leave of 16,384 places. That is meant, and the documents left it out. They now say it, which is no fix.

**What was tried.** A room of 49,152, with one account still held to 8,448. These are single runs on four shared cores, with four notaries and connectors' limits off. Nobody answered the offers, and all had one deadline.

| Room | Accounts | Taken, of 50,000 | Last refund, after the deadline | Another customer's payment, just after it |
|---|---|---|---|---|
| 16,384 | 30 | 23,563 | 3.0 s | 0.22 s |
| 49,152 | 30 | All | 6.3 s | 0.16 s |
| 16,384 | 250 | All | 7.3 s | 0.46 s |

We did not keep it. It turns refusals into late refunds, and 160 accounts could then fill the 90,000 places that a connector has for their wallet, where it takes 288. It also only moves the bug, from two accounts to six.

**Why the promise cannot hold for any number.** Eleven accounts with 8,448 each are more than those 90,000. Either the heavy ones are refused sooner, or a customer with one payment is.

**With credits that follow the beat.** Nothing has changed, since this is a bound against hostile accounts.

**At the last check.** It is not closed. Its test failed again, with 5,717 for each of two accounts.
