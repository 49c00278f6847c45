# 6240. The audit log can lack a revocation, or list a deed that never happened

- State: open
- Class: B
- Takes: a ledger that is short of space, or a crash during a call about a token
- Found by: a review (K24)
- Tests: `TestTheAuditLogHasARevocationThatWasMadeOnAShortDisk`

**How it showed.** A token that is revoked while the ledger is short of space ends, but the log has no entry for it. If the wallet stops between a call's two writes, the log says that a token was issued or revoked, and it was not. The test shows the first half, and the second is from reading.

**Cause.** The entry and the token's row are two commits, the entry first (`wallet/accounts/tokens.go`). A short ledger refuses the entry, and the revocation goes ahead, since it must not wait.

**The fix that we would try.** Write both in one command, which a short ledger takes as it does a freeze.
