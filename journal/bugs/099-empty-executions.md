# 99. Eight members that ask for their own empty list of executions make a ledger sixty times slower for all

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestEmptyReadsOfExecutionsSlowNobodyElse`

**Seen at ccfae1d** (real processes): "to save a customer's order took 5ms under a flood of other reads, and 326ms under this one" (then 6 and 307 ms); 2 of 2 runs failed; 17 s.

**How it shows.** One member voids 50,000 slots, which stay in memory until the next checkpoint. Eight members then keep asking for `Executions` of accounts that have none. Saving an order takes over 300 ms instead of 5. Claims wait for the same rounds; no loss was shown.

**Promise broken.** ledger.md: "Whoever sends a lot slows only itself", and "A round is short".

**Cause.** The index of executions is only on disk. `Store.inMemory` (store/history.go) walks all recent history for each request. `leader.executions` charges only for what it returns, so `serveFirstReadings` does 256 such walks in a round, outside the readers' turns.

**A way to fix it.** Keep the recent executions by payer in memory too. Tried: 4 ms under the same flood, and internal/ledger's own tests pass. `History` of an account with few records makes the same uncharged walk, so index recent history by account in general.
