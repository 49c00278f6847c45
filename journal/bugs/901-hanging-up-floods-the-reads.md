# 901. Strangers who flood one account and hang up have every token without consent refused

- State: fixed
- Class: E
- Takes: a flood from many addresses
- Found by: a tester of the fixes
- Tests: `TestCallersWhoHangUpKeepTheirSourcesShare`

**How it showed.** The ledger is 150 ms away each way. Twenty addresses ask for account 0's keys some 10,000 times a second, and hang up. A shop at account 2 got 429 for 13 of 42 requests.
Earlier builds could be hurt only at the account aimed at.

**Cause.** A request gives up its place when its caller hangs up, but its read of the ledger goes on. So a few addresses can fill an account's share of the wallet's reads.
Since the fix of [bug 827](827-paused-twin-honours-ended-token.md), each use of a token without consent draws on the share of the wallet's anchor, here account 0.

**An attempt that failed.** We let each Open Payments request run to its end, or for its four seconds, whether or not its caller stayed (`context.WithoutCancel` in `serve`).
On real processes the shop then got 429 for none of 30 requests, against 10 of 36. But `TestStrangersCannotSpendAWalletsAllowanceAtAnother`, with the race detector and half a core, failed three runs of three, and none of three without the change.
With three idle cores it passed. Probably the strangers' fetches, no longer cut short, filled this wallet's share of requests at the other wallet. That hurts tokens with consent too, so we left the change out.

**Other ways, not tried.** The wallet's own reads could have a share of their own, and checks that come together could share a read. It would take both, since anybody can get a token and flood with that.

**The test** shows the cause alone: one source that keeps hanging up has 512 reads under way, where its share of requests is 128.

**The fix.** A token is checked against the rows, with one shared check of the term, so it draws on no account's reads. An account that is known to exist is not read again, and a request that does read one keeps its place until the answer comes. The flood was not run again on real processes. See [Open Payments on rows](../open-payments-on-rows.md).
