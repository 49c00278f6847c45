# A simulator, and what it found

**The problem.** The bugs that lose money need two or three faults within milliseconds of one step of a payment. Real
processes seldom meet such a moment, and cannot show one twice.

**How much to keep real.** I expected Pebble and Ed25519 to be too slow, and Pebble's goroutines to spoil the replay, and
planned a memory store and a cache of verifications. Neither was built. The first profile did show 200 ms a seed, 40% of it
in verifying, but that was a notary's bug (3d52d46). With it fixed a seed took 55 ms of CPU, Pebble's opening 12% of it.
1,000 seeds played twice gave the same digests. So the product has no seam for the simulator. CometBFT is modelled: it has
its own clocks and goroutines.

**What it found**, each now a story. The first was in 7 of the first 1,921 seeds; the second in 5 of 12,000.

| Bug | Cost | Found by | Fixed in |
|---|---|---|---|
| A connector that paid itself, on two of its own pairs in a row, never forwarded. | A stalled payment | seeds | 846c082 |
| A replica lost power, came back and led. A client that only listened on the old link waited for keep-alive. | A connector's money, within the bounds | seeds | a5b61f2 |
| A stream that lost its leader before it was live began again from the present, and missed a settlement. | A connector's money; a payment that never ended | seeds | 18f4c64 |
| A receiver forgot its word not to sign, and was paid by both attempts. | A cheat's money; an order delivered twice | seeds | bd017b5 |
| A refunded escrow's route was forgotten, so a garbled letter framed its reader. | An honest connector penalized | reading | 46be35b |
| A receiver that agreed for a missing account framed the last connector. | The same | reading | 77c1312 |
| A repeated order was called pending after it had been called final. | A wrong answer | a trace | 34bc966 |
| An idle connector judged a proposal before letting old promises lapse. | A needless refusal | a story | a7b71cf |

The third hid from 30,000 seeds whose faults came at random times. It showed within 1,100 once half the faults waited for a
node to take a step. Seeds also met two bugs that had just been fixed, 12d63a7 and 3d52d46.

I guessed that a flat failover bound of 1.5 s would lose money when commits take longer than that, since a new leader must
commit before it serves. 8,000 rough seeds with commits of 1.5 and 3 s lost none, so seeds publish what a real network does.

**Two things stay as they are.** A connector can still pay a forgetful receiver out of its own pocket after handing back its
own escrow; that is a gift. And a sender cannot tell a ledger beyond its bounds from a connector that stalls, so it may
penalize an honest one for a few seconds.

**The long run.** Seeds 1 to 100,000 on 32c677d took 15 minutes on a busy machine, with 1.4 million escrows and 465,000 kills. One
failed. In seed 50043 a connector lost a universal payment while a ledger was down beyond its bounds, which is allowed, and did not
report it, which is not: it read one page of its history at start, and the page was short. It now reads on, and that seed passes.
Two earlier runs, on a21814e and 6a6f9f9, passed 50,000 and 3,435 seeds before they were stopped. The final code, f8818a4, passed 30,000.

**Planted bugs.** `lab/sim/bugs/check` caught all 25, on b071803 and a21814e. Seeds run from 1, so the number is how
many it took.

| Bug | Seed | Broken promise |
|---|---:|---|
| `amount-unchecked` | 5 | a receiver signs only for its money |
| `atomic-expiry` | 75 | an atomic payment has one outcome |
| `certificate-of-f` | 2 | an atomic payment has one outcome |
| `checkpoint-keeps-settled` | 13 | what is committed stays |
| `claim-unverified` | 19 | money moves only on the receiver's signature |
| `confirm-before-sync` | 135 | what is committed stays |
| `gap-without-commits` | 770 | an honest connector loses nothing |
| `hand-back-before-void` | 13175 | an honest connector loses nothing |
| `key-forgotten` | 1 | what is committed stays |
| `late-signature` | 4 | a late signature aborts |
| `log-never-synced` | 13 | what is committed stays |
| `no-claim-after-restart` | 136 | a loss is reported |
| `price-unchecked` | 56 | a connector pays only when paid |
| `read-without-barrier` | 1598 | a read is never stale |
| `refusal-from-memory` | 1 | an answer is final |
| `requests-not-repeated` | 1 | every payment ends |
| `resume-from-present` | 5826 | a loss is reported |
| `retry-unchecked` | 262 | an order is paid once |
| `route-forgotten` | 540 | only a cheat is blamed |
| `silent-link` | 2169 | an honest connector loses nothing |
| `standby-idle` | 261 | an honest connector loses nothing |
| `trust-unchecked` | 2 | money is locked only under trusted notaries |
| `verdict-forgotten` | 29 | an atomic payment has one outcome |
| `verdict-of-f` | 39 | a timely signature executes |
| `vote-before-catching-up` | 6 | every replica catches up |

The slice in `go test` is 120 seeds, which is too few for 10 of these. Run thousands after any change to a core.

**A wrong guess: that 20,000 seeds would always do.** Any change to a core deals the seeds afresh. `hand-back-before-void` took 6,050
on 220fa75, and on af09751 20,000 missed it; `read-without-barrier` took 15,395. Each now has a story (`rare.txt`) that breaks the
same promise, and the check tries the stories after 1,500 seeds. On 1f42111, which itself passes those seeds, they caught 20 bugs
and the stories the other five.
