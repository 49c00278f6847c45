# 1566. A customer with two names of one key can have the leader read one's whole history for the other's empty page

- State: fixed
- Class: D
- Takes: a customer who may choose two accounts' names, about four billion hashes, and a payment in each block that is to be read
- Found by: a tester of the ledger's disk, by reading
- Tests: `TestAPageOfAnAccountWithAnothersKeyPauses`

**Cause.** As in [bug 1564](1564-chosen-name-reads-a-history.md): keys have 8 bytes, and a page is charged for its blocks only once it has read them.

**The fix.** A page ends once it has read 16 blocks in vain, with a later cursor and perhaps no record. Its reader is charged for those before its next turn.
