package node

import (
	"os"
	"strconv"
)

// Knob is for trials.
func Knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return n
	}
	return usual
}

var kFollow, kMul, kMax, kFloor, kBurst = Knob("FOLLOW", 1), Knob("MUL", 6), Knob("MAX", 6), Knob("FLOOR", 0), Knob("BURST", 4)

var kGap = Knob("GAP", 6)
