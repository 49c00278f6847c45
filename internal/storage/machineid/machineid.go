// Package machineid says where a data folder is, so that a node can tell when its disk has moved.
package machineid

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
)

// Place names this machine and a folder on it, by what a copy of the folder does not take along.
// Two processes cannot run in one place, since the folder has a lock.
func Place(folder string) string {
	if path, err := filepath.Abs(folder); err == nil {
		folder = path
	}
	if path, err := filepath.EvalSymlinks(folder); err == nil {
		folder = path
	}
	return machineID() + " " + folder
}

// machineID is the system's own, or else the host's name, as in most containers.
func machineID() string {
	if id, _ := os.ReadFile("/etc/machine-id"); len(bytes.TrimSpace(id)) > 0 {
		return string(bytes.TrimSpace(id))
	}
	if runtime.GOOS == "darwin" {
		// A Mac's name can change with its network.
		device, _ := exec.Command("/usr/sbin/ioreg", "-rd1", "-c", "IOPlatformExpertDevice").Output()
		if id := regexp.MustCompile(`"IOPlatformUUID" = "([^"]+)"`).FindSubmatch(device); id != nil {
			return string(id[1])
		}
	}
	name, _ := os.Hostname()
	return name
}
