# 17. A store in a later Pebble format is taken for corrupt, so going back a release restarts a ledger from genesis

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStoreOfALaterFormatIsNotTakenForCorrupt`, `TestALaterFormatOfPebbleIsTooNewAndNotDamaged`, `TestAStoreTellsDamageFromALaterFormat`, `TestAFolderIsMarkedOrRefused`

**How it showed.** A release with a later Pebble would have raised each store's format at its first start. If the operator then went back, each replica set its data aside as corrupt, and together they served an empty ledger. A notary and Open Payments set theirs aside too. No such release exists yet: the test renames Pebble's format marker.

**Cause.** `files.Damaged` took every error without an errno for corruption, and so Pebble's refusal of a later format. The ledger and the notary asked for `pebble.FormatNewest`, so a new dependency alone would have changed the format.

**The fix.** `files.PebbleFormat` names the format of all three stores. `files.OpenPebble` reads the store's marker first, and returns `wire.ErrTooNew` for a later one, which is not damage. The node stops, says to upgrade it, and changes no file.

**What it costs.** The Open Payments store was in Pebble's oldest format, and is raised to that of the others at its next start. The previous release has the same Pebble, which reads that format.

**The tests.** The first showed the bug, on real processes. Without the fix: "3 of 3 replicas set their data aside. The ledger confirmed 500 in A:1, and answers 0". With it none does, and the ledger has the 500 once the upgrade is made again. The others cover the shared code, the notary's store and Open Payments.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
