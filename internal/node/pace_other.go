//go:build !linux

package node

import "time"

// doze finds no strain, so elsewhere nodes are not paced.
func doze(time.Duration) (late time.Duration) { return 0 }

func rouseMonitor() {}

func coreReader() func() coreTimes { return func() coreTimes { return coreTimes{} } }
