# 1801. `relay pay` answers "Paid" to a repeat with a higher minimum, another name or other party data

- State: fixed
- Class: E
- Takes: a key that is used again with other flags
- Found by: an independent trial
- Tests: `TestCommandsForPeople`

**Cause.** The command compares a repeat with the payment that the wallet shows, since its own deadline and limit differ each time. It compared none of these. The API did.

**The fix.** A minimum that the payment did not meet is `key_reused`. No payment shows its name check or party data, so the command says that the first order's stand.
