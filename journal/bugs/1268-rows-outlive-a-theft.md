# 1268. Rows that a thief of a wallet's key wrote, deleted or put back are believed after its revocation

- State: open
- Class: A
- Takes: the theft of a wallet's key
- Found by: the attack on rows
- Tests: `TestNoRowThatAThiefWroteIsBelievedAfterTheRemedy`

**How it shows.** A bill that nobody has paid shows as paid. By reading, the thief can also open a closed bill, turn on a customer's automatic acceptance, leave kept orders that are sent at the next start, or leave a row that is not JSON, at which Open Payments panics.
It can move no more money so than it could directly, and must take a term to do it, which stops the real wallet.

**Cause.** The rows' secret outlives every key, and a row does not say under which key it was written.

**A way to fix it,** not tried. Treat a theft as an era of the rows. The keyring gets a random mark, sealed under the sound keys with the list of thefts that it covers, and a wallet that finds none for the present list makes a new one.
Each row carries the mark as it does the era, so all that is older is in doubt, and the thief cannot guess it.
