//go:build !linux

package weed

import "os/exec"

func dieWithParent(*exec.Cmd) {}
