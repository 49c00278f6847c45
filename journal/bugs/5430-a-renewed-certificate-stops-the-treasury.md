# 5430. A renewed certificate stops the treasury

- State: fixed
- Class: E
- Takes: a provider that renews a private certificate
- Found by: an independent trial (G43)
- Tests: `TestARenewedCertificateIsBelieved`

**How it showed.** The connector put the new certificate in `ca_file` and reloaded. It went on believing only the old one, so nothing came in or went out until it was restarted.

**Cause.** The treasury made a new client only if the file's name, the URL or the token had changed.

**The fix.** It compares the file's content too, and closes the old client's connections.

**Cost.** It reads one more small file each second.
