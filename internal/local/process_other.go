//go:build !linux

package local

import (
	"errors"
	"syscall"

	"example.com/relay/internal/config"
)

// killWithParent leaves it to the lifeline. A paused child cannot read that,
// but the system hangs up on a stopped process group that has lost its parent.
func killWithParent(*syscall.SysProcAttr) {}

// awaitStop needs Linux.
func awaitStop(int) {}

func shareCPU(config.Role, bool) {}

func confine(int) {}

// LeaveCores needs Linux.
func LeaveCores(int) error { return errors.ErrUnsupported }
