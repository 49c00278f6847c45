package machineid

import (
	"bytes"
	"os"
)

// Boot names this run of the machine's kernel, or is empty if that is not known.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
}
