# One version on the wire

**The problem.** Since 4ac16274 every fix had to work beside the release before it, because the links' version stayed at `relay/3`. Four bugs came from that alone: [2802](bugs/2802-a-signature-between-two-releases.md), 2812, 2814 and 2932.
Two had no fix, since the old half of the conversation cannot be changed. The fix of 2802 also reopened [2403](bugs/2403-paid-on-a-bare-signature.md) for any ledger that said it was old: an origin then believed a bare signature.

**The decision.** The links are `relay/4`, and all that only let two releases talk is deleted. The upgrade stops the network. A replica refuses its first start while a universal payment may be under way, and it alone does.

| An undrained stop leaves | Who must be able to go back | A rule of "no held escrows" | The rule chosen |
|---|---|---|---|
| Every hop held | All ledgers | All refuse | All refuse |
| The last hop executed, the first held | Both: the connector reads the signature on one, and claims on the other | **The last ledger upgrades and the first refuses, so the connector can never claim** | Both refuse |
| A busy route, whose first ledger holds nothing just then | None for safety, but the operator wants all or none | That ledger upgrades alone | All refuse |
| A replica that was down, and holds escrows that have long ended | Nobody | It refuses for ever, and cannot catch up from upgraded peers | It refuses until their expiry |

## What was deleted

`Leading.vouches`, the empty `Signed` that promised proofs, `Wallet.proving`, `soundOut`, `GivesNoPayouts`, the meaning of a zero `Time` in `standing`, and the build tag `format4.0`. Each link between wallets has one message fewer. Time was not measured.

Three things look like such code, and stay. `Unrecognized` lets a node of another maker add messages. The pledges inside a quote's payee, and the amount behind a trail's ID, were placed there for an older partner, but they are stored data now.

## The rule

A universal escrow is outstanding while it is held and has not expired. One that a connector paid, and that executed, is outstanding until 24 s after its expiry, which is the longest gap that the default lock allows on the longest route.
A first hop that executed in the last two minutes counts likewise, only so that a busy route's ledgers refuse together.

The check opens a copy of the folder, made of symbolic links but for the log and the open files. So a refusal changes no byte, and `relay check` can run beside the old release. That matters more than the refusal does: by the time a start refuses, the network is already down.
Beside a replica of f2ee2c13 that carried `corridor` at 4 million an hour, on four shared cores, 155 checks took 0.2 to 1.0 s each, and none failed. Its folder grew to 50 MB. Larger ones were not measured.
The mark `format-4.3` says that the check is over. The old release takes it for a format that it cannot convert.

## Options

| Option | Why not |
|---|---|
| Refuse only for held escrows | The second row above. The refusal itself would cause the loss. |
| Drain with `draining` and `relay admin drained` | That waits for held atomic payments too, for up to an hour with no new payment of either mode. `atomic_only` was already there, and keeps atomic payments going. |
| Have connectors and wallets refuse too | Their disks have no record of escrows, and to ask the old ledgers would need the code that was just deleted. Their folders keep their format instead, so they can go back. |
| Use the ledger's revision as the mark | A replica that is away holds the revision back. A ledger would then take universal payments at 4.2, and refuse its next restart. |
| Let an upgraded ledger go back until its payouts have expired | Every change of this release would have to be written in both forms. |
| Presume a payout claimed once the ledger has run a gap longer | It would shorten the wait to 24 s. But a connector that was down for longer can still claim a hop with a far expiry, and would lose it. |
| No flag | A network in which one ledger has gone ahead could go neither way. |

**The cost** is the wait after the last universal payment: its deadline, the gaps, and 24 s. A payment with a deadline of an hour makes it an hour. Atomic payments go on meanwhile.

## What the tests found

`lab/upgrade` builds f2ee2c13 and runs it under load, at 10 orders a second in each mode. It upgrades one network by the steps, one without draining, and one by halves, and then compares every order's answer with the balances.

- The third row of the table was not foreseen. A test expected every replica to refuse under load, and one of the first ledger's said `ok`. It was right, but it would have left that ledger unable to go back with the rest.
- The first fixture of f2ee2c13 had no ledger's archive, since the stop came before a segment had been moved. The writer now waits for that, and a test checks it.
- At first a start excused any error that `files.Damaged` accepts, so that a corrupt replica could still copy its peers. That is nearly every error. The copier did not know format 3, its error was excused, and both fixtures of that format were upgraded with escrows held. Now only a corrupt store or log is excused.
