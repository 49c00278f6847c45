//go:build !linux

package main

import "runtime"

// Other systems cannot pin a process, so there the cores only limit how many jobs run at once.

func allowedCores() (cores []int) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores
}

func pinTo([]int) []string { return nil }
