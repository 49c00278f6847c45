# Dating an acceptance by the other ledgers

**The problem.** A universal acceptance has no date. After a restore of the sender's ledger, the origin took one as proof that the payment had been made.
So a receiver could sign for a payment that had been refunded in the lost window, and any connector on its route could have the sender charged ([bug 1258](bugs/1258-lost-refund-undone-while-shut.md)).

**The decision.** The ledgers that have lost nothing date the acceptance. Before it puts back a universal first hop, the origin probes every later hop.
One must stand, and none may speak against it. Otherwise the hop is a break that holds its key, and only the operator can charge the sender.

| The rule that was considered | Expired on every hop | Never forwarded | The last hop is put back with the late signature | Honest, and the last ledger is lost too |
|---|---|---|---|---|
| Refuse if the last ledger shows a refund, as the bug's page proposed | refused | **charged** | **charged** | paid |
| Require the last hop to have executed | refused | refused | **charged** | **a break for every payment** |
| One later hop stands, in time, and none speaks against it | refused | refused | refused | paid |

The last row is tested, and the others are reasoned. The first also misses an escrow that the backup holds: the ledger executed a frozen one whatever the wallet said of it.

## Choices

**The wallet asks, and the ledger only takes its word.** A ledger has no links to other ledgers. The wallet can spend its customers' money anyway.

**A ledger says when it may have lost a hop.** A `Sighting` has `in_doubt`, so nobody infers a loss from an empty slot. A hop that settled after its expiry was put back, and dates nothing.

**No timer waits for a silent ledger.** A connector repeats its `Replay` after 2 s. On that repeat the origin lists the break and answers, so one dead ledger does not stop a connector's other payments from coming back.
The probes stay open, and mend the break if they confirm it. If the wallet restarts in between, the break stays for the operator.

**A payment in flight needs the same evidence** before it is held again, or the cheats would have it held and then claim it. At first a missing hop counted neither way there, since it may be yet to come.
A reviewer saw that the first connector could then lock one hop during the outage, for a payment that it had handed back. Now such a payment only holds its key, and is put back when its proof comes.

**The rule for proofs that come after the ledger has opened stays only for a key whose last slot is closed** (bug 1252), since its customer may have had a final answer in the new era.
We first kept all of it. Restore seed 134 then met a waived connector's payment whose key a repeat was holding: the repeat was refunded, and its order stayed pending until the operator spoke.
The operator's check was to see that the last hop had executed, and the wallet now does that.

## What no rule can tell apart

Take two runs in which the later hops stand. In one the first connector claims its incoming escrow, or is about to. In the other it lets that expire, or hands it back, and pays out of its own pocket.
They differ only on the sender's ledger, and the restore loses that difference. Whatever charges the sender in the first run charges it in the second, and to refuse both would leave every universal payment to the operator.

So a refund can still become a charge, but only for a payment that connectors have really paid or locked all the way, in time and as agreed, on the ledgers that are left. The sender then has a receipt, at the price that it ordered.
Such a sender was never told that the receiver is unpaid: [the guide](../docs/guides/application.md) says to ask before paying again, unless the answer is `deadline_passed`.
That answer rests on the last ledger's word, and the same word now keeps it from being undone, unless that ledger has lost the payment too.
