# 15. One flipped bit in the middle of a replica's log silently drops the confirmed transfers after it

- State: open
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestABitFlippedInTheLogLosesNothingInSilence`

**Seen at ccfae1d** (real processes): "twenty deposits of 5 were confirmed on top of 1000, and the balance is 1045", with one replica and with three; 1 of 1 runs failed; 5 s.

**How it shows.** A bit flips in a log record that has synced records after it. A lone replica serves without them, and logs no warning. So do three replicas, if the other good copy is down and the operator vouches for a disk that was never restored or replaced.

**Promise broken.** promises.md 8: it "catches up before it votes or answers, whether its disk is old, empty or corrupt". But promise 3 assumes that disks keep what they synced, and ledger.md admits that a lone replica cannot tell "a damaged log". Usually it can.

**Cause.** `read` (raftlog/disk.go) takes any bad checksum for a torn last write. Each record is synced before the next is written, so a good record after a bad one proves damage.

**A way to fix it.** Look for a later record of the same generation. Tried: the test passes. That trial misses a flip in a length, a checksum or the first record. It also stops a replica that has peers, which should refuse `--vouch` and copy. Damage to the last record still looks torn.
