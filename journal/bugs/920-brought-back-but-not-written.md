# 920. A restarted connector logs no loss of a payment that a later backup had brought back

- State: open
- Class: B
- Takes: an operator's act, three times, and a restart
- Found by: a tester of the fix of bug 906
- Tests: `TestARestartedConnectorReportsTheLossOfWhatABackupHadBroughtBack`

**How it shows.** The incoming ledger is restored from before six payments, and then from after them. The connector logs six losses, and then that they are none. It is restarted, and the ledger is restored from before them again.
On real processes its accounts were 60 down and it logged no loss, in each mode. Without the first two restores it logs six, and so it does without the restart.
The last release logs none either, though it never withdrew the first six.

**Promise broken.** P49.

**Cause.** The first restore strikes the payment from its page of takings. `askAfterLost` in `connector/unpaid.go` receives it again, but its debt is still marked as `written`, so no page has it.

**Ways to fix it.** Clear that mark there. The page may not have been struck yet, so the payment could then be on two.
