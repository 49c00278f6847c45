# The attack on eras and reconciling

**The question.** Can a restore lose or strand money, pay a key twice or give a wrong answer? Can a member gain by lying while a ledger reconciles, or stop a sound one?
A tester who wrote none of the code read it for weak points, and tried each in the simulator or on real processes.

**The answer.** Eras and heads held, though they were mostly only read. Reconciling held for honest, solvent members under every crash that was tried, and gave way in 19 places beyond that. Seventeen are fixed, and two are open.

| Bug | What went wrong | It took | Shown on | State |
|---|---|---|---|---|
| 1240 | A payer put its hop back for 1, and its payee lost the rest with no break | a cheat | simulator | fixed |
| 1241 | A paid key was called refused, or paid again | a lost deposit | simulator | fixed |
| 1242 | A break of 1 was settled for 50,000 | a cheat | simulator | fixed |
| 1243 | Escrows that expired on an old disk were never put back | a slow witness | simulator | fixed |
| 1244 | A receipt did not verify | a routine change of key | simulator | fixed |
| 1245 | No payment came back | a wallet's lost keys | simulator; the fix on processes | fixed |
| 1246 | A grant's limit was spent twice, and a bill paid twice | a prompt confirmation | processes | fixed |
| 1247 | A repeat counted twice against a grant | a repeat | processes | fixed |
| 1248 | The ledger opened without a connector, and a key paid twice | an old `directory.json` | processes | fixed |
| 1249 | A payout was lost with no break | a connector's lost keys | simulator | fixed |
| 1250 | A late hop was lost again for good | three restores | simulator | fixed |
| 1251 | The last connector keeps a payout, with no break | a cheat | simulator | fixed |
| 1252 | A refund after the restore was undone | two cheats | simulator | fixed |
| 1253 | A payment was called refunded, and then paid its receiver | a lost deposit | simulator | fixed |
| 1254 | A break stayed listed after it was paid | a backup of format 3 | processes | fixed |
| 1255 | `settle --all` pays a break that is made up | a cheat | simulator | fixed |
| 1256 | A charged outgoing payment was said not to exist | a read | whole nodes in one process | fixed |
| 1257 | A key pays twice if no stub can be read | a payment from before the upgrade, or lost keys | both | fixed, but for [1259](bugs/1259-no-stub-and-no-break.md) |
| 1258 | A refund in the lost window is undone | two cheats | simulator | **open** |

Each has [a page](bugs/README.md), and a test.

## What the finds have in common

- **"The same payment" was judged by its terms,** which do not have a hop's amount or payee (1240, 1242).
- **The gate was for the whole ledger, and only until it opened.** A key stays in doubt for as long as its hop cannot be put back (1241, 1245, 1253), and so does whatever counts it (1246). 1257 is the case in which nothing names the key.
- **The fire takes more than the ledger's log.** It takes deposits, key files, and what a node had heard of the directory. The seeds had rich customers, fixed keys and one directory, so 200 of them saw none of this.
- **A universal acceptance has no date,** so it shows that a payment may be made, and not that it was (1252, 1258).

## What held

| Tried | Where | Result |
|---|---|---|
| One backup restored twice, and each order of two ledgers, 0.3 to 100 s apart, in both modes, backed up before and while the escrow was held: 180 cases | simulator | Paid once on every hop, with no break |
| A restored replica, the sender's wallet or a connector loses power at seven moments of reconciling: 70 cases | simulator | The same |
| 500 new seeds of `RunRestore`, from 50,001, and the first 350 again after the fix of 1252 | simulator | None failed |
| `TestLedgersReconcileUnderLoad`, with six more kills of replicas, the wallet and connectors in the first two seconds of each of its six rounds | processes, once | 6,545 of 6,545 orders paid once, with no break |
| `relay ledger restore` killed 20 times, from 0 to 190 ms in, and then run whole | processes | It restored, with the right window |
| Both ends restored twice from the same backups; then webhooks that were owed, a stream kept open throughout, a new stream, history, statements and receipts | processes | Each had every payment, under its first ID |
| A grant's limit and a bill, with the wallet's and the connector's disks lost too | processes | Right, once 1246 and 1247 were fixed |
| A routine or a stolen key at a connector or at the receiver's wallet | simulator | Paid once, but for 1244 |
| A backup that 701b10d5 wrote, restored after the upgrade, for each of three ledgers | processes, once | Payments made since the upgrade came back. Earlier ones did on the middle and the receiver's ledger, and not on the sender's (1254, 1257) |

A statement dates a reinstated payment by when it was put back, and not by when it was made.

## Read, and not tried

- **Stopping a sound ledger.** No way was found. A head must be signed by a replica's current key, and each era's window covers the heads that it loses.
- **A connector can keep reconciling from finishing,** by listing and taking back breaks, or by never saying that it has finished. The ledger is open meanwhile. Breaks can be listed at any time after a restore.
- **A reinstated escrow is dated at the start of the window,** so if both its ledgers are restored, a payer can have the connector's best price of the whole window.
- **A cheating first connector can have a refunded attempt held again,** and race the later one that was paid. It would gain only its fee, and the suspense account would pay the receiver's second copy.
- **Early locks and retried attempts** were left to the seeds, which have both. No cheat was tried with them.

## Wrong guesses

- `Short` looked like a way to hide a large payment behind a small break. The ledger bounds it by the amount.
- Payments within one ledger looked as if they might pass the gate, as transfers. They are escrows, and wait.
- Two restores in a row looked like the likeliest way to a split. It took three, and a hop that waited for minutes.
