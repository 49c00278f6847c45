# 1220. A connector hands back a paid universal payment while the next ledger reconciles, at that operator's cost

- State: fixed
- Class: E
- Takes: a restore of a middle ledger, and a universal payment whose deadline passes before it has reconciled
- Found by: the independent check
- Tests: `TestUniversalPaymentsThatArriveDuringAnOutageAreNotHandedBack`, `TestAnotherLedgersWalletCannotKeepARestoredOneShut`

**How it showed.** `lab/check/setbacks.py --seed 5 --seconds 1 --rate 30 --only restore:B+C:2`, on 30e95b5d. Four universal payments were locked 0.6 s before their middle ledger went down, and their receivers, on intact ledgers, were paid during the 2 s outage.
The middle ledger came back without their hops. While it was still shut, and 1.2 s after the deadline, each first connector handed the sender's escrow back. Those escrows had 22 s or more to live.
So the senders were refunded, the receivers kept the money, and the suspense account paid the last connectors. The report of breaks was right, and every connector was whole.

[The guide](../../docs/guides/reconciling.md#what-to-keep-in-mind) allows this "as after any outage beyond the bounds". But the proof was there to be replayed in time, and promise 11 says that a confirmed payment with a hop left is paid on every hop.

**Cause,** as far as it can be seen from outside: a connector that finds no outgoing escrow after the deadline takes that for final, though the ledger has yet to reconcile.

**The fix.** The hand-back came just after the ledger had opened, and was right by what the connector knew. The origin should have claimed by then, with the last connector's proof. But those replays all had one tag, so the wallet dropped all but the first, and nothing waited for them. They now have tags of their own, and the connector reports only after the answer, or 6 s of silence.
