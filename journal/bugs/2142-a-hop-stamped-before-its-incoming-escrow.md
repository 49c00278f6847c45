# 2142. On a starved machine, a hop without consents was stamped 54 ms before its incoming escrow

- State: fixed
- Class: B
- Takes: a machine that is far short of CPU
- Found by: the outside check
- Tests: `TestNoRecordIsDatedBeforeItWasAskedFor`

**How it showed.** `lab/check/run.py --seed 21402 --seconds 30` at bd774245, on two shared cores, breached `early_only_with_consent` once. It also failed because the checker stalled for 7 s. Both escrows executed, and nothing was lost on them. The run was not repeated.

**Cause.** An entry's time can precede the arrival of its commands. `Group.Time` writes the median of the replicas' reported clocks whenever the leader's is ahead of that by over `message` + 2 × `skew`, here 200 ms. A slow report looks just like that.
In a trial on virtual time, replicas 280 ms apart dated an escrow 280 ms before it was asked for. At 50 and 100 ms apart there was no lag.

The record fits. The hop is dated 10.386 s, and its incoming escrow 10.439 s. The checker's proxy, which carries every link, had been taking over 200 ms from 9.74 s to 10.42 s. The incoming escrow was seen at 10.535 s, and the hop at 11.075 s.
So we believe that only the date is wrong. The record has no reports of clocks, and so cannot prove it.

**The fix.** A command waits for an entry until the log's time has reached its arrival, or a majority has reported its clocks since it came. That wait existed already, but only after a pause of the leader. No entry is then dated before the time at which its commands were let in.
The test showed dates 280 ms early, with three replicas and with five. The outside check is unchanged. Its run was not repeated, so that the date alone was wrong there remains a belief.

**A wrong guess.** We first thought that the leader had to tell a slow line from its own clock being ahead, which reports alone cannot show. It need not: in either case a report that was made after the arrival is late enough.

**Cost.** While reports are slower than the ledger publishes, or its leader's clock is that far ahead, a command waits one more round trip and up to 100 ms. Within the bounds nothing changes.
