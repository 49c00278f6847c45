# 611. Running `relay directory pin` again drops firms that have left, so their old receipts no longer verify

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestPinningAgainKeepsWhatOldReceiptsNeed`

**How it showed.** It was found by reading. The guide says to run the command again for a new notary. It refused the name of a notary that had left, and without that name it dropped the notary in silence. It also dropped the wallets that had left.

**Cause.** The file was written from the present directory alone.

**The fix.** The command keeps the wallets that have left, and takes a named notary that has left from the old file. A notary that is not named is still dropped, since it may have been expelled for cheating, but with a warning that gives its identity.

**What it costs.** To cease to believe a wallet that has left, edit the file. A file that cannot be read is no longer written over.

**The tests.** The test runs the real command, and fails without the fix.
