//go:build !linux

package cli

func useHugeHeap() {}
