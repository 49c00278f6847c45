# 2656. A reload does not take up `ca_file`

- State: fixed
- Class: E
- Takes: a renewed certificate
- Found by: an independent trial
- Tests: `TestAReloadChangesWhichCertificatesAreBelieved`, `TestAReloadHasAWalletBelieveAnothersCertificate`

**How it showed.** After a wallet's own certificate was renewed and all wallets were reloaded, every quote for a bill there got 503, "does not answer", until a restart. A certificate that was taken out of the file was likewise still believed.

**Cause.** Open Payments read the file once, at the start.

**The fix.** Each reload reads it again, and drops the connections that were made before.

**Cost.** None.
