# 17. A store in a later Pebble format is taken for corrupt, so going back a release restarts a ledger from genesis

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStoreOfALaterFormatIsNotTakenForCorrupt`

**Seen at ccfae1d** (real processes): "3 of 3 replicas set their data aside. The ledger confirmed 500 in A:1, and answers 0"; 4 of 4 runs failed; 6 s. The control passes.

**How it shows.** A release with a later Pebble raises each store's format at its first start. If the operator goes back, each replica sets its data aside as corrupt. If all go back together, they serve an empty ledger. A notary and Open Payments also set theirs aside (seen by hand). No such release exists yet: the test renames Pebble's format marker.

**Promise broken.** operations.md, Versions: "A node refuses a format that it does not know"; data that is too new "is never taken for corrupt".

**Cause.** `files.Damaged` calls every error without an errno corruption, including Pebble's "written in unknown format major version". The ledger and the notary open with `pebble.FormatNewest`, so a new dependency alone changes the format. No test then asks for a higher `DataFormat`.

**A way to fix it.** Pin `FormatMajorVersion` to a constant, and raise `DataFormat` with it. Read Pebble's marker before opening, and return `ErrTooNew` for a later one. A cruder form, which matches the error's text, was tried: this test passes. Bug 16's fix would stop the empty ledger, but not the setting aside.
