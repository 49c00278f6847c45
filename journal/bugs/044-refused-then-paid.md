# 44. An order that is refused because its account is not yet open is paid when it is sent again

- State: open
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestARefusalIsFinalThoughTheAccountIsOpenedLater`, `TestAnOrderRefusedForWantOfAnAccountStaysRefused`

**Seen at ccfae1d** (real processes): "the order was refused (unknown_account), and is now paid at a cost of 102"; 1 of 1 run of each, 0.2 s. The controls pass.

**How it shows.** An order comes before its sender's account is opened, and is answered `refused`. The account is opened and funded, and a repeat with the same key is `paid`. An application that has ordered afresh under a new key, as the guide says, pays twice if the old order is repeated.

**Promise broken.** promises.md 7: "a final answer (paid, refunded, refused) never changes".

**Cause.** A refusal is saved by voiding the slot. The ledger refuses the `Void` of an unknown account. `Sender.voided` (`slot.go`) then makes up a voided escrow in memory, and answers from that. The slot stays free.

**A way to fix it.** If the `Void` is refused and the slot is empty, answer with an error, and announce no final event. The first half was tried in a rough trial: both tests and the wallet's pass. An order in a batch has no waiter, so decide how its sender is told. Every other refusal of a `Void` takes the same path.
