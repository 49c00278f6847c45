# 70. One hostile ledger fills a committee's room, and payments that were accepted in time are aborted

- State: open
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneLedgersReplicasCannotHaveTimelySignaturesAborted`

**Seen at ccfae1d** (simulator): "of 500 acceptances that reached every notary in time, 435 were not executed", "the last verdict came 4.5s after the deadline"; 3 of 3 runs, 17 s; the control, with one replica, passes.

**How it shows.** All notaries are honest. A firm lists twelve replicas, which one after another ask about made-up payments. An honest wallet, with its ledger's credit, submits 500 acceptances once, 400 ms before their deadline. Most are dropped, and those payments are refunded. No money is lost.

**Promise broken.** promises.md 4: "execute if the signature reached every honest notary by the deadline". The threat model admits that many members can slow a committee, but not this. Its remedy, to admit "only firms that are known to be distinct", does not help, since a firm lists its own replicas.

**Cause.** `Observer.undecided` (`observer.go`) is shared by node name, and `mayAsk` sets no rate for a replica. Each takes half of what is left, so twelve leave others only the reserve of 64. `queueSubmission` (`check.go`) then drops a timely answer, and the payment lapses.

**A way to fix it.** Charge a ledger's replicas to one name. Tried in a rough trial: this test and the package's pass. A dozen firms could still do it, so also keep room for answers that have their ledger's credit. The publisher's queues and `limits` also go by node name.
