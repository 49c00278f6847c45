# 2795. Reconciling misses a hop that lies behind a page of stragglers on a lagging ledger

- State: fixed
- Class: A
- Takes: a restore, another ledger whose time lags by over a minute, and a page of hops there that all settled long after their deadlines
- Found by: a review
- Tests: `TestAHopIsFoundBehindAPageOfStragglersOnALaggingLedger`

**How it showed.** It remained of [2411](2411-reconciling-misses-hops.md). The connector was unpaid with no break, and the key could pay again, against promise 11. It was not shown on separate processes.

**Cause.** A pass ended at a page on which no hop's settlement or deadline was in the lost window. That was a guess, since neither shows when such a hop truly settled.

**The fix.** A ledger takes no deadline that is over three hours beyond its own time. So a pass now ends only at a hop that settled three hours before the window, whatever the lag.
The ledger leaves the hops that cannot matter out of its pages, so those hours are not sent. It needs no more of its archive than before, since its floor waits for deadlines.

**A wrong guess.** A wallet that checks its customers' payments for arrival also stops by its own ledger's time, so we changed that too. But no test could show the need: a ledger that lags so far refuses a first hop, as `too_much_time`. The change was taken back.

**Not chosen.** A hop's deadline, plus the time for which it was held, bounds when it truly settled, and would end a pass far sooner. But that fails if the ledger's time stood still meanwhile, which is one way that a lag begins.

**Cost.** At a restore each ledger reads up to three more hours of each connector's hops, once, at 2,048 a page, while the restored one is shut. That was not timed.
