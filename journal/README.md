# The journal

One page for each decision: the problem, what was tried, and what was measured. A page records how things were when it was
written; [docs/](../docs/architecture.md) says how they are. Designs that lost are in the commits that the pages name.

## Begin with these five

1. [Two modes, one escrow](two-modes.md) explains why ledgers are the only memory of a payment, which all the rest builds on.
2. [The restart rule](restart-rule.md) shows how a replica comes back safely with an old or empty disk.
3. [One verdict, even if the log forks](forks.md) tells how a payment once got both verdicts, and why notaries no longer trust their log.
4. [Reconciling](reconciling.md) replaces guesses about lost data with a restore that the other hops make good.
5. [Is it three times as fast?](three-times.md) · [Waiting for memory](waiting-for-memory.md) shows how speed is measured here, and what a redesign gained and missed.

## All pages

| On | |
|---|---|
| Payments | [Two modes, one escrow](two-modes.md) · [Timeouts in universal mode](timeouts.md) · [The longest lock](longest-lock.md) · [Choosing a route and a committee](notary-selection.md) · [Choosing by delay](choosing-by-delay.md) · [Load is not distance](load-is-not-distance.md) · [One encoding, on plain TLS](encoding-and-links.md) · [Refunds after a restart](refunds-after-a-restart.md) · [Calling a payment off](withdrawals.md) · [Sharing a wallet](sharing-a-wallet.md) · [What an order waits for](what-an-order-waits-for.md) · [A quote that can be paid](quotes-that-can-be-paid.md) · [No final refusal by one clock](two-clocks.md) |
| The protocol | [Designing protocol 2](protocol-2.md) · [Protocol 2, measured](protocol-2-runs.md) · [Which hops lock when](parallel-locking.md) · [Protobuf from the same list of fields](formats.md) · [One break, with nothing lost](one-break.md) · [One version on the wire](one-version.md) |
| Sharing a node | [Serving peers in turn](taking-turns.md) · [The flood workload](flood.md) · [What the defences cost](cost-of-fairness.md) |
| Ledgers | [The engine and its storage](ledger-engine.md) · [Segments](segments.md) · [Fewer bytes](bytes.md) · [Writing each byte once](write-once.md) · [A ledger that forgets](horizon.md) · [Archives in object storage](object-storage.md) · [A double payment that was two payments](a-false-double-payment.md) · [A trial of the ledger's disk](disk-trial.md) · [The restart rule](restart-rule.md) · [Replicas that come and go](membership.md) · [Ten million accounts](large-book.md) · [Partial cuts](partial-cuts.md) · [Eras](eras.md) · [Which heads may stop a ledger](which-heads-count.md) · [Reconciling](reconciling.md) · [In flight at a restore](in-flight-at-a-restore.md) · [Proof moves money](proof-moves-money.md) · [Dating an acceptance](dating-an-acceptance.md) · [Demoting a silent replica](demotion.md) · [Two processes of one connector or notary](twins.md) · [Binding a disk to its place](bound-disks.md) · [Copying by offset](copy-by-offset.md) · [A lone replica's clock](lone-clock.md) · [Fewer bytes again, and a ledger on a disk that is slow for a while](fewer-bytes-again.md) · [Registrars: notaries that remember a ledger for it](registrars.md) |
| Notaries | [Embedding CometBFT](notary-engine.md) · [Gathered votes](gathered-votes.md) · [A verdict at a quorum's pace](a-quorums-pace.md) · [What a payment costs the notaries](a-notarys-cost.md) · [The log under an adversary](adversary.md) · [One notary's share of the log](log-shares.md) · [The unanimous path](unanimous-path.md) · [Votes straight to the ledgers](direct-votes.md) · [Faulty notaries, far apart](faulty-notaries-far-apart.md) · [Verdicts take turns](verdict-turns.md) · [A fixed share for work that nobody vouches for](fixed-shares.md) · [One verdict, even if the log forks](forks.md) · [The signature inside a verdict](signature-in-a-verdict.md) · [Winding up a committee](winding-up.md) · [Closings, and retiring](closings.md) · [A notary works by the batch](notary-batches.md) · [Batches and briefs on trial](batches-and-briefs-on-trial.md) · [Closings that rest](closings-that-rest.md) |
| Connectors | [Rationing their money](liquidity.md) · [Lines of credit](lines-of-credit.md) · [Tolls](tolls.md) · [What a forward costs](what-a-forward-costs.md) · [The desk](desk.md) · [Locking early, under consents](consents.md) · [Standing consent and waiting one's turn](standing-consent.md) · [A letter that opens twice](letters.md) · [A claim behind dust](claims-under-dust.md) · [Reserving time for claims](reserved-claims.md) · [Stale and false prices](false-prices.md) · [A claim waits behind a bounded time](claims-on-a-line.md) · [A line that is shared, or collapses](slowest-line.md) · [What universal mode may lose](universal-exposure.md) · [Prices that are mistakes](price-checks.md) · [A treasury, and an operator's book](treasury.md) |
| Wallets | [A bank's own core](pooled-names.md) · [A gateway for ISO 20022](iso-20022.md) · [What a restored wallet asks that core](marks-in-the-core.md) · [Settling lost postings](settling-lost-postings.md) · [A provider's back office](back-office.md) · [An account's name is not its holder](account-holders.md) · [Holders are named](named-holders.md) · [A payroll's keys](payroll.md) · [A payroll that is not understood](payroll-understood.md) · [A trial of those three](business-trial.md) · [A remittance in one step](remittance.md) · [State as rows](rows.md) · [A theft is a restore of the rows](kinds-of-rows.md) · [Letters to a lost key](lost-letter-keys.md) · [Open Payments on rows](open-payments-on-rows.md) · [Limits after a restore](limits-after-a-restore.md) · [An order is saved when it is answered](saved-when-answered.md) · [Streams and webhooks](following-outcomes.md) · [Every interface but the payment](interfaces.md) · [Counterparties and the travel rule](compliance.md) · [Finding a payment](support.md) · [Why a sparse network's wallets are dear](a-sparse-wallet.md) · [Telling a receiver only once its signature is kept](keeping-a-signature.md) |
| Speed | [Toward twice the rate](toward-twice.md) · [Cheaper wallets](cheaper-wallets.md) · [The last tenth](last-tenth.md) · [The beat](the-beat.md) · [Extra entries](extra-entries.md) · [The first seconds of load](the-start.md) · [Where the time goes at full size](where-the-time-goes.md) · [Counting a payment's work](counting-work.md) · [Flat entries](flat-entries.md) · [Small events](small-events.md) · [A connector's stages](connector-stages.md) · [Sending](sending.md) · [Why overload collapsed](collapse.md) · [One model of overload](overload.md) · [Credits at the door](credits.md) · [Stalls and surges at the door](stalls-and-surges.md) · [Leaving a slow machine behind](laggards.md) · [What a network wastes above its capacity](above-capacity.md) · [When the notaries fall behind](notaries-behind.md) · [A siege that passed for a surge](siege-or-surge.md) · [Receiving](receiving.md) · [A cheaper driver](cheaper-driver.md) · [A table for each type](compiled-fields.md) · [Sleeping between rounds](pacing.md) · [One loop a node](one-loop.md) · [From 14 to 30 million an hour](speed.md) · [The gate](gate.md) · [50,000 in flight](in-flight.md) · [What grows with history](history.md) · [On many machines](many-machines.md) · [Peers that sleep](sleeping-peers.md) · [Separate machines](separate-machines.md) · [Recovering under load](recovery.md) · [On a starved machine](starvation.md) · [What protocol 2 costs `meridian`](cost-of-protocol-2.md) · [The figures of earlier versions](earlier-figures.md) · [Is it three times as fast?](three-times.md) · [The final figures](final-figures.md) · [Why a minute at the top rate stalled](stall.md) · [A busy node uses more than one core](belts.md) · [Keeping step, and the cost of a quiet network](keeping-step.md) · [Late, though the cores are idle](idle-cores.md) · [A ledger's part of a payment](ledger-path.md) · [The slowest payments on uneven machines](uneven-machines.md) · [Why a network stayed late after a stall](after-a-stall.md) · [A spell of slow syncs](slow-syncs.md) |
| Running it | [Standbys that take over](standbys.md) · [Where a waiting node watches](standbys-watch-their-own.md) · [A wallet that restarts as acceptances fall due](a-restart-and-its-deadlines.md) · [A lost site on Meridian](lost-site.md) · [Handshakes after a fault](a-fault-at-peak.md) · [Shorter locks](shorter-locks.md) · [Changing a running network](operations.md) · [Identities, and keys that change](identity.md) · [Open Payments on an old disk](open-payments.md) · [The console](console.md) · [Refusing by default](safe-defaults.md) · [Whether a node may stop](may-stop.md) · [Behind a proxy](proxies.md) · [What only watches a node](watching.md) · [A newcomer presents its own admission](newcomers.md) · [Full lines](full-lines.md) |
| Bugs | [Every known bug, fixed or open](bugs/README.md) · [Landing release 4.4, and its trials](landing-release-4.4.md) · [Promises that were narrowed](promises-narrowed.md) · [What an earlier release left, and three sites](earlier-releases.md) · [What the fixes cost](cost-of-the-fixes.md) · [The gaps that had no page](known-gaps.md) · [What became of the old record](old-record.md) · [What eras and rows cost](cost-of-eras-and-rows.md) · [Trials of the fixes since 4ac16274, and their cost](trials-of-the-fixes.md) · [Which promises have been tried](promises-tried.md) |
| Checking it | [The driver and the audit](bench-and-audit.md) · [Faults on real processes](faults.md) · [Faults as harsh as the real ones](harsher-faults.md) · [Model checking](model-checking.md) · [What relay assumes of its libraries](what-the-libraries-promise.md) · [The simulator](simulator.md) · [A provider's life](a-providers-life.md) · [The checks that had been loosened](loosened-checks.md) · [An independent check](independent-check.md) · [Checking the promises from outside](promises-checked.md) · [And after the data path was rewritten](checking-the-data-path.md) · [Reading it as an attacker](attack-review.md) · [The second attack review](second-attack-review.md) · [The third](third-attack-review.md) · [Full runs under faults](acceptance.md) · [The last fixes after the attacks](after-the-attacks.md) · [Tests that failed by chance](tests-that-failed-by-chance.md) · [Tests that were replaced](replaced-tests.md) · [A trial of the wallet and the loop](wallet-and-loop-trial.md) · [Three tiers of tests](test-tiers.md) · [The manual, read by a newcomer](reading-the-manual.md) · [The tree against its plan](the-tree.md) · [The last checks](last-checks.md) · [An independent check of release 4.3](the-last-independent-check.md) · [A trial of the beat](trial-of-the-beat.md) · [And of the kept log, the store and the gateway](trial-of-the-kept-log.md) · [The generator](generator.md) · Attacks on [eras](attack-on-eras.md), [rows](attack-on-rows.md), [demotion and claims](attack-on-demotion-and-claims.md), and [winding up](attack-on-winding-up.md) |
