# 1566. A customer with two names of one key can have the leader read one's whole history for the other's empty page

- State: open
- Class: D
- Takes: a customer who may choose two accounts' names, about four billion hashes, and a payment in each block that is to be read
- Found by: a tester of the ledger's disk, by reading
- Tests: none

**Cause.** As in [bug 1564](1564-chosen-name-reads-a-history.md): keys have 8 bytes, and a page is charged for its blocks only once it has read them.

**A way to fix it,** not built. A page could end after so many blocks, with no record and a later cursor. Or the keys could depend on a secret of the replica's.
