//go:build amd64 || arm64

package warm

import "unsafe"

// prefetch starts to load each line that has some of the bytes, and does not wait. It cannot fault.
//
//go:noescape
func prefetch(from unsafe.Pointer, bytes uintptr)
