# A gateway for ISO 20022

**Problem.** Banks' payment hubs speak ISO 20022, and a bank had to write [our own contract](pooled-names.md) instead. A throw-away gateway with its state in memory had shown that the formats fit.
It had also shown that the same UETR with another debtor was paid twice, because keys are per sender, and that a hub which is silent on one payment in 20 failed 143 to 216 of the other 285.

**Decision.** `relay gateway` is the wallet's core and a client of its API, with its state in PostgreSQL. The first message with a UETR makes a row, and the wallet locks money only with that row's approval.
One gateway is active, by a lock in the database, and it treats the database as a backup each time that it takes the lock. [The guide](../docs/guides/gateway.md) has the rest.

| What keeps a UETR from paying twice, or a hub from a wrong answer | Another debtor | A takeover | A restored database | A restored ledger |
|---|---|---|---|---|
| The UETR as the order's key, alone | pays twice | holds | pays twice, with another debtor | holds |
| And a row for each UETR | holds | holds | pays twice; a pacs.028 calls a paid payment unknown | holds |
| **And catching up from the wallet** | holds | holds | holds | holds |

The table is by reasoning, and its last row is tested on real processes. The trial paid twice as the first row does. With the list of payments under way taken out of the finished gateway, one that was under way was called unknown.
With the reposting taken out, the test of a restored database never came to an end.

## The rules about money

**The gateway may reject by itself only what it has not approved.** The wallet asks its core before it locks anything, so a row that is rejected first can never be paid. That gives a safe answer while the wallet is down, and
for every error that is no outcome. Once a payment is approved, only the wallet's commit, its release or its final state ends it. The trial had to answer `PDNG` to every error, for ever.

**Every start is taken for a restore.** Nothing in a database shows that it has gone back. So a gateway that takes the lock first lists the wallet's payments under way, and then has the wallet post again all that has ended since the
database's cursor. On an ordinary restart that takes some 25 ms. Until then it takes commits and releases, since a wallet that is reconciling needs its core, but answers no message of the hub's and approves nothing.

| Option | Why not |
|---|---|
| Send every payment from one account, so that the ledger's slot alone decides | One account can have only 256 payments moving, some 280 a second. A plain receiver would not see the debtor, and freezes would not apply. |
| Replay the wallet's stream of events | It never says when it has reached the present. It also lacks the tags from which [marks](marks-in-the-core.md) are made, and the gateway would need its own copy of the wallet's translation into calls. |
| **`POST /v1/bank/reposts`** | It is 50 lines in the wallet, and any bank's core can use it after its own restore. |
| Rebuild an empty database without being asked | A mistyped name, or a pool that had another core, would have the hub told of every old payment under IDs that it has never seen. So that takes `--rebuild`. |

Two checks came out of reading the finished code. If the wallet does not pool one of the gateway's prefixes, it pays from such an account without asking, and the first rule is false. If the wallet's core is another gateway, with another database,
catching up succeeds and teaches nothing. One probe finds both: the gateway reads a made-up account through the wallet, and must see the look-up arrive.

**One active gateway, and not several.** The reference core lets any number share a database. Here that would need leases for orders and messages, and word from one process to another. With a session's advisory lock, a gateway that
has lost the lock has lost the only connection by which it could write. A round reads the rows that its inputs name, decides, and writes once, so all that has gathered shares a sync.

**The outbox is a field.** A payment's later message says all that its earlier one did, so each row holds at most one. That bounds the outbox by the open payments, and keeps an `RJCT` from overtaking its pacs.008.

`lab/life` cannot hold these rules: its customers order through the wallet's API, which a gateway refuses. Their model is a test in `clearing`, of 500 random orders of messages, calls and errors. `lab/hubs` has the real processes.

## Messages

**`encoding/xml`, read by path.** The only library to be had, `moov-io/iso20022` v0.2.1, parsed 15 of 16 valid Fedwire samples, called 14 of them invalid, and wrote none back validly.

**Party data is JSON, and is rebuilt from a table.** Another firm's data cannot be copied into a message, so 90 lines describe the elements that are passed on, and anything else is refused by name. A test makes random elements from the table, and has
`xmllint` hold them to the schemas. JSON was chosen over the trial's XML in a string since it has no closing tags, and a provider that screens sees names as they are.

**`pending`.** The trial's gateway held each request for 100 ms, hoping for the hub's answer. This one answers `pending` at once, and the wallet asks again after 15 ms, and then more slowly. So nothing waits in the gateway, and no other call waits behind an offer.
With a hub that is silent on 15 payments in 300, the other 285 are all paid.

## Speed

`BenchmarkAPairOfGateways` has one example hub pay the other at a steady rate for 20 s, over mutual TLS, with default settings, and audits both hubs' books. A payment's time runs from when it was due until the sending hub has `ACSC`.
Everything shared ten cores and one disk: two ledgers of one replica, four notaries, PostgreSQL with its syncs, the hubs and the driver. The machine's other cores were overloaded. No payment was rejected in any run.

| Offered each second | Median | 99th percentile | |
|---|---|---|---|
| 1,000 | 449 ms | 734 ms | |
| 1,000 | 468 ms | **3,230 ms** | Both gateways were being profiled. The cause of the stall was not found. |
| 1,000 | 347 ms | 587 ms | |
| 1,000 | 327 ms | 547 ms | The ledgers were in memory. |
| 1,000 | 316 ms | 507 ms | |
| 1,000 | 233 ms | 331 ms | |
| 2,000 | 2,913 ms | 3,956 ms | It settled 1,567 a second. |

The sending gateway spends 1.4 to 1.5 ms of CPU on a payment, and the receiving one 0.7 to 0.8 ms. A notary spends 0.04 ms. The sender's profile is flat: 22% in rounds, 20% in its three calls of the wallet, and 9% in reading XML.
Nothing was tuned, since the mark was met. Those three calls are a quote, the order and the wait. Orders could go in batches, and the commit could stand in for the wait.

The program is 5.5 MB larger. A start does 0.1 ms and 30 KB more of initialising, all in `pgx` and `encoding/xml`. An idle node of the demo has 7.7 to 7.8 MB of its own memory, and 7.8 to 8.0 MB without the gateway.

## What is left

- No hub but our own example has been tried, since none was found that runs here. AqBanking does read the statement.
- A gateway that becomes active answers its hub only once it has reached its wallet. Its cursor moves only with the pool, so an idle pool on a busy ledger makes that slow, and a first start reads the ledger's whole history.
- A restored ledger and a lost database at once were not tried.
- It has no name checks (acmt.023), takes one transaction in a message, and deletes no rows. The far hub's reason mostly arrives as MS03, since the network carries few.

## Wrong guesses

- **That an `XchgRate` is the rate that the hub wants.** One of Fedwire's samples has the rate of a conversion that was made before it. Beside an `InstdAmt` in another currency it is now only passed on.
- **That an IBAN's check digits should be checked.** The same sample's are wrong. Whether an account exists is for its own hub to say.
- **That a return can find its original by the UETR.** Any sender can copy one, and would then be sent the return. Two credits with one UETR need `OrgnlTxId`.
- **That a quote would refuse a return from beyond the horizon.** It reads the original only if the order names no receiver.
