package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// allowedCores lists the processors that this process may use, with the threads of each core together.
func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	firstThread := map[int]int{}
	for cpu := 0; len(cores) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			first := cpu
			siblings, _ := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", cpu))
			_, _ = fmt.Sscanf(string(siblings), "%d", &first) // Without the file, each stands alone.
			cores, firstThread[cpu] = append(cores, cpu), first
		}
	}
	slices.SortStableFunc(cores, func(a, b int) int { return cmp.Compare(firstThread[a], firstThread[b]) })
	return cores
}

// pinTo returns the words that confine a command to some cores.
func pinTo(cores []int) []string {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	return []string{"taskset", "-c", strings.Join(list, ",")}
}
