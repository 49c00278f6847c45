# 1257. A key pays twice if no stub of its lost payment can be read

- State: fixed
- Class: A
- Takes: a restore of the sender's ledger, and payments from before the upgrade, lost key files or a very long order
- Found by: the attack on eras
- Tests: `TestAKeyWhoseLostPaymentHasNoStubDoesNotPayAgain`, `TestOnlyABreakThatMayBeACustomersPaymentHidesAKey`

**How it showed.** The sender's ledger loses a payment that has hops left. Its first connector lists a break, the ledger opens, and a repeat of the key pays the receiver again. The sender is charged once, and the first connector is owed the other. There are three ways to it:

- The payment was made before the upgrade to format 4. This was seen on real processes, with a backup that 701b10d5 wrote, and the changelog warns of it.
- Every connector on its route has lost its key file. The test does this.
- Its stub was over 900 bytes, and was left out. By reading, that takes a key and a memo near their limits, with long names or six hops.

**Cause.** Only a stub names the key. The break is on the list, but nothing ties it to the repeat.

**The fix.** The key cannot be found, so the ledger refuses. It stays shut while an open break may be a customer's lost payment, and `relay ledger breaks` says why.
The operator opens it with `relay ledger waive --unknown-keys`, or by closing those breaks. A repeat after that still pays again, on the operator's word, as after any waiver. The waiver also keeps a lying connector from holding the ledger shut.
Only lost key files are tested from end to end. An `untraced` payout does not say whose hop it lacks, so it shuts a middle ledger too.

To hold back only the key whose slot a break names would not do: an `untraced` break names no slot of the restored ledger.
[Bug 1259](1259-no-stub-and-no-break.md) is what remains when there is no break in time.
