# 617. After a restart, dust to one customer holds up every customer's list of offers

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestACustomersListWaitsOnlyForItsOwnEscrows`, `TestABalanceSaysWhetherItsOlderEscrowsHaveBeenSent`

**How it showed.** 155,736 offers waited for one customer. After a restart, another customer's list hung for 4 s, and a payment to it with a deadline of 2 s was refunded, in 3 runs of 3.

**Cause.** The fix of [bug 600](600-ready-wallet-omits-offers.md) had each list wait for every held escrow. The stream could not say that one account's had all come.

**The fix.** The ledger counts a stream's older backlog by payee, and an account's `Balance` names the stream once none of it is left. A customer's list asks for that, and then waits only for its own offers' records and consents. It is still never incomplete.

**What it costs.** `Balance` has one more field. Earlier releases ignore it, and with an earlier ledger the list waits as it did. A waiting list reads the balance every 50 ms. The list of all offers and `/readyz` still wait for everything. The commands used that list until [bug 690](690-commands-wait-for-all-offers.md).

**The tests.** They test the wallet's and the ledger's halves of the new mechanism. In the first case the list came within 0.4 s of the wallet's serving, and the payment was paid, in 3 runs of 3.
