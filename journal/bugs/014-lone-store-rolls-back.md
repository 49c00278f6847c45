# 14. A lone replica whose store's manifest is damaged starts without a word, and confirmed transfers are gone

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestALoneReplicaWithARottenStoreRefusesToStartOrHasEverything`, `TestALoneReplicaDoesNotStartAfreshOnADamagedStore`, `TestAnyDamageToAManifestIsFoundAndLeftAsItIs`, `TestALoneReplicaRefusesToStartWithPartOfItsDataMissing`, `TestAStoreTellsDamageFromALaterFormat`

**How it showed.** One bit flipped in Pebble's manifest, or it was cut short, or its marker file was missing. A lone replica started from an older checkpoint, or from genesis, and served.

**Cause.** Pebble takes a bad record in its manifest for a torn tail, and a store with no marker for a new one. It opens with no error, and deletes the tables that it no longer knows of. The log then began after the store's end, which proved the loss, but the replica threw that log away. The notary's store and that of Open Payments opened in the same way.

**The fix.** All three stores open through `files.OpenPebble`. After each sync of a manifest, that notes its length and checksum in the name of an empty file, the *witness*. Before Pebble may touch a store, the manifest is held against its witness, and a store with data must have a marker. Besides, a replica is corrupt if its log begins after its store ends, or if its store has a mark and there is no log. A lone replica then refuses to start, at every try, and names [the guide's section](../../docs/guides/ledger.md#restore-a-ledger-from-a-backup). Other nodes set the store aside.

**What it costs.** Each flush or compaction renames a file and syncs its folder, and a start reads the log twice. Speed was not measured. A store that an earlier release wrote has no witness until its next flush, and opens as before; earlier releases ignore the file.

**The tests.** The first two showed the bug, the second on real processes. Without the fix: "serves a book with 0 of the 300 transfers that it had confirmed" (also 66, 132 and 198), and "A:2 had 106000, and now has 100000". With it the replica refuses each time. The third damages each byte of a manifest and cuts it at each length, and checks that no file changes. `TestStoresSurviveTornWrites` still shows that no power cut is taken for damage.
