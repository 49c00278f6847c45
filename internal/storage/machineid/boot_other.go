//go:build !linux

package machineid

import "golang.org/x/sys/unix"

// Boot names this run of the machine's kernel, or is empty if that is not known.
func Boot() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
