# 1822. `relay archive verify` fails on a sound archive if its node renames a file meanwhile

- State: fixed
- Class: B
- Takes: a ledger or a notary that is archiving while the command runs
- Found by: the outside check, with `--seed 1820 --horizon 4`
- Tests: `TestAnArchiveVerifiesWhileItsNodeRenamesAFile`

**How it showed.** The command ended with `stat .../archive/.through.new: no such file or directory`. It looks for closings in every archive, and took a name that had gone since it listed the folder for a fault.

**The fix.** It passes over such a name. A closing that is missing still shows as a hole in the spans.
