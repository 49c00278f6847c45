# 6052. A wrong `--vouch` loses confirmed transfers

- State: open
- Class: A
- Takes: one old disk, one replica that is down, and the operator's word for that disk
- Found by: a review (K5)
- Tests: `TestAWrongVouchLosesNoConfirmedTransfer`

**How it shows.** In the test two replicas of three confirm a transfer. One of them is then down, as is the wallet, and the other starts on an older copy of its disk. The operator vouches for the two that are up, and they serve the balance from before the transfer.
The ledger stops once a member that saw the transfer returns. [Some outages](2422-a-sound-majority-waits.md) end only with a vouch, so an operator cannot always avoid giving one.

**Cause.** A disk cannot show that it is old, and the operator's word is taken in place of a proof.

**What to try.** Ask outside witnesses how far the log had gone, in place of the operator, as for [bug 2412](2412-a-ledger-that-went-back-serves-on.md).
