# 201. Wallets found no committee for a notary's new key, so after one notary is replaced the loss of another strands money

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the core
- Tests: `TestPaymentsMoveToACommitteeWithAReplacedNotarysNewKey`, `TestAWalletOutlivesANewKeyOfANotaryThatItHasDropped`

**How it showed.** One notary of four was given a new key with `relay keygen --replace`. Hundreds of atomic payments followed, all under the old committee, on which it could no longer vote.
When a second notary was replaced, or only killed, an accepted payment got no verdict, and the sender's and the connector's money stayed locked. After `keys change --stolen`, the thief likewise stayed a member.

**Promise broken.** protocol.md: "Wallets found a successor as soon as any member of a committee has a newer key". So also promise 6.

**Cause.** Only `Market.Search` with a filter asks for a successor. The usual path skips that search if `Market.Stands` approves the first plan, and `Stands` did not look at keys.

**The fix.** `Stands` rejects a plan whose committee has a member with a newer key. A wallet also asks for the successor of each committee that its ledger has used as soon as it
hears of the key (`Market.foundSuccessors`), so a quiet network is not left exposed until its next payment. The guide says to let the old committee's payments end before replacing another member.

**What it costs.** A change of a notary's key now always takes the one more seat at each member that the guide speaks of.

**The tests.** The test is the case on real processes, with and without payments meanwhile. Both cases failed without the fix, and pass with it.

**What a tester of the fix found.** The first form also asked for the successor of a committee with a member that the wallet no longer trusted, and panicked for want of notaries.
Such a committee is now passed over, and `Market.Found` ignores a club that is too small. The second test failed on the first form, and passes.
