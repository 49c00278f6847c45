# 3415. A line to the leader that is slow, within its bound, makes a wallet fail its health check

- State: fixed
- Class: D
- Takes: one slow replica
- Found by: an independent trial
- Tests: `TestReadinessFollowsTheLedgersBounds`

**How it showed.** With 230 ms each way to the leader, and a bound of 250 ms, `/readyz` took 1 to 1.5 s or said 503. The guide's HAProxy took the wallet out, though it still paid every order.

**Cause.** Each call of `/readyz` waited for the ledger, for a fixed 1.5 s. The same time decided whether a paired wallet ended its streams.

**The fix.** The time follows the ledger's published bounds. Calls share one probe, and while that is slow and within its time, the finding before it stands. So 22 of 23 checks passed in that trial, all but the first, which had nothing to go by.
`/readyz` is no longer in the rate limit of strangers, which a balancer shared with all who came through it.

**What it costs.** A node that is cut off from every peer stays in the balancer for about 3 s, where it was 1 s. It confirms nothing meanwhile. See [Behind a proxy](../proxies.md#readiness).
