//go:build !linux

package local

import (
	"syscall"

	"example.com/relay/internal/config"
)

// killWithParent leaves it to the lifeline. A paused child cannot read that,
// but the system hangs up on a stopped process group that has lost its parent.
func killWithParent(*syscall.SysProcAttr) {}

func shareCPU(config.Role, bool) {}
