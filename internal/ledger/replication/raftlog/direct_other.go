//go:build !linux

package raftlog

func bypassCache(uintptr) (unit int) { return 1 }

func freeBeyondEnd(uintptr) {}
