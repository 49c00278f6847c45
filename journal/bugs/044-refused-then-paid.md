# 44. An order that is refused because its account is not yet open is paid when it is sent again

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestARefusalIsFinalThoughTheAccountIsOpenedLater`, `TestAnOrderRefusedForWantOfAnAccountStaysRefused`, `TestABatchNamesAnOrderFromAnAccountThatIsNotOpen`

**Seen at ccfae1d** (real processes): "the order was refused (unknown_account), and is now paid at a cost of 102"; 1 of 1 run of each, 0.2 s. The controls pass.

**How it showed.** An order comes before its sender's account is opened, and is answered `refused`. The account is opened and funded, and a repeat with the same key is `paid`. An application that has ordered afresh under a new key, as the guide says, pays twice if the old order is repeated.

**Promise broken.** promises.md 7: "a final answer (paid, refunded, refused) never changes".

**Cause.** A refusal is saved by voiding the slot. The ledger refuses the `Void` of an unknown account. `Sender.voided` (`slot.go`) then makes up a voided escrow in memory, and answers from that. The slot stays free.

**The fix.** If the ledger refuses the `Void` and the slot is empty, nothing is saved, so the wallet gives no final answer. The call gets the error, such as `unknown_account`, and no event is announced.
An order in a batch has nobody waiting, so the wallet first reads any sender's account that it does not know, and names the order among those that were not taken.

**What it costs.** An order from an account that is not open is now an error, where it was a `refused` payment. A batch waits for one read of the ledger when it names an account for the first time.

**The tests.** The first two failed as above, and pass. The third covers a batch.
