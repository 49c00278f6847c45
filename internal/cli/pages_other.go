//go:build !linux

package cli

func reserveHugeHeap() (use func()) { return func() {} }
