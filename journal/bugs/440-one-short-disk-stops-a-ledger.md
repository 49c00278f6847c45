# 440. One replica's short disk stops the whole ledger's payments

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestALedgerTakesNewWorkWhileAMajorityIsUpAndHasSpace`

**How it showed.** The fix of [bug 350](350-full-disk-strands-money.md) brought this. Another program filled the disk of one replica of three, or left it 50 MB of 1 GB. For 40 s every order got the error `disk_full`, and that replica ran on. Killing it brought the ledger back.

**Promises broken.** A ledger serves while a minority has failed, and a full disk stops a replica with the error.

**Cause.** The leader went by the fullest replica that was up. With no new work, no write of that replica ever failed.

**The fix.** The leader goes by the best level that a majority of the replicas has, among those that have answered it in the last 1.5 s. Its own disk counts as any other.
Replicas that fill together are protected as before. So are the last two of three, if either is short, since the ledger cannot lose another.

**What it costs.** A minority that is short uses up its floor, and stops when a write fails. If it was the leader, that costs a failover. No format changed.

**The tests.** Four of the test's nine cases fail without the fix. The others hold the ledger to refusing when a majority with space is lacking.
On real processes, with a follower's disk full, the leader's full, and the leader's nearly full, every order was paid. The full replicas exited with "no space left on device".
The outside check that had also shown it, `lab/check/ordeal.py --seed 13102 --rate 20 --seconds 60 --only full`, now passes.
