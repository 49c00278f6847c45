package local

import "syscall"

// killWithParent also reaches a child that is paused, or too stuck to read its lifeline.
func killWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
