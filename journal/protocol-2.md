# Designing protocol 2

> This page was written before the work, and its figures are sums. Steps 1 to 8 of [its order of work](#the-order-of-work) have since been built, and [docs/protocol.md](../docs/protocol.md) describes them.
> Steps 9 and 10 have not, and are in [docs/planned.md](../docs/planned.md). [Where the building departed from the design](#where-the-building-departed-from-it) links the measurements.

**Problem.** On `world`, which puts Meridian on four continents, a payment takes nearly twice the time that distance and commits need, because the protocol makes
its round trips one after another. Mending that changes the formats. So do a horizon, keys that change, standbys, party data and a ledger on the EVM. Nobody runs
version 1 yet, so this is the last time that the formats can change freely, and we designed them once for all of these.

**Decision.** Hops lock at once under connectors' signed consents, votes go straight to the ledgers, proposals are
optional, and routes and committees are chosen by delay. By the sum of the delays, that comes within 1% of the floor. **Nothing on this page is a measurement** unless it says so.

| The critical path on `world`, in ms, for seeds 1, 2 and 3 | p50 | p99 | Worst ratio to the floor |
|---|---|---|---|
| Version 1 | 1,010; 1,070; 1,005 | 1,785; 1,885; 1,695 | 2.18, 1.83 |
| Votes go straight to the ledgers | 865; 890; 820 | 1,595; 1,695; 1,510 | 1.82, 1.65 |
| … and no proposals | 740; 760; 695 | 1,420; 1,485; 1,340 | 1.55, 1.44 |
| … and the best committee for each route | 690; 715; 630 | 1,380; 1,455; 1,300 | 1.46, 1.41 |
| … and connectors chosen by delay too. This is the fallback, **hop by hop.** | 640; 620; 610 | 1,285; 1,320; 1,260 | 1.29, 1.28 |
| The same, with **the sender's hop first** | 570; 570; 570 | 1,175; 1,195; 1,175 | 1.16, 1.16 |
| The same, with **every hop at once** | 500; 495; 490 | 1,030; 1,040; 1,030 | 1.01, 1.01 |
| The floor that the generator prints | 495; 490; 490 | 1,030; 1,030; 1,030 | |
| The workload's marks | 668; 662; 662 | 1,337; 1,337; 1,337 | |

## Where the building departed from it

| The design expected | What was built, or found | Entry |
|---|---|---|
| Every hop at once comes within 1% of the floor. | It measured 1.07 times the floor at the median, and 1.10 to 1.12 at p99. The sums left out all work. | [Which hops lock when](parallel-locking.md) |
| Locking at once needs a key with a recent time. | An order with a near deadline of its own may lock at once too. | The same |
| An early escrow costs its origin nothing until its incoming one is overdue. | That let a hostile wallet keep a fifth of an account locked, so a refunded escrow is charged for all its unbacked time. | [Locking early, under consents](consents.md) |
| Every onward slot is named by the hash of the details. | Only those of terms with consents are. A universal claim must find its incoming escrow from the outgoing slot alone. | The same |
| A receiver's wallet gathers the consents again after a restart. | It leaves them with its ledger, in `Offered`, so that an offer does not depend on the connectors. | The same |
| `meridian`'s top rate rises, since fewer signatures are checked. | The first measurements of direct votes cost it capacity. [docs/performance.md](../docs/performance.md) has the present figures. | [Votes straight to the ledgers](direct-votes.md) |
| A route names the key that wrote its letters, and letter keys are of their own kind. | A reader tries the origin's granted keys, which are Ed25519. One key serves a node for links, signing and letters. | [Identities, and keys that change](identity.md) |
| A receipt carries a whole charter. | It carries the committee and its members' grants. | The same |
| Protobuf, with hand-written codecs if it is slow. | One list of fields drives all three encodings, and generates the schema. | [Protobuf from the same list of fields](formats.md) |

[Choosing by delay](choosing-by-delay.md) and [standing consent](standing-consent.md) have the rules that measurement added to those two parts.

## How the sums were made

A throwaway script took the generator's own network and 22,223 honest payments for each seed. It kept each payment on its cheapest ledgers, as the floor does. It put each connector at its real site,
and added the delays of the messages and commits on the longest path, consents included. It counted no time for work, batching or syncs, and no refusals. For version 1 it used the first seven
notaries, with the first as collector. That gives 1,010 and 1,785 ms on seed 1. An earlier real run gave 941 and 1,683, with a committee and perhaps a seed of its own, which is about 7% less.

| Other cases, in ms | p50 | p99 |
|---|---|---|
| Every hop at once, but with one committee for all | 520; 530; 530 | 1,095; 1,095; 1,095 |
| Every hop at once, but always the cheapest connectors | 505; 520; 505 | 1,045; 1,060; 1,030 |
| Every hop at once, after a round of proposals | 595; 600; 600 | 1,250; 1,250; 1,225 |
| The worst two notaries are dead, and wallets have moved to committees without them | 520; 530; 530 | 1,100; 1,100; 1,095 |
| The worst two are dead, and every verdict goes through the log of the one committee | 1,086; 1,089; 1,091 | 1,982; 2,004; 1,980 |
| Universal, version 1 | 900; 980; 850 | 1,890; 2,130; 1,720 |
| Universal, with no proposals | 760; 860; 720 | 1,730; 1,950; 1,550 |
| Universal, with connectors chosen by delay too | 680; 680; 680 | 1,490; 1,540; 1,400 |

Four things follow.

- **Only "every hop at once" can reach 1.1 times the floor.** "The sender's hop first" meets the marks with some 90 ms to spare. Hop by hop leaves 28 to 52 ms for all the work, which is too little to count on.
- **Speed is cheap.** With the default urgency, which would pay 1% to save a second, senders pay 0.005 to 0.017% more on average, and 0.034% at most hop by hop. Ten times that urgency gains at most 5 ms more at the median with parallel locking.
- **With dead notaries, moving matters more than a quick log.** Through the log, the p99 is 1.92 to 1.95 times the floor before any work, against a limit of 2. That row is rough: it assumes half a height's wait and two steps for each dead proposer.
  Moving needs more than 3f+1 trusted notaries, which `world` has. Only the set of regions matters to a committee's delay, and `world` has five such sets.
- **Universal mode** falls to between 0.69 and 0.80 of version 1's median, and to 0.84 to 0.88 without choosing by delay.

## What a payment will cost

`meridian`'s top rate must not fall, and by these counts it should rise. They are from six seconds of its real traffic at 30 million an hour: 4.4 hops, seven notaries, and
rounds of 30 ms, which is what batches reach under load today. A receiver's wallet then makes one batch for every 6.5 payments, and a connector signs once for every 16 consents.

| For each payment | Version 1 | Hop by hop | Every hop at once |
|---|---|---|---|
| Proposals and answers | 8.8 | 0 | 0 |
| Commands, replies and changed escrows | 26.4 | 26.4 | 28.4, with a read of the balance |
| `Lock` and `Consented` | 0 | 0 | 6.8 |
| `Submit` and `Progress` | 8 | 2.1 | 2.1 |
| Votes, leaves and verdicts | 0.4 | 2.8 | 2.8 |
| **Messages between firms** | **44** | **31** | **40** |
| Signatures made | 1.0 | 0.2 | 0.4 |
| Acceptances checked, by notaries and ledgers | 11.4 | 2.6 | 2.6 |
| Votes checked | 1.3 | 1.3 | 1.3 |
| Consents checked | 0 | 0 | 2.9 |
| **Signatures checked** | **12.7** | **3.9** | **6.8** |
| The same, if rounds were 10 ms | 15.1 | 8.7 | 14.7 |
| Commits at ledgers, each shared with others | 8.8 | 8.8 | 8.8 |
| Syncs at each notary, before it votes | one a round | one a round | one a round |
| Commits and syncs that a payment waits for, one after another | 6.4 | 6.4 | 3 |

At [about 25 µs a check](signature-in-a-verdict.md), hop by hop saves some 0.2 ms of the 2.7. In one machine room wallets choose hop by hop, since parallel locking would save them nothing.
What could go wrong is the number of times that a process wakes: a ledger now hears from seven members in each round instead of two. Closings add two hashes for each payment at each member.

## The options

**What a consent is.**

| Option | Cost for each payment | Why not |
|---|---|---|
| The preimage of a hash that the connector issued in advance | 27 hashes | Every wallet must hold a stock from every connector. To stop one hash serving two payments, the outgoing slot must be named by it, and the connector must wait for that escrow too before it reveals. |
| A MAC for each notary | 24 MACs made and checked | The receiver cannot check them, so a connector could have a timely acceptance aborted. |
| A signature for each consent | 27 checks, or 0.7 ms | A quarter of a payment's CPU. |
| **A signature on a Merkle root of consents** | 2.9 checks | Chosen. It needs no state, and under light load it is the row above, when CPU is plentiful. |

**Who makes the batch.** If members sign each wallet's batch separately, every ledger checks seven signatures for each batch that touches it, and the count rises to 19.7, above version 1's.
If each member makes its own tree of payments, the log must hold seven lists in place of one. So there are two levels: a wallet's batch, and a member's tree of the batches of one round. A vote with an empty
path is the first design, so both can be measured in one format. The wallet's signature on its batch is also the acceptance, which is where most of the saving comes from.

**A quicker path with f members dead.** Members could exchange observations and endorse on 2f+1 yeses, which takes one exchange where the log takes four or more. But f liars and one honest member can say no at the same time, and the log would abort.
Preventing that needs locks that survive forks and lost disks, which is a second consensus protocol beside [the one that was just repaired](forks.md). We kept the signing rule exactly as it is, and wallets move instead.

**Standing consent.** We first meant the receiver's wallet to sign a promise for each account, and connectors to keep a record of that wallet. That costs a round trip for each new receiver, and a hostile sender's wallet could stall a payment
and so ruin an honest receiver's record. A flag in the terms and a record for each *pair* of wallets need no signature, and frame nobody. A short deadline for such payments would be simpler still, but the deadline is the sender's.
The present limits already [keep long and brief deadlines apart](liquidity.md), which took `fresh-long` to 100%, so we expect a third kind to do the same for `fresh`. `fresh-wide` fills both kinds, hence the reserve.

**Proving an abort by absence.** A sorted tree with positions needs two paths and a second way to verify them. A tree of the *gaps* between executed IDs needs one path, and a contract checks it with the code that it already has.
Having ledgers acknowledge their verdicts does not work, since a committee cannot know which ledgers are waiting.

**The second signature.** Keccak would make each level of a path cheaper on the EVM, by a few hundred gas on our estimate, where settling costs some 26,000. It is not worth a second tree. The canonical encoding does change to fixed
widths, since it no longer has to be small, and a contract must compute it. Universal mode can cross the EVM because the kind of lock is in the terms, and so is the same on every hop.

**Delay.** If peers state their own delays, the liar wins. If a wallet uses only its own timings, it cannot see the distance from a far ledger to a notary. So each delay is reported by whoever waits for it, and checked against the wallet's
own clock. That does not quite make a lie worthless: a ledger that understates its commit wins each wallet's first few payments.

## The models

Six [Spin models](../lab/models/README.md) cover the new rules that protect money. Their 60 searches took about 25 s on two cores.

| Model | Against | States | Broken variants that fail |
|---|---|---|---|
| `consent` | a hostile wallet, connectors, receiver and notary; equal terms on two routes; one connector twice; a lost disk | 67,699 | 14 |
| `offer` | a hostile wallet, connectors and notary; a receiver's wallet that loses its disk | 1,638 | 6 |
| `closing` | a hostile receiver; a liar, or disks lost in turn; a ledger that is down until the committee has retired | 4,654; 5,758,869 | 14 |
| `orders` | an order repeated for ever; a wallet that loses its disk | 950; 756 | 8 |
| `claims` | a hostile receiver or connector; revocation; a short horizon | 800; 928 | 4 |
| `returns` | concurrent returns | 2,189 | 4 |

They do not join a closing to a log that forks. That rests on an argument: a `Close` is a *no* for every payment that its author has not observed, and a closing is a page.
`closing` with two lost disks first grew beyond 12 million states without finishing. It finishes now that members vote as soon as they may, and only those that lose disks say no.

## Wrong guesses

The search found one, when we let a member lag behind its log.

- **That a member is bound only by its own `Close`.** A member observed no, and the others closed without it. It then forgot the payment, observed yes, and completed a fast certificate with the votes that the others had cast before the abort.
  What the log has closed now binds every member (`ONLY_OWN_CLOSE_BINDS`).

The rest are ideas that failed on paper, while we wrote the rules and the models. Those with a name in capitals are kept as broken variants, and the search confirms that they fail.

- **That a connector can remember what it consented to.** It holds until the disk is lost (`BY_MEMORY`). The consent is now a function of the incoming escrow alone.
- **That the incoming escrow's ID and amount name it well enough.** A connector cannot tell from an ID which ledger it is on, so a `Lock` could promise dollars and the escrow bring as many shillings (`NAMES_NO_INCOMING_HOP`).
- **That a notary may still learn an acceptance from another member.** Today it may. But then one liar and one honest member execute with no consents (`COPY_A_YES`).
- **That a connector could free its money with a veto** (`VETO`). Its money stays locked to the deadline instead, which is why locking early is rationed.
- **That a bar need only keep an escrow out.** Now the escrow can be there while a consent is missing. A wallet that has declined and forgotten would offer it (`BAR_SKIPS_HELD`).
- **That "refused" is known from the sender's slot.** A wallet can send its `Lock`s and crash before its own `Prepare`, and a customer can replay an old key (`REFUSE_AFTER_RESTART`, `LOCK_FOR_OLD_KEYS`). So locking at once needs a key with a recent time.
- **That all acceptances can be signed in batches.** In universal mode one payment's path reveals its neighbour's acceptance (`BATCHED_ACCEPTANCES`).
- **That a stolen key should be refused everywhere.** Not in a claim (`REVOKED_KEYS_CANNOT_CLAIM`).
- **That a horizon matters only to atomic escrows.** A ledger could forget a universal acceptance before the connector has read it (`SHORT_HORIZON`).
- **That the onward slot should be named by the payment's ID,** so that a stranger's `Lock` cannot fill it first. That is circular, since the terms name the slots. The hash of the details serves instead.

## The order of work

Each step leaves a network that works, and passes the workloads and attacks. Nodes of one commit need only speak to each other until the formats are frozen.

| | Step | Done when |
|---|---|---|
| 1 | Move the laboratory out, make `protocol` public, and split the wallet and the notary's seat into parts. | The simulator's traces are unchanged. |
| 2 | Change the formats once: the canonical encoding, every structure of the design with its new fields empty, protobuf, `relay/2` and golden vectors. Acceptances are batches of one. Clients and the driver make UUIDv7 keys. Port `lab/check/` and the attacks. | `meridian` is within 5%. |
| 3 | Add identities, grants, entries and abilities, with one key for each use. Changing keys by command can wait. | The keeper cannot pass for a ledger. |
| 4 | Let receivers' wallets make the batches, and send votes to the ledgers. Remove the collector and the deputy. | The tests of forks and lost disks pass, and `meridian` has not slowed. |
| 5 | Add `Room`, make proposals optional, and let payments wait their turn. | A late no is never called `refused`. |
| 6 | Measure delays, choose connectors and committees by them, leave committees that lack a member, and derive timeouts. | `world` is near 1.3 times its floor, and universal mode meets its mark. |
| 7 | Add consents, with the sender's hop first, the mark on barred escrows, and the bucket. Then lock every hop at once. | `world` meets its marks, and each broken variant is a planted bug that the simulator catches. |
| 8 | Add standing consent and the reserve. | `fresh` and `fresh-wide` pass, and so do `grief` and `inflight`, unchanged. |
| 9 | Add closings, then archives, then forgetting, then retirement. Nothing is forgotten until archives verify. | A ledger that returns after the horizon settles everything. |
| 10 | Add second keys and payers' authority; then standbys; then fees, returns, firm quotes and party data. | These fill fields that step 2 made, and change no hashed structure. |

Steps 4, 5 and 3 do not depend on each other, and 8 needs only 5. Step 9 needs 4.

## To be settled by measurement

| Question | What we expect, and what would change it |
|---|---|
| Does a member sign once a round, or once a batch? | Once a round checks a fifth as many signatures. But its certificate has seven more paths, and is about 1.7 kB where the other is 0.6. |
| Which certificate does the sender's ledger keep? | Fast certificates on three replicas would take about 3 kB a payment, of a budget of 5. Replacing them with the page's takes about 1 kB, and more messages. |
| Every hop at once, or the sender's hop first? | The first is 70 to 80 ms quicker at the median. A hostile *wallet* can lock a quarter of an account for nothing under either, since a connector cannot see which plan is in use. Measure what a hostile *customer* can. |
| Should a wallet's first payments to a connector lock early? | We say yes, since members are admitted. If many hostile wallets fill the shared half, honest ones fall back to hop by hop, and the allowance should then be earned. |
| How sure must a wallet be of a yes? | A late no costs a bar, a verdict and a refund, which is about a whole payment's time. More than one in a hundred would spoil the p99. |
| How large are the reserve and the buckets? | The reserve must not refuse `inflight`'s honest slow payments when some receivers accept automatically. |
| How many committees should run? | Each makes batches smaller, and has a log of its own. One for all costs 20 to 40 ms at the median. |
| What if a party trusts only 3f+1 notaries, and one is dead? | Then the log is the only path, at nearly twice the floor. If that matters, the path on 2f+1 observations is the next design, and needs a new kind of seal. |
| Is protobuf within 5%? | If not, keep the schema and write the hot messages' codecs by hand. |
| Does the charge for excess delay catch liars without punishing the honest? | It is a rule of thumb, and has no model. Try it against a ledger that understates and a connector that answers pings from nearby. |
