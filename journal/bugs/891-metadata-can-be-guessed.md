# 891. A ledger's operator can find out a bill's metadata by trying guesses

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a tester of the fixes
- Tests: `TestTheLedgerCanNeitherMatchAValueNorMoveItToAnotherRow`

**How it showed.** A shop makes a bill with the metadata `{"patient": N}`. The ledger's operator makes a bill for each guess, as any stranger can, with a bare key and at another account. In its replica's files, the right guess has the same sealed text as the shop's bill.
300 guesses took 1.2 s. With no guess at all, it sees which bills have equal metadata. By reading, the same holds for an outgoing payment's.

**Promise broken.** Each party sees only what the threat model says (P62), and the guide's "The ledger cannot read it". The last release put no metadata on the ledger: the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Cause.** `seal` derived its nonce from the value alone, so that a repeat fills no more slots. Metadata was sealed by itself, with nothing of its record.
For the same reason a sealed text opened anywhere. A ledger could answer for a bill that a stranger had made up with the shop's sealed metadata, and the wallet took that for the stranger's own.

**The fix.** Every sealed text has a place, which goes into its nonce and is authenticated with it. For a key or a grant that is the account and the slot's name. For metadata it is the record's ID, and the bill's client or the payment's grant.

**What it costs.** Nothing: no release wrote the earlier form.

**What it does not cover.** The ledger still sees how long a sealed text is.

**The tests.** Both fail without the fix. On real processes, none of the 300 guesses now matches.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
