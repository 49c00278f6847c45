# 230. `relay verify` says nothing of a signer that its directory shows as revoked

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestVerifyWarnsOfARevokedSigner`, `TestVerifyWarnsOfAKeyTooOldToBeRevoked`

**How it showed.** A thief with a wallet's key can sign a universal receipt for any payment and any date. `relay verify` called it valid without a word, even when the directory beside its trust file had the revocation.

**Cause.** The command read only the trust file, which holds identities.

**The fix.** It also reads the network's `directory.json`, or the file given as `--directory`. It warns of the receiver's key, and of each notary's that voted, if the trusted identity has revoked it. With `--json` they are listed under `revoked`, which is absent if there was no directory to look in.

**What it costs.** The receipt is still valid, and the exit status is still 0. Promise 10 says that old receipts verify, and nothing in a receipt tells an honest one from a thief's. A script that cares must read `revoked`. The command knows only the revocations that are in its file.

**The tests.** The test pays, revokes the receiver's key and then the notary's, and expects each warning. It expects none for an ordinary change of key or for another firm's theft, and a valid receipt with no directory at all. It fails without the fix, and passes with it.

**What a tester of the fix found.** An entry lists only its last 16 keys, so a theft did not revoke older ones, and `verify` said nothing of them.
It now warns of any key that its firm no longer lists, if the firm has revoked some. That may also warn of an honest key from after the theft, once it is 16 keys old. The last test failed before that, and passes.
