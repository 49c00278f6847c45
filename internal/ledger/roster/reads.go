//go:build !format4.0

package roster

// Reads is the latest revision that this program reads.
const Reads = StrictBook
