# 248. Whoever has a bill's URL can read the merchant's metadata, with a grant that nobody consented to

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: a tester of the clients
- Tests: `TestABillsMetadataIsOnlyForItsMakerAndThoseThatItsHolderAllows`

**How it showed.** A stranger with a bill's URL, which every payer has, asked for a `read-all` grant, got it at once, and read the merchant's metadata.

**Cause.** `list-all` needs the holder's consent and `read-all` does not, yet it showed the whole of anybody's record.

**The fix.** A record's metadata is shown only to the client that made it, or under a grant that its account's holder has allowed. The grant itself is still given, so that applications that ask for `read-all` as a matter of course go on working.

**What it costs.** An application that reads another's metadata needs the holder's consent, which it gets by asking for `list-all` too.

**The tests.** Without the fix the stranger read the metadata. With it, only the maker and the allowed application do. A rerun with real processes showed the stranger no metadata.
