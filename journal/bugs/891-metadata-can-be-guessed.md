# 891. A ledger's operator can find out a bill's metadata by trying guesses

- State: open
- Class: C
- Takes: a hostile member
- Found by: a tester of the fixes
- Tests: `TestTheLedgerCannotTellThatTwoBillsHaveTheSameMetadata`

**How it shows.** A shop makes a bill with the metadata `{"patient": N}`. The ledger's operator makes a bill for each guess, as any stranger can, with a bare key and at another account. In its replica's files, the right guess has the same sealed text as the shop's bill.
300 guesses took 1.2 s. With no guess at all, it sees which bills have equal metadata. By reading, the same holds for an outgoing payment's.

**Promise broken.** Each party sees only what the threat model says (P62), and the guide's "The ledger cannot read it". The last release put no metadata on the ledger: the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Cause.** `seal` derives its nonce from the value alone, so that a repeat fills no more slots. Metadata is sealed by itself, with nothing of its record.

**A way to fix it.** Not tried. `sealMetadata` could mix the record's ID, which is secret, into the nonce. `unseal` reads the nonce from the text, so the format would not change. Lengths would still show.
