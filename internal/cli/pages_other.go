//go:build !linux

package cli

func reserveHugeHeap(int) (use func()) { return func() {} }
