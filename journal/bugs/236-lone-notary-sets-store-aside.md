# 236. A notary that is a committee of one throws away a corrupt store, and leaves a payment half done

- State: fixed
- Class: A
- Takes: outside the assumptions
- Found by: a tester of the core
- Tests: `TestACommitteeOfOneKeepsItsCorruptStoreAndDoesNotStart`

**How it showed.** With `f = 0`, one ledger had executed a payment and the other was cut off. One bit flipped in the stopped notary's store. It set the store aside and said that it was ready, with no seat. The sender's escrow stayed locked, and nobody was left to give its verdict.

**Cause.** A notary set any corrupt store aside, since the other members have all that matters. A committee of one has none.

**The fix.** Before such a committee's log runs, the notary makes the file `sits-alone` beside its store. With that there it refuses to start on a corrupt store, as a lone replica does, and leaves the store as it is. [The guide](../../docs/guides/notary.md#when-things-go-wrong) says what its operator can do.

**What it costs.** Such a notary stays down, for its other committees too, until its operator acts. Any wallet that it serves can found a committee of one with it; `founders` limits which may. The escrow still waits until the store is mended, and a lone notary whose whole disk is lost or old cannot tell. The mark is made at the first start of this release.

**The tests.** Without the fix the notary starts on a damaged manifest and runs. With it, two starts in a row fail as corrupt, and nothing is set aside. In a rerun of the first case on real nodes, the damaged notary was not running after its start.
