# 3421. The console hides a connector that is down, a lost quorum and an account that it has opened

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACommitteeIsStillShownWhileNoMemberIsReady`

**How it showed, and why.** Each of these also has a test in the browser.

| What it showed | Cause | The fix |
|---|---|---|
| A corridor had "0 connectors" while its connector was down. | A connector's ledgers came only from its present prices and status. | They also come from its file, and from the payments that it was seen to carry. |
| The header dropped "without a quorum" while restarted notaries were not ready. | Only a notary that was down counted as absent, and a committee that no member reported was forgotten. | One that is not ready counts too. A committee is kept while none of its members is ready. |
| Opening "gita, ivy" when gita existed reported only the failure. | The message listed only what was left as it was. | It names what was done too. |
