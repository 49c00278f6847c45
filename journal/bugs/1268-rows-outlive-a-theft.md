# 1268. Rows that a thief of a wallet's key wrote stay in force after its revocation

- State: fixed
- Class: A
- Takes: the theft of a wallet's key
- Found by: the attack on rows
- Tests: `TestWhatAThiefPlantedIsInDoubtAfterTheRemedy`, `TestAReloadThatRevokesAStolenKeySuspendsItsGrants`, `TestNoRowStopsOpenPayments`, `TestRowsFromBeforeATheftStayInDoubtThoughTheKeysAreLost`

**How it showed.** A bill that nobody had paid showed as paid. The thief could also open a closed bill, turn on a customer's automatic acceptance, leave kept orders that were sent at a later start, or leave a row that is not JSON, at which Open Payments panicked.

**Cause.** The rows' secret outlives every key, and a row did not say under which key it was written.

**The fix.** A theft begins an era of the rows, so all that is older is in doubt, as after a restore. The era's name is a secret of the key that follows the revoked one, so the thief cannot have guessed it. The keyring has it too, for a wallet that later loses its key file.
Grants, keys and open bills wait to be confirmed (but [not automatic acceptance](2486-a-thiefs-auto-accept-stands.md)), kept orders end unpaid, and even a complete bill shows `inDoubt`.
Open Payments ignores a row that is not of its kind, and two other readers of rows no longer panic.

The first idea was to go by the entry's list of revocations. But `relay keygen --replace` revokes keys too, so the mere loss of a machine would have suspended every grant. So only a revoked key that the node still held counted as stolen, which left [bug 2760](2760-a-replaced-key-is-no-theft.md).

**Cost.** Those confirmations after `relay keys change --stolen`, and once at the upgrade for a wallet that has ever had one. No format changed.

The rows that have no state of doubt are [bug 2658](2658-a-thiefs-records-are-believed.md).
