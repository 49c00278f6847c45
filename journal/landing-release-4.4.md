# Landing the refused work, and three rounds of trials

**Problem.** CI had refused three of four submissions, each for a test that fails only now and then. All the work since 9966010b was outside the project, and nobody outside had tried it. Independent trials of 9966010b had meanwhile found 51 more faults, twelve of which lose money or data.

**Decision.** We landed that work whole, as release 4.4, with the fixes of the gravest finds. Each family of fixes then went to somebody who had not written it.

**Result.** Every trial found new bugs, and six of seven trials of fixes found one that a fix had caused. So the number of open bugs is a floor.

| Trial | Finds | Caused by a fix |
|---|---|---|
| The core at its limits | 7500 to 7503 | |
| A record against every promise, and the gateway | 7401 to 7410. The record had 197,255 orders and 728 faults, and no breach. | |
| Backups, stores and the upgrade | 7310 to 7315, 7350 | |
| The treasury's fixes | 7061 to 7066 | 7061, 7063, 7064 |
| The leader's, the origin's and the notaries' | 7011 to 7013 | 7013, which is open |
| Those of restores and stores | 7112, 7113, 7115, 7131, 7134, 7136 | 7112, 7113, 7131 |
| Those of the gateway and of providers' rules | 7421, 7423 to 7426 | 7421, 7423 |
| Those of a ledger's intake | 7511 to 7513 | 7512 |
| The second fixes of restores and leaders | 7700 to 7703 | |
| The second fixes of the treasury and of rules | 7720 to 7722 | 7721, and 7722, which is open |

No trial has followed the fixes of 7511 to 7513, 7700, 7721 or 7306.

## The refused work

It came back as files, with no history, so it is one commit. It had been written while format 4.3 could still change, and so needed [a format and a version of its own](bugs/7350-two-releases-link-and-misread-each-other.md).
Of the scripts of the 51 finds it had mended few: the lone notary's bad bit (G18), the listing of an honest notary as missing (part of G12), the reload's race (part of G32) and the lead that went round uneven disks (part of G10). Several others passed on it for no known reason, on a busy machine. Two of those, G7 and G11, were later shown to fail still, so a script that passes alone proves nothing.

## The tests that failed now and then

| Test | Whose fault | Page |
|---|---|---|
| A payment is found by its ID | The product's | 5270 |
| Payments go on beside a hostile member | The test's | 7300 |
| A reload gives Open Payments its URL | The product's | 4620 |
| `setbacks.py`, a restore of two ledgers | **Untraced.** It passed 74 runs of 74. | 6140 |
| Webhooks after a theft | The product's | 5320 |
| A reload and a lease | The test's | 7301 |
| Ledgers reconcile under load | The kit's | 7302 |
| Every disk is torn at once | **Traced, and not mended.** It passes on one core, and not on half of one. CI gives it two. | 7000 |
| A cheating carrier | The test's | 7303 |
| The console's search, new | The product's | 7304 |
| A treasurer's life, new | The test's, after a fix | 7069 |
| A bill that perishes, new | The test's | 7305 |
| A wiped notary with an old file, new | The product's | 7306 |

A soak of the changed tests ran for eight minutes on twelve cores, beside a run of CI, and we ended it with 36 long tests unfinished. It found 7305. Its one other failure was the live upgrade waiting for its fixed ports, which another copy of itself held.
That was a mistake in our method: the soak starved two of CI's outside checks, which then said that they could not judge (2203, 6140). Give a soak cores of its own.
A second soak, of the packages that run on real time, had 30 cores for about five minutes and made some 3,300 runs. It found 7306. Six other tests died in one instant with no output, just as the shell that had started the soak ended. We take those for the processes that it had stopped at that moment, but did not show it.

Two fixes that each passed the model of reconciling failed it together ([7160](bugs/7160-paid-past-an-expired-hop-turns-refunded.md)). Run the models after a merge, and not only on each branch.

## What the fixes cost

Each pair ran by turns on a quiet VM of 32 cores, on three new seeds, with default settings. Every run passed, with no breach. The last few fixes came after these runs, and no fix was timed alone.

| At 60 million an hour, for 20 s | The refused work | With most fixes |
|---|---|---|
| `meridian`: CPU a payment, ms | 0.94†, 0.79, 0.81 | 0.89, 0.81, 0.79 |
| `meridian`: p50, ms | 258†, 223, 228 | 249, 245, 242 |
| `meridian`: p99, ms | 472†, 330, 346 | 369, 357, 360 |
| `universal`: CPU a payment, ms | 1.27, 1.30, 1.31 | 1.30, 1.32, 1.32 |
| `universal`: p99, ms | 348, 291, 302 | 308, 340, 304 |

† The host took 13% of that run's time.

So CPU is level, and `meridian`'s median is some 18 ms longer. We did not trace that. A batch now answers only once its acceptances have left (5030), which is the likely part.

| At 50 million an hour, for 15 s | 9966010b | With nearly all fixes |
|---|---|---|
| `meridian`: CPU a payment, ms | 0.84, 0.80, 0.81 | 0.82, 0.83, 0.80 |
| `meridian`: p50, ms | 390, 383, 383 | 240, 240, 237 |
| `meridian`: p99, ms | 610, 600, 595 | 352, 351, 349 |
| `universal`: CPU a payment, ms | 1.53, 1.53, 1.53 | 1.51, 1.54, 1.53 |
| `universal`: p99, ms | 267, 264, 253 | 268, 256, 278 |

After the last fixes of the money paths, `chaos` and `universal` each passed on one more seed. `meridian` had no breach there, but missed its marks on a host that took 29% of its time, as did 9966010b beside it.
The top rate was not measured. In `lab/cost`, a ledger now allocates 103,749 bytes for an atomic payment, within 0.3% of the most that its budget allows.

## Leads that have no page

These were read or seen once, and nobody has reproduced them.

- A report of the book, the desk or the console that is cut short may look whole over HTTP/1.0.
- A second restore soon after a dismissal put the dismissed hop back, in two runs. The payment was made once.
- A dismissed return may be made again under another key. The cause `frozen` can hide another cause of a break.
- A repeated `Watch` with an old cursor may have a leader look up records again.
- A replica with 400 ms of lag put its ledger out for 4 to 6 s, in two trials.
- After a restore, a stream showed six ended payments as `offered` again, in one run.
- A provider's search for a refunded payment within one ledger lists only the sender's end.
- A lone notary whose whole store is gone says that it is ready, and gives no verdict.
- After a change of the wallet's key, a waiting order may drop the party data that its core gave.
- While its restored ledger is shut, a wallet repeats some 35,000 refused commands a second. One busy ledger took 101 s to open.
- A script that speaks the links' protocol passes falsely against a program of another version, since its handshake fails.
