# 2419. Letters use a cipher of our own and short pseudonyms, which have had no independent review

- State: fixed
- Class: C
- Takes: unknown
- Found by: a review
- Tests: `TestASealedTextOpensOnlyAsItWasSealed`, `TestALetterOpensOnlyWhereItWasSent`

**How it showed.** This is item K19 of a review of 4ac16274. Letters, stubs and trails use a SIV construction of our own with a tag of 16 bytes, and pseudonyms have 42 bits. No break was known.

**The outcome.** Somebody who wrote neither has read both, and found no flaw. So nothing is changed. This was a reading with arithmetic, and no proof or audit by a cryptographer.

| Question | Finding |
|---|---|
| Is the tag a sound MAC? | It is SHA-256 of a key and then the message. Each field has a fixed size or its length, and half of the hash is dropped, so it cannot be extended. It is compared in constant time. |
| Are the keys apart? | The tag's and the cipher's are derived under different labels. A letter's secret names its writer and its reader in order, so a letter cannot be sent back. A stub and an order's private part share a key, and never a binding. |
| Can a nonce repeat? | It is 96 bits of the tag. After 2^32 different texts under one key, the chance of any repeat is about 2^-33. |
| Can a letter open under two keys? | A text fixes the tag and the ciphertext, and so the other key's text, whose tag then fits once in 2^128. A birthday search costs about 2^(64+4n) for n bytes. So the comment's claim is weak only for texts under 16 bytes, and a letter that can be acted on is about that long or longer. The same holds against a letter of relay/2. |
| Is text used before its tag is checked? | `Open` returns it either way. All three callers check first. |
| What leaks? | A text's length, and that two are the same under one binding. |
| Can pseudonyms be matched or chosen? | Each is AES of an address's hash, under a key for that connector which only the wallet has. |
| Are 42 bits enough? | Among a million customers at one connector, the chance that any two collide is about 11%. Those two then share a ration, and nothing else. |

Two things near these are weaker than they look, though neither breaks a promise.

- Pseudonyms come from the wallet's oldest key, so a thief of that can match them even after it is revoked.
- An order's note has a digest, with no secret in it, of its party data and its receiver's name. So the sender's own ledger can check a guess at those, though it cannot open them. Privacy from one's own ledger is not promised.
