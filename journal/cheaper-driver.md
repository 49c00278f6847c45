# A cheaper driver, and plain requests

**The problem.** The driver shares the machine with the nodes, and cost 0.13 to 0.46 ms a payment. To stay under a sixth of 32 cores at 200 million an hour, it may cost 0.09 ms. It must record and check all that it did.

**The decision.** Keep gzip and SHA-256 out of the run, write the commonest lines without reflection, and post without `http.Transport`. The history's lines are the same, and a test compares them with `encoding/json`.

`meridian` on 32 cores at cfbf211d, seed 1464, one run each:

| Million an hour | Seconds | Requests | Result | Driver, ms | Nodes, ms | Wallets, ms | Export and audit, s |
|---|---|---|---|---|---|---|---|
| 36 | 12 | batches | passed | 0.163 | 2.30 | 0.42 | 4.5 and 3.0 |
| 48 | 12 | batches | passed | 0.123 | 1.77 | 0.34 | 5.6 and 3.8 |
| 60 | 16 | batches | passed | 0.104 | 1.47 | 0.29 | 9.4 and 5.8 |
| 48 | 12 | plain | passed | 0.167 | 1.79 | 0.46 | 5.6 and 3.8 |
| 36 and 60 | 12 and 16 | plain | collapsed | 0.63 | | | |

The driver took 1.6 to 1.7 cores at all three rates, so much of its cost is for waking up. **It has not been seen under 0.09 ms on `meridian`,** which no run has yet taken to 200 million.
On `corridor` at 14 million, on four cores that could not keep up, it cost 0.079 ms.

## Choices

- **Logs are spooled with S2, and gzipped after the run.** That work is in `export_s`, and not in the driver's CPU. To leave them as plain text would take 19 KB a payment, and zstd would change the format.
- **A file is many gzip members,** each with its length in its header. Any gzip reader takes them, and ours unzips one file on all cores.
- **An order is made when its batch leaves.** A goroutine for each wallet used to wake for every row. Its latency still runs from the row's own time.
- **Orders and answers are posted on the goroutine that asks.** With plain requests on `corridor` at 8 million an hour, that took the driver from 0.33 to 0.20 ms.

## Wrong guesses

- We first wrote lines with a faster JSON library. It does not know `omitzero`, so it wrote zero hashes that the history had left out, and no test noticed.
- Plain requests could open 8,192 connections to each of 40 wallets. In both collapsed runs the driver spent a fifth of its time dialling, and could not read `/proc`. Under `ulimit -n 500` it shows the same readings, and logs "too many open files".
  Orders had then left no connection for acceptances. Each queue now has a share of the limit. That mends the small case, and **the runs on 32 cores were not repeated,** so the ratio of the plain top rate to the batched one is not established.

## Ten million payments

This was not run. The audit holds about 2 KB for each payment of `corridor`, as it did. By the last batched row, `meridian` would leave 38 GB of history, and take some 6 minutes to export and 4 to audit.
The spool needs disk of its own until then.

A plain request costs a wallet about 50 µs in `net/http`, of which half is the kernel's and a quarter our handlers'.
