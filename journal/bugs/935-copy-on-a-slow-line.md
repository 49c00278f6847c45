# 935. A replica on a line of under 1.4 Mbit/s never catches up after a restart

- State: open
- Class: D
- Takes: an ordinary fault, on a slow line between replicas
- Found by: a tester of the core
- Tests: `TestAReplicaCatchesUpOverASlowLine`

**How it shows.** One replica of three has a line of 1 Mbit/s to each of the others, and keeps up with them. It is stopped by SIGTERM for 300 payments, and comes back to an idle ledger.
It is not ready two minutes later, and its log says nothing of why. When a second replica then stops, so does the ledger. The last release does the same.

| kbit/s | Payments missed | Ready after |
|---|---|---|
| 1,000 | 100 | 2.7 s |
| 1,000 | 300 or 600 | not in 120 s |
| 1,300 | 600 | not in 120 s |
| 2,000 | 600 | 17 s |

**Promise broken.** Every node recovers by being started again (P38).

**Cause.** A part of a copy has up to 512 KB, and `tickCopies` in `replication/copy.go` gives it 3 s, whether or not bytes are arriving.
The replica then surveys again, drops the late answer by its nonce, and asks for the same part, with the same time.
