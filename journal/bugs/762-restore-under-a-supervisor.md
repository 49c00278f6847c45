# 762. A lone replica that its supervisor restarts during a restore serves from genesis

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestALoneReplicaWhoseStoreWasMovedAwayDoesNotStartFromGenesis`

**How it showed.** A lone replica refused to start, so a supervisor with the policy of `deploy/relay@.service` started it again every 500 ms. The operator followed "Restore a ledger from a backup".
`relay admin stop` found nothing running. Once the store was moved away, the next start began from genesis, and was ready with the first balances. It showed in 5 runs of 5, with a loop in place of systemd. The last release does the same.

**Promises broken.** P14, P42 and P67.

**Cause.** A lone replica took a missing folder for a first start, and the guide copied the backup into place file by file.

**The fix.** A lone replica leaves a file, `begun`, beside its store, and from then on refuses to start without the store. The guide prepares the backup under another name and renames it. It also says to stop a supervised node through its supervisor.

**What it costs.** One empty file, which earlier releases ignore. To begin a lone ledger afresh, remove its whole data folder. A lone replica that has lost that whole folder still cannot tell.

**The test.** It starts from genesis without the fix.

**What a tester of the fix found.** A store that is moved in the few milliseconds between this check and its opening is still made afresh: 6 of 738 moves that were aimed at a start. That takes an operator who skips the guide's step of stopping the supervisor.
