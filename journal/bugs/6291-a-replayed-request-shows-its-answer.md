# 6291. A replayed Open Payments request shows its answer

- State: open
- Class: C
- Takes: somebody who has overheard a signed request in the last five minutes
- Found by: a review (K29)
- Tests: `TestAReplayedReadShowsNothing`

**How it shows.** The bytes of a signed read of an outgoing payment are sent again, and get the whole payment. A replay pays nothing twice.

**Cause.** A signature is good for five minutes, and the wallet does not remember those that it has seen. The specification asks for no nonce, so a client's own repeat within a second has the same bytes.

**The fix to try.** Remember each read's signature while it is good, and refuse it after its first second or two. Meanwhile, use HTTPS, and keep signed headers out of proxies' logs.
