# 394. A batch takes an order from an account that the wallet only watches, and nothing more is ever heard of it

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABatchRefusesAnOrderFromAnAccountThatTheWalletOnlyWatches`

**How it showed.** An account was opened with the wallet as its watcher. A single order from it was refused as `not_authorized`. The same order in a batch was taken, and had no event.

**Cause.** A batch's caller waits only for events, so the wallet first checks that the ledger could save an outcome for the account. It did that by reading the balance, which a watcher may do too.

**The fix.** The ledger's answer says whether the caller only watches the account, and the batch then refuses the order as `not_authorized`.

**What it costs.** `Balance` has a new field, `watched`. A ledger of an earlier release never sets it, so the bug stays until the ledger is upgraded and the wallet restarted. The wallet still takes payments *to* such an account, as before.

**The tests.** The test failed without the fix, and passes with it.
