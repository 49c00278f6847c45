//go:build format4.0

package roster

// Reads is lower in the older program that the test of a rolling upgrade begins with. That cannot decode a short account.
const Reads = 0
