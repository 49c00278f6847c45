# A connector's desk

**The problem.** A connector changed a price by editing a file, had to stop to take its profit, and forgot what it had earned at each start.

**The decision.** The desk stores nothing. A fed price lives in memory until it expires, the limits are in the file, and trades are read from the ledgers when they are asked for. So a payment costs nothing more, and there is no state for a takeover, a lost disk or a restore to get wrong.

These options were weighed on paper. Only the chosen ones were built.

| What | Option | Why, or why not |
|---|---|---|
| Fed prices | Rows on the connector's home ledger | A price must change even while that ledger is down, so the row can lag, and a takeover would bring an old price back. |
| | **Memory, and shut until fed** | The feed's next call opens the pair again. |
| The band | About the last price | A faulty feed walks out of a band of 20% in two calls. |
| | **About the rate in the file** | It needs no memory, and only a person moves it. |
| Limits | By API, in rows | Every connector would wait at its start for one ledger, and the feed's token could lift them. |
| | **In the file** | A reload changes them. The price is that both nodes' files must be kept alike. |
| Trades | A log of the connector's own | It would have to be reconciled with the ledgers, which is this work again. |
| | The margin in each payout's note | It costs every payment bytes, and goes when the ledger drops its evidence. |
| | **The ledgers' histories, joined by the onward slot's key** | It needs no note, but for the rare payout whose other half is missing. |

**Profit needs a rate that no ledger has.** A day's two directions give one, and otherwise the caller must. We show no profit where there is neither. The status page's margin still counts from the start, at the listed prices.

**The admin token does not move money.** Monitoring holds it, and before the desk it could at worst stop the node.

**A feed nearly broke reconciling.** After a restore a connector judges a lost payout by its last 256 price lists, which a feed replaces in half a minute. Lists that differ only in fed prices are now merged by the minute, at their lowest, which covers four hours.
A connector that has restarted knows only the prices since, so if those are higher the difference is a break, as it was for a price in the file.

**What is left.** A report reads backward from the present, with proofs that it does not need, and keeps no sums of closed days. `largest` is not in the listing, so a wallet learns it by a refusal.

## An independent trial

The desk ran through [the remittance's trial](remittance.md#an-independent-trial), with takeovers, lost disks, restores and a horizon. Every paid payment across it was one trade, and every repeated transfer moved once.
Over 103,000 trades, the CSV took 2.4 s and the profit 1.8 s. With 110,000, nearly all in the archive, the CSV took 5.4 s. With the volumes away, both were refused as `archived`.

It found that [a new standby lacked the desk's token](bugs/1800-standby-lacks-desk-token.md), that [a takeover fails a few orders](bugs/1803-takeover-forgets-prices.md), and that [a quote ignores `largest`](bugs/1804-quote-beyond-largest.md). No run reached the floor or the ceiling.
