package weed

import (
	"os/exec"
	"syscall"
)

// dieWithParent also gives it a group of its own. The system wakes a paused process whose group has been orphaned.
func dieWithParent(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
