# 101. After a wallet's api URL is changed and reloaded, its Open Payments goes on using the old URL

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestAReloadGivesOpenPaymentsTheWalletsNewURL`

**How it showed.** A provider changed its `api` and reloaded. The wallet went on making URLs, and checking signatures, under the old one until it was restarted.

**Cause.** `Open` copied the URL once.

**The fix.** The URL is taken from each new directory (`Server.setNetwork`).

**What it costs.** Nothing new. Grants name the old URL, so they stop working at the reload, as they did at the restart. The guide says so.

**The tests.** The test, with real processes, failed without the fix and passes with it.
